package dev.pulsecache.replication.disk;

/** A record in a log segment. */
public sealed interface LogRecord {
  /** A log entry. It supersedes every earlier record of an entry at or after {@code index}. */
  @SuppressWarnings("ArrayRecordComponent") // Entries are neither copied nor compared.
  record Entry(int term, long index, byte[] data) implements LogRecord {}

  /** The current term, and the member that got this replica's vote in it (empty if none did). */
  record Vote(int term, String candidateId) implements LogRecord {}
}
