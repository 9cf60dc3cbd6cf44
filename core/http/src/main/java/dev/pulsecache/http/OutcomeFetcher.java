package dev.pulsecache.http;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.handler.ClientOptions;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Answers the calls of a gateway's anonymous clients. Thread-safe. */
@FunctionalInterface
public interface OutcomeFetcher {
  /** Passes the call's outcome and cache status to {@code responder}. */
  void fetchOutcome(
      HostedEndpoint endpoint,
      CallKey key,
      @Nullable String traceContext,
      ClientOptions options,
      BiConsumer<Outcome, String> responder);
}
