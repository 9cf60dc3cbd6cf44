package dev.pulsecache.runtime.integration;

/** An operation of a handler run on an outside system. Close it once, when it has ended. */
public interface ExternalOperation extends AutoCloseable {
  @Override
  void close();
}
