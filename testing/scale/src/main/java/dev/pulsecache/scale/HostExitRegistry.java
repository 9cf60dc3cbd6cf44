package dev.pulsecache.scale;

import dev.pulsecache.protocol.manager.ExitRegistry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One process's record in the registry of its simulated host. Confined to that host's thread. */
final class HostExitRegistry implements ExitRegistry {
  private final List<HostExitRegistry> hostRecords;
  private final int processId;
  private final LongArrayList linkIds = new LongArrayList();
  private boolean hasExited;

  /** Adds the record to {@code hostRecords}. */
  HostExitRegistry(List<HostExitRegistry> hostRecords) {
    this.hostRecords = hostRecords;
    this.processId = hostRecords.size();
    hostRecords.add(this);
  }

  void recordExit() {
    hasExited = true;
  }

  @Override
  public long getProcessId() {
    return processId;
  }

  @Override
  public void addCallerLink(long linkId) {
    linkIds.add(linkId);
  }

  @Override
  public void removeCallerLink(long linkId) {
    linkIds.rem(linkId);
  }

  @Override
  public long @Nullable [] findCallerLinksIfExited(long id) {
    HostExitRegistry other = hostRecords.get(Math.toIntExact(id));
    return other.hasExited ? other.linkIds.toLongArray() : null;
  }
}
