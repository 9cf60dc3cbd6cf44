package dev.pulsecache.replication;

/** An operation was refused and had no effect, because this replica cannot act as leader now. */
public final class NotLeaderException extends Exception {
  private static final long serialVersionUID = 1L;

  public NotLeaderException(String message) {
    super(message, null, false, false);
  }
}
