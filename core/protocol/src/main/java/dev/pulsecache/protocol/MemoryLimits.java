package dev.pulsecache.protocol;

/**
 * The memory budgets of one manager (R12).
 *
 * @param resultBytes caps cached response bodies
 * @param dependencyBytes caps all bookkeeping: keys, entries, results, edges and grants
 */
public record MemoryLimits(long resultBytes, long dependencyBytes) {}
