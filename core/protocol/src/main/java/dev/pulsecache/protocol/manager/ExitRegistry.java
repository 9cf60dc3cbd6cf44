package dev.pulsecache.protocol.manager;

import org.jspecify.annotations.Nullable;

/**
 * R24: what the processes of one host know about each other. Each has a record of its callers'
 * links, which the others can read once it has exited. Confined to the manager's thread.
 */
public interface ExitRegistry {
  /** Returns the id of this process's record. No other process has had it. */
  long getProcessId();

  /**
   * Adds a link to this process's record before it returns, or else makes the record unreadable.
   */
  void addCallerLink(long linkId);

  void removeCallerLink(long linkId);

  /**
   * Returns the links in the record of {@code processId}, or null unless it is certain that this
   * process ran on this host and will execute nothing more.
   */
  long @Nullable [] findCallerLinksIfExited(long processId);
}
