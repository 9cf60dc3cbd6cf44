package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameCumulatorTest {
  private static final int READ_BUFFER_BYTES = 256 << 10;
  private static final int MAX_BODY_BYTES = 1 << 20;

  @Test
  void decodesLargeAndSmallFramesInBoundedMemory() {
    var random = new Random(1);
    var encoder = new FrameEncoder();
    ByteBuf stream = Unpooled.buffer();
    List<byte[]> bodies = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      var body = new byte[random.nextInt(random.nextInt(3) == 0 ? MAX_BODY_BYTES : 100)];
      random.nextBytes(body);
      bodies.add(body);
      encoder.encode(new Frame.UnsavedResponse(0, Status.OK, body, UnsavedReason.ERROR), stream);
    }
    var allocator = new UnpooledByteBufAllocator(/* preferDirect= */ true);
    var channel = new EmbeddedChannel(createDecoder());
    channel.config().setAllocator(allocator);
    while (stream.isReadable()) {
      int length = 1 + random.nextInt(random.nextInt(20) == 0 ? READ_BUFFER_BYTES : 2000);
      channel.writeInbound(
          allocator
              .directBuffer(READ_BUFFER_BYTES)
              .writeBytes(stream, Math.min(length, stream.readableBytes())));
      assertThat(allocator.metric().usedDirectMemory()).isLessThan(3L * MAX_BODY_BYTES);
    }
    for (byte[] body : bodies) {
      assertThat(channel.<Frame.Response>readInbound().body()).isEqualTo(body);
    }
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  private static ByteToMessageDecoder createDecoder() {
    var frames = new FrameDecoder();
    var decoder =
        new ByteToMessageDecoder() {
          @Override
          protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            Optional.ofNullable(frames.decode(input)).ifPresent(output::add);
          }
        };
    decoder.setCumulator(FrameCumulator.INSTANCE);
    return decoder;
  }
}
