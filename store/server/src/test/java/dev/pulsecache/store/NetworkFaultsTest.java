package dev.pulsecache.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class NetworkFaultsTest {
  /** A leak report from the fault injection would hide one from the product. */
  @Test
  void releasesBlockedBuffersWhenTheChannelCloses() {
    var faults = new NetworkFaults();
    var channel = new EmbeddedChannel();
    faults.createCustomizer("receiver").customize(channel);
    faults.isolateProcess("receiver");
    ByteBuf buffer = Unpooled.buffer().writeByte(1);
    assertThat(channel.writeInbound(buffer)).isFalse();
    assertThat(buffer.refCnt()).isOne();

    assertThat(channel.finish()).isFalse();

    assertThat(buffer.refCnt()).isZero();
  }
}
