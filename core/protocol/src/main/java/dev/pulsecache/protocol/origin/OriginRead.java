package dev.pulsecache.protocol.origin;

import dev.pulsecache.protocol.Status;

/** The source of a store read's answer. It is evaluated at the moment at which the read occurs. */
public interface OriginRead {
  /** Returns the encoded answer from the applied state. */
  byte[] readBody();

  /** Returns the status of the answer that {@link #readBody} has just returned. */
  default Status getStatus() {
    return Status.OK;
  }

  /** Returns whether the answer that {@link #readBody} has just returned can change unnoticed. */
  default boolean hasUntrackedInput() {
    return false;
  }

  /**
   * Returns true if the answer that {@link #readBody} has just returned must not be sent, because
   * the source will start the read again. The status of such an answer must not be cacheable.
   */
  default boolean tryDeferAnswer() {
    return false;
  }

  /**
   * Runs {@code answer}, on the manager's thread, for a read that has waited for a proposal. One
   * write can release any number of reads, so a source that paces its reads queues it.
   */
  default void scheduleAnswer(Runnable answer) {
    answer.run();
  }
}
