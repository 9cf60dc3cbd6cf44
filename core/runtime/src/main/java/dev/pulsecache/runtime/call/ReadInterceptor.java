package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Outcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Intercepts the reads that no cache of this instance handles, as a gRPC client interceptor does:
 * those of local clients and of handlers while caching is off. Its answers are never saved. Only
 * code can install one.
 */
public interface ReadInterceptor {
  ReadInterceptor NONE = new ReadInterceptor() {};

  /** Returns an immediate answer, or null. Called on any thread. */
  default @Nullable Answer findAnswer(CallKey key) {
    return null;
  }

  /**
   * Handles a read for which {@link #findAnswer} returned null. Called on the event loop.
   *
   * @param sender executes the read, and passes the outcome to its argument on the event loop
   * @param responder must be called once, on the event loop
   */
  default void interceptRead(
      CallKey key, Consumer<Consumer<Outcome>> sender, Consumer<Outcome> responder) {
    sender.accept(responder);
  }

  /** An answer. The reads that get the same instance share its decoded value. */
  final class Answer {
    volatile @Nullable Object attachment;
    private final Outcome.Unsaved outcome;

    public Answer(Outcome.Unsaved outcome) {
      this.outcome = outcome;
    }

    public Outcome.Unsaved getOutcome() {
      return outcome;
    }
  }
}
