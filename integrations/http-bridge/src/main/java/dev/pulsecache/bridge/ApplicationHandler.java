package dev.pulsecache.bridge;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.ApplicationDownException;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.transport.IoLoop;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import java.net.ProtocolException;
import java.util.function.Consumer;

/**
 * Forwards a handler's request to the application with a context token, by which dependencies are
 * attributed to that handler run. Thread-safe.
 */
public record ApplicationHandler(IoLoop loop, ApplicationClient client, RequestContexts contexts) {
  public HttpMessage handleWrite(IntegrationContext context, HttpMessage request) {
    return forwardRequest(new RequestContext(context, true), request, _ -> {});
  }

  /** Returns the response, after {@code filter} has read and possibly modified its headers. */
  public HttpMessage forwardRequest(
      RequestContext context, HttpMessage request, Consumer<HttpResponse> filter) {
    if (!context.allowsWrites
        && !Messages.isRead(request.getMethod())
        && !(context.allowsPost && request.getMethod().equals("POST"))) {
      throw new ServiceException(
          ServiceException.Kind.FAILED,
          "the read endpoint takes GET or HEAD, not " + request.getMethod());
    }
    var exchange =
        new ApplicationClient.Exchange(request, /* isRepeatable= */ !context.allowsWrites);
    FullHttpResponse response = fetchResponse(context, request, exchange);
    try {
      filter.accept(response);
      return Messages.createResponse(
          request.getMethod(),
          response.status().code(),
          response.headers(),
          response.content().nioBuffers());
    } finally {
      client.releaseResponse(exchange);
    }
  }

  private FullHttpResponse fetchResponse(
      RequestContext context, HttpMessage request, ApplicationClient.Exchange exchange) {
    String placeholder =
        context.forwardsTracingHeaders || request.getHeaderValues(Messages.BAGGAGE_HEADER).isEmpty()
            ? null
            : Messages.PLACEHOLDER_TRACEPARENT;
    var _ =
        contexts.awaitResponse(
            loop,
            context,
            token -> {
              String traceContext =
                  context.forwardsTracingHeaders
                      ? context.handlerContext.getTraceContext()
                      : placeholder;
              String headerLines = Messages.decodeTraceContext(traceContext, request.getMethod());
              client.sendRequest(exchange, token, headerLines);
              return exchange.response;
            });
    if (context.allowsWrites && exchange.wasSent) {
      context.handlerContext.markUncacheable(); // A failure from here on has an unknown outcome.
    }
    if (exchange.response.isCompletedExceptionally()) {
      throw convertFailure(exchange.response.exceptionNow(), exchange.wasSent);
    }
    if (!exchange.isFramingExact) {
      context.handlerContext.markUnsaved(UnsavedReason.ERROR);
    }
    return exchange.response.resultNow();
  }

  private static ServiceException convertFailure(Throwable failure, boolean wasSent) {
    if (failure instanceof ProtocolException) {
      return new ServiceException(
          ServiceException.Kind.FAILED, "the application failed: " + failure.getMessage());
    }
    return wasSent
        ? new ServiceException(
            ServiceException.Kind.UNAVAILABLE,
            "the application did not respond: " + failure.getMessage())
        : new ApplicationDownException();
  }
}
