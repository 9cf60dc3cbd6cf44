package dev.pulsecache.sidecar.http2;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2GoAwayFrame;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2ResetFrame;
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

  /** Takes ownership of a headers or data frame, which another stream may send. */
  abstract void handleFrame(Http2StreamFrame frame);

  abstract void handleClose();

  /** Runs when a reset arrives, possibly before earlier frames have been read. */
  void handleReset() {}

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    switch (message) {
      case Http2HeadersFrame frame -> {
        hasEnded = frame.isEndStream();
        handleFrame(new DefaultHttp2HeadersFrame(frame.headers(), hasEnded));
      }
      case Http2DataFrame frame -> {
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
