package dev.pulsecache.runtime.integration;

import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.protocol.UnsavedReason;
import org.jspecify.annotations.Nullable;

/** A handler's context as an integration sees it. That of a read refuses writes. Thread-safe. */
public interface IntegrationContext extends WriteContext {
  /** Prevents the save of the result. Its callers and {@code Cache-Status} get {@code reason}. */
  void markUnsaved(UnsavedReason reason);

  /** Like {@code call}, but a non-null {@code traceContext} replaces that of the request. */
  <Q, R> R callTraced(Endpoint<Q, R> endpoint, Q request, @Nullable String traceContext);
}
