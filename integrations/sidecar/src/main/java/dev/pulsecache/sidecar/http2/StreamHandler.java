package dev.pulsecache.sidecar.http2;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2GoAwayFrame;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2ResetFrame;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.codec.http2.Http2StreamFrame;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;

/** Reads one stream. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
abstract class StreamHandler extends ChannelInboundHandlerAdapter {
  /** Whether the peer has sent its last frame. */
  boolean hasEnded;

  /** The error code with which the peer has reset or refused the stream. */
  @Nullable Long resetCode;

  private StreamBudget.@Nullable Account account;

  /** Takes ownership of a headers or data frame, which another stream may send. */
  abstract void handleFrame(Http2StreamFrame frame);

  abstract void handleClose();

  /** Runs when a reset arrives, possibly before earlier frames have been read. */
  void handleReset() {}

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    var stream = (Http2StreamChannel) context.channel();
    StreamBudget budget = stream.parent().attr(Http2Pipeline.BUDGET).get();
    account = budget.new Account(stream.stream(), () -> releaseMemory(stream));
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext context) {
    requireNonNull(account).close();
  }

  /** gRPC reports this error code as RESOURCE_EXHAUSTED. */
  private void releaseMemory(Channel stream) {
    resetCode = Http2Error.ENHANCE_YOUR_CALM.code();
    if (stream.parent().isWritable()) {
      stream.writeAndFlush(new DefaultHttp2ResetFrame(resetCode));
    } else { // The stream's data would stay until the peer reads the reset.
      Http2Pipeline.abortConnection(stream.parent());
    }
    stream.close();
  }

  /** Starts a call on {@code stream}. Metadata above the server's limit fail only that call. */
  final void writeRequestHeaders(Channel stream, Http2StreamFrame headers) {
    stream
        .write(headers)
        .addListener(
            write -> {
              if (write.cause() instanceof Http2Exception.HeaderListSizeException) {
                resetCode = Http2Error.ENHANCE_YOUR_CALM.code();
              }
            })
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /**
   * Writes a frame of another stream to this handler's {@code stream}, and charges it until sent.
   */
  final void relayFrame(Channel stream, Http2StreamFrame frame) {
    StreamBudget.Account charged = requireNonNull(account);
    long byteCount = StreamBudget.measureBytes(frame);
    charged.addBytes(byteCount);
    stream.writeAndFlush(frame).addListener(_ -> charged.addBytes(-byteCount));
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    switch (message) {
      case Http2HeadersFrame frame -> {
        hasEnded = frame.isEndStream();
        handleFrame(new DefaultHttp2HeadersFrame(frame.headers(), hasEnded));
      }
      case Http2DataFrame frame -> {
        requireNonNull(account).addBytes(-StreamBudget.measureBytes(frame));
        hasEnded = frame.isEndStream();
        handleFrame(new DefaultHttp2DataFrame(frame.content(), hasEnded));
      }
      default -> ReferenceCountUtil.release(message);
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Http2ResetFrame reset) {
      resetCode = reset.errorCode();
      handleReset();
    } else if (event instanceof Http2GoAwayFrame) { // Only the streams that it excludes get it.
      resetCode = Http2Error.REFUSED_STREAM.code();
    }
    ReferenceCountUtil.release(event);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    handleClose();
  }
}
