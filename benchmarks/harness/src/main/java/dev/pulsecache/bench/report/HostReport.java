package dev.pulsecache.bench.report;

/**
 * One machine's usage in a period. CPU and memory are those of the whole machine, and packets those
 * of the interface towards the other hosts.
 *
 * @param processCount its server processes; 0 for a load generator
 * @param serverCpuCores the part of {@code cpuCores} that those processes used
 * @param linkCount the links that those processes have opened
 */
public record HostReport(
    String name,
    int processCount,
    double cpuCores,
    double serverCpuCores,
    double sentPacketsPerS,
    double receivedPacketsPerS,
    double retransmitsPerS,
    long linkCount,
    long maxUsedMemoryBytes) {}
