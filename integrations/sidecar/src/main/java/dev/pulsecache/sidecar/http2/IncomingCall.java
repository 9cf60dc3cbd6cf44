package dev.pulsecache.sidecar.http2;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.bridge.GrpcMessages.Fields;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.http.server.ByteBudget;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2StreamFrame;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A gRPC call that a client has sent to the sidecar. Its handler answers it, or forwards it frame
 * by frame. It may first collect the request, and can still forward it afterwards.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
public final class IncomingCall extends StreamHandler {
  private final Channel stream;
  private final BodyBuffer body;
  private final Consumer<IncomingCall> handler;
  private final Runnable failureListener;

  /** The frames that wait for the stream to the server. */
  private final List<Http2StreamFrame> queuedFrames = new ArrayList<>();

  private @Nullable Http2Headers headers;
  private @Nullable Consumer<byte @Nullable []> bodyConsumer;
  private @Nullable Channel serverStream;
  private @Nullable ResponseRelay responseRelay;
  private Runnable closeListener = () -> {};
  private boolean hasSentHeaders;
  private boolean isAnswered;

  IncomingCall(
      Channel stream, ByteBudget budget, Consumer<IncomingCall> handler, Runnable failureListener) {
    this.stream = stream;
    this.body = new BodyBuffer(budget);
    this.handler = handler;
    this.failureListener = failureListener;
  }

  /** Returns the request's headers, which the handler may modify before it forwards the call. */
  public Http2Headers getHeaders() {
    return requireNonNull(headers);
  }

  /** Returns the request's headers without the pseudo-headers. */
  public List<Map.Entry<String, String>> listMetadata() {
    return ResponseReader.listFields(getHeaders());
  }

  /** Returns the path without its slash, or an empty string unless the method is POST. */
  public String getFullMethodName() {
    String path = String.valueOf(getHeaders().path());
    return String.valueOf(getHeaders().method()).equals("POST") && path.startsWith("/")
        ? path.substring(1)
        : "";
  }

  /** A proxy such as nginx may send {@code host} in place of {@code :authority}. */
  public String getAuthority() {
    return requireNonNullElse(getHeaders().authority(), getHeaders().get("host", "")).toString();
  }

  public InetSocketAddress getClientAddress() {
    return (InetSocketAddress) stream.remoteAddress();
  }

  /** Returns whether the stream has closed, for any reason. Thread-safe. */
  public boolean isClosed() {
    return stream.closeFuture().isDone();
  }

  /** Sets what runs when the stream has closed, for any reason. */
  public void setCloseListener(Runnable listener) {
    closeListener = listener;
  }

  /**
   * Passes the whole request body to {@code consumer}, unless the client cancels first. It gets
   * null if the request is too large for memory or has trailers, and can then only be forwarded.
   */
  public void readBody(Consumer<byte @Nullable []> consumer) {
    bodyConsumer = consumer;
    if (hasEnded) {
      finishBody(body.getBytes());
    }
  }

  private void finishBody(byte @Nullable [] bytes) {
    Consumer<byte @Nullable []> consumer = requireNonNull(bodyConsumer);
    bodyConsumer = null;
    consumer.accept(bytes);
  }

  @Override
  void handleFrame(Http2StreamFrame frame) {
    if (headers == null) {
      headers = ((Http2HeadersFrame) frame).headers();
      queuedFrames.add(frame);
      handler.accept(this);
    } else if (isAnswered) {
      ReferenceCountUtil.release(frame);
    } else if (serverStream != null) {
      requireNonNull(responseRelay).relayFrame(serverStream, frame);
      updateReading(stream, serverStream);
    } else if (bodyConsumer == null) {
      queuedFrames.add(frame);
    } else if (frame instanceof Http2DataFrame data && body.tryAppend(data.content())) {
      data.release();
      if (hasEnded) {
        finishBody(body.getBytes());
      }
    } else {
      queuedFrames.add(frame);
      finishBody(null);
    }
  }

  /** Relays the request to {@code server}, and its response back, under flow control. */
  public void forward(Http2Client server) {
    if (!stream.isActive()) {
      return;
    }
    boolean hasCollectedEnd = hasEnded && queuedFrames.size() == 1 && !isHeadersOnly();
    if (hasCollectedEnd || !body.isEmpty()) {
      queuedFrames.add(
          1, new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(body.getBytes()), hasCollectedEnd));
    }
    stream.config().setAutoRead(false);
    responseRelay = new ResponseRelay();
    server.openStream(
        responseRelay,
        this::startForwarding,
        cause -> sendStatus(GrpcMessages.UNAVAILABLE, "cannot connect: " + cause.getMessage()));
  }

  private boolean isHeadersOnly() {
    return ((Http2HeadersFrame) queuedFrames.getFirst()).isEndStream();
  }

  private void startForwarding(Channel opened) {
    if (!stream.isActive()) {
      opened.close();
      return;
    }
    serverStream = opened;
    List<Http2StreamFrame> frames = List.copyOf(queuedFrames);
    queuedFrames.clear();
    requireNonNull(responseRelay).writeRequestHeaders(opened, frames.getFirst());
    for (Http2StreamFrame frame : frames.subList(1, frames.size())) {
      requireNonNull(responseRelay).relayFrame(opened, frame);
    }
    opened.flush();
    updateReading(stream, opened);
  }

  private static void updateReading(Channel source, Channel target) {
    source.config().setAutoRead(target.isWritable());
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (serverStream != null) {
      updateReading(serverStream, stream);
    }
  }

  /**
   * Sends a response in the form of {@link GrpcMessages}, with {@code addedTrailers}. Returns false
   * if slow clients hold too many responses; the call can then be forwarded under flow control.
   */
  public boolean trySendResponse(
      HttpMessage response, List<Map.Entry<String, String>> addedTrailers) {
    byte[] bytes = HttpMessage.CODEC.encode(response);
    if (!stream.isActive() || !body.tryReserve(bytes.length)) {
      return false;
    }
    Fields fields = GrpcMessages.readFields(response);
    fields.trailers().addAll(addedTrailers);
    Http2Headers trailers = createHeaders(fields.trailers());
    String statusCode = String.valueOf(response.getStatusCode());
    int offset = response.getBodyOffset();
    if (fields.headers().isEmpty() && offset == bytes.length) {
      trailers.status(statusCode);
    } else {
      stream.write(
          new DefaultHttp2HeadersFrame(createHeaders(fields.headers()).status(statusCode)));
      stream.write(
          new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(bytes, offset, bytes.length - offset)));
    }
    sendLastFrame(new DefaultHttp2HeadersFrame(trailers, /* endStream= */ true));
    return true;
  }

  /** Ends the call with a gRPC status of the sidecar's own. */
  public void sendStatus(int statusCode, String message) {
    Http2Headers trailers =
        hasSentHeaders
            ? new DefaultHttp2Headers()
            : createHeaders(List.of(GrpcMessages.CONTENT_TYPE)).status("200");
    trailers
        .setInt(GrpcMessages.STATUS_TRAILER, statusCode)
        .set(GrpcMessages.MESSAGE_TRAILER, GrpcMessages.encodeStatusMessage(message));
    sendLastFrame(new DefaultHttp2HeadersFrame(trailers, /* endStream= */ true));
  }

  private static Http2Headers createHeaders(List<Map.Entry<String, String>> entries) {
    var result = new DefaultHttp2Headers();
    entries.forEach(entry -> result.add(entry.getKey(), entry.getValue()));
    return result;
  }

  /** Afterwards, tells a client that is still sending to stop (RFC 9113, section 8.1). */
  private void sendLastFrame(Http2StreamFrame frame) {
    isAnswered = true;
    stream
        .writeAndFlush(frame)
        .addListener(
            write -> {
              if (write.isSuccess() && !hasEnded) {
                resetStream(Http2Error.NO_ERROR.code());
              }
            });
    stream.config().setAutoRead(true);
  }

  private void resetStream(long errorCode) {
    isAnswered = true;
    stream
        .writeAndFlush(new DefaultHttp2ResetFrame(errorCode))
        .addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failureListener.run();
    super.exceptionCaught(context, cause);
  }

  @Override
  void handleClose() {
    isAnswered = true;
    queuedFrames.forEach(ReferenceCountUtil::release);
    queuedFrames.clear();
    body.release();
    if (serverStream != null) {
      serverStream.close(); // Cancels the call, unless it is complete.
    }
    closeListener.run();
  }

  /** A stream that is not read does not close, so a cancellation must not wait behind its data. */
  @Override
  void handleReset() {
    stream.close();
  }

  private final class ResponseRelay extends StreamHandler {
    @Override
    void handleFrame(Http2StreamFrame frame) {
      if (frame instanceof Http2HeadersFrame metadata) {
        hasSentHeaders = true;
        // An application that relays this response must not mark its own by accident.
        metadata.headers().remove(Messages.MARKER_HEADER.toLowerCase(Locale.ROOT));
      }
      if (hasEnded) {
        sendLastFrame(frame);
      } else {
        IncomingCall.this.relayFrame(stream, frame);
        updateReading(requireNonNull(serverStream), stream);
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (!isAnswered) {
        updateReading(stream, context.channel());
      }
    }

    @Override
    void handleClose() {
      if (isAnswered) {
        return;
      }
      if (resetCode != null) {
        resetStream(resetCode);
      } else {
        sendStatus(GrpcMessages.UNAVAILABLE, "the connection to the server has closed");
      }
    }
  }
}
