package dev.pulsecache.protocol;

/** The bytes that one manager uses, against its limits (R12). */
final class MemoryBudget {
  final MemoryLimits limits;

  long resultBytes;
  long dependencyBytes;

  /** The part of {@link #dependencyBytes} that revocations in progress will free. */
  long reclaimableBytes;

  MemoryBudget(MemoryLimits limits) {
    this.limits = limits;
  }

  boolean hasDependencyCapacity(long byteCount) {
    return dependencyBytes + byteCount <= limits.dependencyBytes();
  }

  /** Revocation takes a round trip, so eviction starts before the budget is full. */
  boolean needsEviction() {
    return !hasDependencyCapacity(limits.dependencyBytes() / 16 - reclaimableBytes);
  }
}
