package dev.pulsecache.sidecar.http2;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The handlers and settings of a connection in either direction. It is the last handler itself. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class Http2Pipeline extends ChannelInboundHandlerAdapter {
  private static final Logger logger = LoggerFactory.getLogger(Http2Pipeline.class);

  static final AttributeKey<StreamBudget> BUDGET = AttributeKey.valueOf("pulse.streamBudget");

  /** What a stream that nobody reads holds in memory. */
  private static final int STREAM_WINDOW_BYTES = 256 << 10;

  private static final int MAX_STREAM_COUNT = 1024;

  /** Covers the windows of all streams, so that a slow stream never blocks another. */
  private static final int CONNECTION_WINDOW_BYTES = MAX_STREAM_COUNT * STREAM_WINDOW_BYTES;

  /** Above the defaults of gRPC's libraries, so that those refuse metadata themselves. */
  private static final int MAX_REQUEST_METADATA_BYTES = 64 << 10;

  /**
   * Larger metadata end the connection, which has the calls of many clients. A status message may
   * quote a request of 4 MiB, with three bytes for each.
   */
  private static final int MAX_RESPONSE_METADATA_BYTES = 16 << 20;

  /** Each cancellation is a reset, and Netty's default permits only 200 in 30 seconds. */
  private static final int MAX_RESETS_PER_SECOND = 20_000;

  private final Runnable failureListener;
  private final Consumer<Object> frameListener;

  private Http2Pipeline(Runnable failureListener, Consumer<Object> frameListener) {
    this.failureListener = failureListener;
    this.frameListener = frameListener;
  }

  /**
   * Closing {@code channel} afterwards sends GOAWAY, and waits for its streams.
   *
   * @param frameListener gets the frames that belong to no stream
   */
  static void addHandlers(
      Channel channel,
      Http2FrameCodecBuilder codec,
      StreamBudget budget,
      ChannelHandler streamInitializer,
      Runnable failureListener,
      Consumer<Object> frameListener) {
    var settings =
        new Http2Settings()
            .initialWindowSize(STREAM_WINDOW_BYTES)
            .maxConcurrentStreams(MAX_STREAM_COUNT)
            .maxHeaderListSize(
                codec.isServer() ? MAX_REQUEST_METADATA_BYTES : MAX_RESPONSE_METADATA_BYTES);
    channel.attr(BUDGET).set(budget);
    channel
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(
                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES,
                /* consolidateWhenNoReadInProgress= */ true),
            codec
                .initialSettings(codec.isServer() ? settings : settings.pushEnabled(false))
                .validateHeaders(false) // A status message of grpc-java may start with a space.
                .gracefulShutdownTimeoutMillis(-1)
                .decoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_SECOND, 1)
                .encoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_SECOND, 1)
                .build(),
            budget.createHandler(),
            new Http2MultiplexHandler(streamInitializer),
            new Http2Pipeline(failureListener, frameListener));
  }

  /** Closes the socket without waiting for its streams. */
  static void abortConnection(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (context.channel().isActive()) {
      channelActive(context);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(new DefaultHttp2WindowUpdateFrame(CONNECTION_WINDOW_BYTES));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    frameListener.accept(frame);
    ReferenceCountUtil.release(frame);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    logger.debug("The HTTP/2 connection {} failed", context.channel(), cause);
    failureListener.run();
    if (!(cause instanceof Http2Exception)) { // The codec answers those, and then closes.
      abortConnection(context.channel());
    }
  }
}
