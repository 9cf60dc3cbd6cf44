package dev.pulsecache.replication;

import dev.pulsecache.protocol.ClusterVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * The deterministic state that a {@link ReplicatedLog} replicates.
 *
 * <p>Every method is called on the log's event loop, so applies and leadership changes are totally
 * ordered, and never from inside a call to the log. Only {@link #restoreSnapshot} may block. An
 * exception from any method stops the replica.
 */
public interface StateMachine {
  /**
   * Applies a committed entry. Indexes increase but have gaps. After a restart, the entries after
   * the last snapshot are applied again.
   *
   * @param term the term in which the entry was logged
   * @param data the proposed bytes; must not be modified
   */
  void applyEntry(long term, long index, byte[] data);

  /**
   * Shows an entry that the disk holds at the start, and that may never commit. Unlike the other
   * methods, and before them, it is called on the thread that opens the log.
   */
  default void previewEntry(byte[] data) {}

  /** Like {@link #previewEntry}, for the snapshot that precedes those entries. */
  default void previewSnapshot(InputStream input) throws IOException {}

  /** Captures the state after the last applied entry, without copying or serializing all of it. */
  Snapshot captureSnapshot();

  /** Replaces the whole state by what a {@link Snapshot} wrote. Never called while leading. */
  void restoreSnapshot(InputStream input) throws IOException;

  /**
   * This replica leads in {@code term} and has applied an entry of that term, and therefore every
   * entry of an earlier term that will ever commit.
   */
  void onLeadershipStarted(long term);

  /**
   * This replica no longer leads in {@code term}. Called once per {@link #onLeadershipStarted},
   * before the replica sends any message or applies any entry of a later term.
   */
  void onLeadershipStopped(long term);

  /** A peer has announced {@code version}, and this replica has synced it. */
  default void onClusterVersionRaised(ClusterVersion version) {}

  /** An immutable view of the state at one log index. */
  interface Snapshot {
    /** Serializes the state. Called at most once, on a background thread, while applies go on. */
    void writeTo(OutputStream output) throws IOException;

    /** Called once on the event loop when the view is no longer used, before the next capture. */
    default void release() {}
  }
}
