package dev.pulsecache.protocol.origin;

/**
 * A frequently written store key. Both figures are averages over the last ten seconds.
 *
 * @param writeRate writes per second
 * @param fanOut results invalidated at all levels per barrier; a batch of writes passes one barrier
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record HotKey(byte[] key, double writeRate, double fanOut) {}
