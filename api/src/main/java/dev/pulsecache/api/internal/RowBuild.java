package dev.pulsecache.api.internal;

/**
 * The build of the application that wrote a row with {@linkplain RowType#hasOpenContent open
 * content}. No type shows whether a writer omits a member of such content on purpose, so only the
 * same build or a later one may. See journal/row-builds.md.
 *
 * @param serviceHash the builds of different services have no order
 * @param firstStartMs the epoch time at which the build first ran, which also identifies it
 * @param overlapMs a build that first ran at most this much later is neither earlier nor later
 */
public record RowBuild(int serviceHash, long firstStartMs, int overlapMs) {
  /** Returns whether this build may not know what {@code stored}, of its own service, writes. */
  boolean mayPredate(RowBuild stored) {
    return firstStartMs != stored.firstStartMs
        && firstStartMs <= stored.firstStartMs + stored.overlapMs;
  }

  boolean isSameBuild(RowBuild other) {
    return firstStartMs == other.firstStartMs;
  }
}
