package dev.pulsecache.launcher;

/** What a process reports about itself at {@link #PATH} on its admin server. */
public record ProcessReport(String id, long pid, boolean ready, boolean leader) {
  public static final String PATH = "/status";
}
