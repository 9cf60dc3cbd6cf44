package dev.pulsecache.sidecar.http2;

import dev.pulsecache.config.HeapShare;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameStream;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2StreamFrame;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the memory of all streams of a sidecar. Flow control bounds each stream, but not their
 * number. A stream is charged for itself, its metadata, the data that it has received and not yet
 * passed on, and the data that its peer has not yet accepted. Above the limit, the stream with the
 * highest charge is reset, so slow receivers fail before ordinary calls. Event loop only.
 */
public final class StreamBudget {
  private static final Logger logger = LoggerFactory.getLogger(StreamBudget.class);

  // Estimates of Netty's objects.
  private static final int STREAM_OVERHEAD_BYTES = 2048;
  private static final int FRAME_OVERHEAD_BYTES = 128;

  private final long limitBytes;
  private final Map<Http2FrameStream, Account> accountsByStream = new HashMap<>();
  private long totalBytes;
  private long resetCount;

  /** The charge of one stream. */
  final class Account {
    private final Http2FrameStream stream;
    private final Runnable resetter;
    private long chargedBytes;
    private boolean isClosed;

    Account(Http2FrameStream stream, Runnable resetter) {
      this.stream = stream;
      this.resetter = resetter;
      accountsByStream.put(stream, this);
      addBytes(STREAM_OVERHEAD_BYTES);
    }

    /** {@code byteCount} may be negative. */
    void addBytes(long byteCount) {
      if (!isClosed) {
        chargedBytes += byteCount;
        totalBytes += byteCount;
      }
    }

    /** Idempotent. */
    void close() {
      addBytes(-chargedBytes);
      isClosed = true;
      accountsByStream.remove(stream);
    }
  }

  public StreamBudget() {
    this(HeapShare.HTTP2_STREAMS.getBytes());
  }

  public StreamBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  static long measureBytes(Http2StreamFrame frame) {
    long byteCount = FRAME_OVERHEAD_BYTES;
    if (frame instanceof Http2DataFrame data) {
      byteCount += data.content().readableBytes();
    } else if (frame instanceof Http2HeadersFrame metadata) {
      for (Map.Entry<CharSequence, CharSequence> field : metadata.headers()) {
        byteCount += FRAME_OVERHEAD_BYTES + field.getKey().length() + field.getValue().length();
      }
    }
    return byteCount;
  }

  /** Returns the handler that charges a connection's frames before their streams queue them. */
  ChannelHandler createHandler() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof Http2DataFrame data) {
          // A slice would retain the whole buffer of its socket read.
          ByteBuf content = context.alloc().directBuffer(data.content().readableBytes());
          message = copyFrame(data, content);
        }
        if (message instanceof Http2DataFrame || message instanceof Http2HeadersFrame) {
          chargeFrame((Http2StreamFrame) message);
        }
        context.fireChannelRead(message);
        enforceLimit();
      }
    };
  }

  private static Http2DataFrame copyFrame(Http2DataFrame frame, ByteBuf content) {
    var copy =
        new DefaultHttp2DataFrame(
            content.writeBytes(frame.content()), frame.isEndStream(), frame.padding());
    copy.stream(frame.stream());
    frame.release();
    return copy;
  }

  private void chargeFrame(Http2StreamFrame frame) {
    Account account = accountsByStream.get(frame.stream());
    if (account != null) {
      account.addBytes(measureBytes(frame));
    }
  }

  private void enforceLimit() {
    while (totalBytes > limitBytes) {
      Account largest =
          Collections.max(
              accountsByStream.values(), Comparator.comparingLong(account -> account.chargedBytes));
      if (Long.bitCount(++resetCount) == 1) {
        logger.warn(
            "gRPC streams hold more than {} bytes; {} have been reset so far",
            limitBytes,
            resetCount);
      }
      largest.close();
      largest.resetter.run();
    }
  }
}
