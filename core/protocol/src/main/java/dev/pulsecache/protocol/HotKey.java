package dev.pulsecache.protocol;

/**
 * A frequently written store key. Both figures are averages over about the last ten seconds.
 *
 * @param barrierRate write barriers per second; a batch of writes passes one barrier
 * @param fanOut grants that the origin invalidated or probed per barrier
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record HotKey(byte[] key, double barrierRate, double fanOut) {}
