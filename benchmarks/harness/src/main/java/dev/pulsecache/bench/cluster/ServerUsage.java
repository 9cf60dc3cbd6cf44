package dev.pulsecache.bench.cluster;

import dev.pulsecache.bench.process.ProcessSample;

/**
 * What all processes did in a period. Each maximum is the peak of any one process in any one
 * second.
 */
public record ServerUsage(
    long cpuTimeNs,
    long handlerRunCount,
    long revokedResultCount,
    long maxResultBytes,
    long maxDependencyBytes,
    long maxDependencyEdgeCount) {
  static final ServerUsage ZERO = new ServerUsage(0, 0, 0, 0, 0, 0);

  static ServerUsage between(ProcessSample previous, ProcessSample current) {
    return new ServerUsage(
        current.cpuTimeNs() - previous.cpuTimeNs(),
        current.handlerRunCount() - previous.handlerRunCount(),
        current.revokedResultCount() - previous.revokedResultCount(),
        current.resultBytes(),
        current.dependencyBytes(),
        current.dependencyEdgeCount());
  }

  ServerUsage combineWith(ServerUsage other) {
    return new ServerUsage(
        cpuTimeNs + other.cpuTimeNs,
        handlerRunCount + other.handlerRunCount,
        revokedResultCount + other.revokedResultCount,
        Math.max(maxResultBytes, other.maxResultBytes),
        Math.max(maxDependencyBytes, other.maxDependencyBytes),
        Math.max(maxDependencyEdgeCount, other.maxDependencyEdgeCount));
  }
}
