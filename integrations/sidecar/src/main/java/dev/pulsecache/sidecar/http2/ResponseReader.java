package dev.pulsecache.sidecar.http2;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.GrpcMessages.Fields;
import dev.pulsecache.http.server.ByteBudget;
import dev.pulsecache.runtime.integration.ApplicationDownException;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2StreamFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends one request to the application, and collects the whole response. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
public final class ResponseReader extends StreamHandler {
  /** A complete response with the HTTP status 200. */
  public record Response(Fields fields, ByteBuffer body) {}

  private final CompletableFuture<Response> response = new CompletableFuture<>();
  private final BodyBuffer body;
  private @Nullable Http2Headers firstHeaders;

  private ResponseReader(ByteBudget budget) {
    this.body = new BodyBuffer(budget);
  }

  /** The result fails with a {@link ServiceException}. Completing it early cancels the call. */
  public static CompletableFuture<Response> sendRequest(
      Http2Client client, ByteBudget budget, Http2Headers headers, ByteBuffer requestBody) {
    var reader = new ResponseReader(budget);
    client.openStream(
        reader,
        stream -> {
          reader.writeRequestHeaders(stream, new DefaultHttp2HeadersFrame(headers));
          stream.writeAndFlush(
              new DefaultHttp2DataFrame(
                  Unpooled.wrappedBuffer(requestBody), /* endStream= */ true));
          // In a task, so that a complete stream closes by itself and without a reset.
          reader.response.whenCompleteAsync((_, _) -> stream.close(), stream.eventLoop());
        },
        _ -> reader.response.completeExceptionally(new ApplicationDownException()));
    return reader.response;
  }

  static List<Map.Entry<String, String>> listFields(Http2Headers headers) {
    List<Map.Entry<String, String>> fields = new ArrayList<>(headers.size());
    for (Map.Entry<CharSequence, CharSequence> header : headers) {
      if (!Http2Headers.PseudoHeaderName.hasPseudoHeaderFormat(header.getKey())) {
        fields.add(Map.entry(header.getKey().toString(), header.getValue().toString()));
      }
    }
    return fields;
  }

  @Override
  void handleFrame(Http2StreamFrame frame) {
    if (frame instanceof Http2HeadersFrame metadata) {
      handleHeaders(metadata.headers());
      return;
    }
    var data = (Http2DataFrame) frame;
    if (hasEnded) {
      requestBypass("has no trailers");
    } else if (!response.isDone() && !body.tryAppend(data.content())) {
      requestBypass("is too large for a link, or for the memory of the sidecar");
    }
    data.release();
  }

  private void handleHeaders(Http2Headers received) {
    Http2Headers headers = firstHeaders;
    Integer statusCode = (headers == null ? received : headers).getInt(":status");
    if (statusCode == null || statusCode != 200) {
      requestBypass("has the HTTP status " + statusCode);
    } else if (hasEnded) {
      var fields =
          new Fields(headers == null ? List.of() : listFields(headers), listFields(received));
      response.complete(new Response(fields, ByteBuffer.wrap(body.getBytes())));
    } else {
      firstHeaders = received;
    }
  }

  /** The caller repeats the call as plain gRPC, and so gets the response as it is. */
  private void requestBypass(String problem) {
    response.completeExceptionally(
        new ServiceException(ServiceException.Kind.FAILED, "the response " + problem));
  }

  @Override
  void handleClose() {
    body.release();
    if (response.isDone()) {
      return;
    }
    // A read may go to another instance even if the application has started it.
    if (resetCode == null || resetCode == Http2Error.REFUSED_STREAM.code()) {
      response.completeExceptionally(new ApplicationDownException());
    } else if (resetCode == Http2Error.CANCEL.code()) { // Some servers end a late call this way.
      response.completeExceptionally(
          new ServiceException(
              ServiceException.Kind.OUTCOME_UNKNOWN, "the application cancelled the call"));
    } else {
      requestBypass("was reset with the error code " + resetCode);
    }
  }
}
