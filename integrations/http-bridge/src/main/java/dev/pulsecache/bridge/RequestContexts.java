package dev.pulsecache.bridge;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.transport.IoLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The requests that the application is handling, by context header. Confined to the event loop,
 * except for {@link #findContext} and {@link #hasOwnPrefix}.
 */
public final class RequestContexts {
  /** Keeps a token of another process, or of an earlier run, from naming a request here. */
  private final String tokenPrefix = UUID.randomUUID() + ".";

  private final Map<String, RequestContext> contextsByToken = new ConcurrentHashMap<>();

  /** The state of the outbound operations of one request. */
  public static final class RequestContext {
    public final IntegrationContext handlerContext;
    final boolean allowsWrites;

    /** Run when the application has responded. */
    public final List<Runnable> closeActions = new ArrayList<>();

    /** Whether the application receives the tracing headers. Set before the forwarding. */
    public boolean forwardsTracingHeaders = true;

    /** Whether a read may have the method POST. Set before the forwarding. */
    public boolean allowsPost;

    public int pendingOperationCount;
    private boolean hasToken;

    /** The expected database session of each declaration whose queries are not yet confirmed. */
    public final List<String> unconfirmedSessions = new ArrayList<>();

    /** Whether the application has started an operation in this context. */
    public boolean hasInput;

    /** The only field that the handler's thread reads while the loop may write it. */
    public volatile boolean isClosed;

    public RequestContext(IntegrationContext handlerContext, boolean allowsWrites) {
      this.handlerContext = handlerContext;
      this.allowsWrites = allowsWrites;
    }

    /** Returns whether the operations belong to no request. */
    public boolean isDetached() {
      return !hasToken;
    }

    /** Records that the application may substitute a fallback for an operation's result. */
    public void markFailed() {
      if (!isClosed) {
        handlerContext.markUnsaved(UnsavedReason.ERROR);
      }
    }

    /** Returns a future that the event loop completes with the outcome of {@code call}. */
    public <T> CompletableFuture<T> adaptCall(CallFuture<T> call) {
      return CompletableFuture.supplyAsync(call::join, task -> handlerContext.whenDone(call, task));
    }

    public void checkWritable() {
      if (!allowsWrites) {
        throw new ProblemException(
            403,
            "A GET request's context cannot write; for a side effect, send Pulse-Context: none");
      }
    }
  }

  /**
   * Runs {@code sender} on the event loop with the token of {@code context}, and returns its future
   * once that is done and the token has expired. Call it on the handler's thread.
   */
  public <T> CompletableFuture<T> awaitResponse(
      IoLoop loop, RequestContext context, Function<String, CompletableFuture<T>> sender) {
    var response = new AtomicReference<CompletableFuture<T>>();
    loop.execute(
        () -> {
          String token = openContext(context);
          CompletableFuture<T> sent = CompletableFuture.completedFuture(token).thenCompose(sender);
          response.set(sent);
          var _ =
              sent.whenComplete(
                  (_, _) -> {
                    closeContext(token);
                    context.handlerContext.resumeHandler();
                  });
        });
    // Unlike a future's join, this resumes on the event loop, with no thread hand-off.
    while (!context.isClosed) {
      LockSupport.park(this);
    }
    return requireNonNull(response.get());
  }

  private String openContext(RequestContext context) {
    String token = tokenPrefix + UUID.randomUUID(); // One token must not reveal another.
    context.hasToken = true;
    contextsByToken.put(token, context);
    return token;
  }

  /** Returns whether {@code token} has this process's prefix, even if its request has ended. */
  boolean hasOwnPrefix(String token) {
    return token.startsWith(tokenPrefix);
  }

  @Nullable RequestContext findContext(String token) {
    return contextsByToken.get(token);
  }

  public RequestContext getContext(String token) {
    RequestContext context = findContext(token);
    if (context == null) {
      throw new ProblemException(
          410, "The request that Pulse-Context names has ended, or belongs to another sidecar");
    }
    return context;
  }

  private void closeContext(String token) {
    RequestContext context = getContext(token);
    contextsByToken.remove(token);
    if (context.pendingOperationCount > 0 || !context.unconfirmedSessions.isEmpty()) {
      context.markFailed();
    }
    context.isClosed = true;
    context.closeActions.forEach(Runnable::run);
  }

  /**
   * Accounts for an operation, or a refusal of one, that any request in progress may have caused.
   */
  public void markAllUncacheable() {
    contextsByToken
        .values()
        .forEach(context -> context.handlerContext.markUnsaved(UnsavedReason.UNTRACKED_INPUT));
  }
}
