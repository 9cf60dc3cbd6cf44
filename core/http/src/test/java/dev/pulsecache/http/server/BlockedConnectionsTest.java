package dev.pulsecache.http.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class BlockedConnectionsTest {
  @Test
  void closesOnlyTheChannelThatHasBeenBlockedLongest() {
    var connections = new BlockedConnections(100);
    var reading = new EmbeddedChannel();
    var stalled = new EmbeddedChannel();
    var newest = new EmbeddedChannel();
    connections.addChannel(reading, 40);
    connections.addChannel(stalled, 40);
    connections.removeChannel(reading);
    connections.addChannel(reading, 40);
    assertThat(stalled.isOpen()).isTrue();

    connections.addChannel(newest, 40);

    assertThat(stalled.isOpen()).isFalse();
    assertThat(reading.isOpen()).isTrue();
    assertThat(newest.isOpen()).isTrue();
  }
}
