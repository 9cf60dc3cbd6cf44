package dev.pulsecache.bench.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plain socket is the peer of a channel that has faults. */
class NetworkFaultHandlerTest {
  private static final int SILENCE_MS = 300;

  private final IoLoop loop = new EpollLoop("fault-test");
  private final ClusterConfig config = ClusterFile.parse("zones: [a, b, c]").getConfig();
  private final Address unused = Address.ofLoopback(1);
  private final ActiveFaults faults =
      new ActiveFaults(
          new ZoneNetwork(
              config,
              new InstanceConfig("pages-0", "pages", unused, unused, null, "a"),
              Duration.ZERO));
  private final AtomicInteger receivedBytes = new AtomicInteger();
  private Channel target;
  private Socket peer;

  @BeforeEach
  void connectPeer() throws IOException {
    var accepted = new CompletableFuture<Channel>();
    Channel server =
        ChannelFactory.create(ClusterFile.of(Map.of()).getConfig(), faults)
            .listen(
                loop,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                1,
                channel ->
                    accepted.complete(channel.pipeline().addLast(new ByteCounter()).channel()));
    peer = new Socket();
    peer.connect(server.localAddress());
    target = accepted.join();
  }

  @AfterEach
  void closeSockets() throws IOException {
    peer.close();
    loop.close();
  }

  @Test
  void partitionHoldsBytesAndThePeersCloseUntilItEnds() throws IOException {
    faults.setEffect("1", FaultEffect.ofPartition(true));
    peer.getOutputStream().write(new byte[5]);
    peer.shutdownOutput();
    assertPeerReceivesNothing();
    assertThat(receivedBytes).hasValue(0);
    assertThat(target.isActive()).isTrue();

    faults.setEffect("1", FaultEffect.NONE);
    await().until(() -> !target.isOpen());
    assertThat(receivedBytes).hasValue(5);
  }

  @Test
  void oneWayPartitionStallsTheOpenDirectionOnceAcknowledgementsAreOverdue() throws IOException {
    faults.setEffect("1", FaultEffect.ofPartition(false));
    sendByte(1);
    assertThat(peer.getInputStream().read()).isEqualTo(1);
    assertPeerReceivesNothing();
    sendByte(2);
    var _ = target.close();
    assertPeerReceivesNothing();

    faults.setEffect("1", FaultEffect.NONE);
    assertThat(peer.getInputStream().readAllBytes()).containsExactly(2);
  }

  @Test
  void delayWithJitterKeepsTheOrder() throws IOException {
    Duration delay = Duration.ofMillis(100);
    faults.setEffect("1", FaultEffect.ofDelay(delay, delay));
    long startNs = System.nanoTime();
    IntStream.range(0, 100).forEach(this::sendByte);

    assertThat(peer.getInputStream().readNBytes(100)).hasSize(100).isSorted();
    assertThat(System.nanoTime() - startNs).isGreaterThan(delay.toNanos());
  }

  @ParameterizedTest
  @CsvSource({"a, stock-3, false", "a, stock-4, true", "b, store-0-1, true", "b, store-1-2, false"})
  void zonePartitionCutsOnlyTheConnectionsThatLeaveTheZone(
      String zone, String peerId, boolean isCut) throws IOException {
    target.attr(ChannelFactory.PEER_ID).set(peerId);
    faults.setEffect("1", FaultEffect.ofZonePartition(zone));
    sendByte(1);
    if (isCut) {
      assertPeerReceivesNothing();
      faults.setEffect("1", FaultEffect.NONE);
    }
    peer.setSoTimeout(60_000);
    assertThat(peer.getInputStream().read()).isEqualTo(1);
  }

  private void sendByte(int value) {
    var _ = target.writeAndFlush(Unpooled.buffer().writeByte(value));
  }

  private void assertPeerReceivesNothing() throws IOException {
    peer.setSoTimeout(SILENCE_MS);
    assertThatThrownBy(() -> peer.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    peer.setSoTimeout(60_000);
  }

  private final class ByteCounter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var bytes = (ByteBuf) message;
      receivedBytes.addAndGet(bytes.readableBytes());
      bytes.release();
    }
  }
}
