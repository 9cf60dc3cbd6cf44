package dev.pulsecache.api.internal;

/**
 * A deeply immutable value of a plain type, which encodes to the bytes that it was decoded from.
 *
 * @param heapBytes its size by the rules of {@link HeapSizes}
 */
public record ExactValue<T>(T value, long heapBytes) {}
