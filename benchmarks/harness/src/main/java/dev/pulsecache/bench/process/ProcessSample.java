package dev.pulsecache.bench.process;

/**
 * The counters and gauges of one process.
 *
 * @param cpuTimeNs the operating system's user and system time for all of its threads
 */
public record ProcessSample(
    long pid,
    long cpuTimeNs,
    long handlerRunCount,
    long revokedResultCount,
    long resultBytes,
    long dependencyBytes,
    long dependencyEdgeCount) {}
