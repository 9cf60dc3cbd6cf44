package dev.pulsecache.bridge;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.handler.HandlerContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.transport.IoLoop;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Forwards a handler's request to the application with a context token, by which dependencies are
 * attributed to that handler run. Thread-safe.
 */
public record ApplicationHandler(
    IoLoop loop, ApplicationClient client, RequestContexts contexts, long timeoutNs) {
  public HttpMessage handleWrite(HandlerContext context, HttpMessage request) {
    return forwardRequest(new RequestContext(context, true), request, _ -> {});
  }

  /** Returns the response, after {@code filter} has read and possibly modified its headers. */
  public HttpMessage forwardRequest(
      RequestContext context, HttpMessage request, Consumer<HttpResponse> filter) {
    if (!context.allowsWrites && !request.getMethod().equals("GET")) {
      throw new ServiceException(
          ServiceException.Kind.FAILED, "the read endpoint takes GET, not " + request.getMethod());
    }
    FullHttpResponse response = fetchResponse(context, request);
    try {
      filter.accept(response);
      Messages.removeHopHeaders(response.headers().remove(HttpHeaderNames.DATE));
      return HttpMessage.createResponse(
          response.status().code(), response.headers(), response.content().nioBuffers());
    } finally {
      response.release();
    }
  }

  private FullHttpResponse fetchResponse(RequestContext context, HttpMessage request) {
    var scope = context.handlerContext.getScope();
    var exchange = new ApplicationClient.Exchange(request, timeoutNs);
    loop.execute(
        () -> {
          String token = contexts.openContext(context);
          exchange.headerLines =
              Messages.CONTEXT_HEADER
                  + ": "
                  + token
                  + "\r\n"
                  + Messages.decodeTraceContext(scope.getTraceContext());
          var _ =
              exchange.response.whenComplete(
                  (_, _) -> {
                    contexts.closeContext(token);
                    scope.resumeHandler();
                  });
          client.sendRequest(exchange);
        });
    // Unlike a future's join, this resumes on the event loop, with no thread hand-off.
    while (!context.isClosed) {
      LockSupport.park(this);
    }
    if (context.allowsWrites && exchange.wasSent) {
      context.handlerContext.markUncacheable(); // A failure from here on has an unknown outcome.
    }
    if (exchange.isCloseDelimited) {
      scope.markUnsaved(UnsavedReason.ERROR);
    }
    if (!exchange.response.isCompletedExceptionally()) {
      return exchange.response.resultNow();
    }
    Throwable failure = exchange.response.exceptionNow();
    throw failure instanceof TooLongFrameException
        ? new ServiceException(
            ServiceException.Kind.FAILED,
            "the application's response is above the limit of "
                + ApplicationClient.MAX_BODY_BYTES
                + " bytes")
        : new ServiceException(
            ServiceException.Kind.UNAVAILABLE,
            "the application did not respond: " + failure.getMessage());
  }
}
