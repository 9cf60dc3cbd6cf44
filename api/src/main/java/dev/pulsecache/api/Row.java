package dev.pulsecache.api;

/** One row of a scan. */
public record Row<V>(Key<V> key, V value) {}
