package dev.pulsecache.transport;

import static dev.pulsecache.transport.TestProcess.takeNext;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LinkTest {
  private static final Frame SAMPLE = new Frame.ClockSample(1);

  @AutoClose private final TestProcess holder = new TestProcess(ChannelFactory.LOOPBACK, "cart-0");

  @AutoClose
  private final TestProcess grantor = new TestProcess(ChannelFactory.LOOPBACK, "stock-0");

  LinkTest() throws IOException {}

  @Test
  void deliversFramesSentWhileConnectingInOrderWithOneWrite() throws Exception {
    Frame[] frames =
        LongStream.range(0, 1000).mapToObj(Frame.ClockSample::new).toArray(Frame[]::new);
    var outbound =
        holder.connect(
            InetSocketAddress.createUnresolved("localhost", grantor.address.getPort()),
            null,
            frames);
    var inbound = takeNext(grantor.acceptedLinks);
    for (Frame frame : frames) {
      assertThat(takeNext(inbound.frames)).isEqualTo(frame);
    }
    inbound.sendFrames(SAMPLE);
    assertThat(takeNext(outbound.frames)).isEqualTo(SAMPLE);
    assertThat(inbound.link.getPeerId()).isEqualTo("cart-0");
    assertThat(outbound.link.getPeerId()).isEqualTo("stock-0");
    assertThat(holder.transport.getStatistics().getWriteCount()).isEqualTo(1);
  }

  @Test
  void subtractsTheWaitForTheHandshakeFromTheTimeoutOfAWrite() throws Exception {
    Duration timeout = Duration.ofMinutes(5);
    Duration pause = Duration.ofMillis(400);
    var write =
        new Frame.Request(
            1, RequestKind.WRITE, new CallKey("stock.put", new byte[0]), timeout.toNanos(), null);
    var resumeSignal = new CompletableFuture<Void>();
    var pauseSignal = new CompletableFuture<Void>();
    grantor.loop.execute(
        () -> {
          pauseSignal.complete(null);
          resumeSignal.join();
        });
    try {
      pauseSignal.get(60, TimeUnit.SECONDS);
      holder.connect(grantor.address, null, write);
      Thread.sleep(pause);
    } finally {
      resumeSignal.complete(null);
    }

    var received = (Frame.Request) takeNext(takeNext(grantor.acceptedLinks).frames);

    assertThat(Duration.ofNanos(received.timeoutNs()))
        .isBetween(timeout.dividedBy(2), timeout.minus(pause.dividedBy(2)));
  }

  @Test
  void carriesTheLargestPayloadAndClosesOnALargerOne() throws Exception {
    byte[] body = new byte[WireLimits.MAX_PAYLOAD_BYTES];
    new Random(1).nextBytes(body);
    var outbound = holder.connect(grantor.address, null, createResponse(body));
    assertThat(((Frame.Response) takeNext(takeNext(grantor.acceptedLinks).frames)).body())
        .isEqualTo(body);
    outbound.sendFrames(createResponse(new byte[body.length + 1]));
    assertThat(takeNext(outbound.closeReasons)).contains("payload length is 8388609");
  }

  @Test
  void linksToARemoteReplicaOnlyAfterASecondReportsItsStoreId() throws Exception {
    try (var second = new TestProcess(ChannelFactory.LOOPBACK, "store-1");
        var foreign = new TestProcess(ChannelFactory.LOOPBACK, "store-2")) {
      var uncheckedLink = connectByName(foreign);
      takeNext(takeNext(foreign.acceptedLinks).frames);
      Map.of(grantor, 1, second, 1, foreign, 2)
          .forEach(
              (replica, id) ->
                  replica.loop.runUnlessStopped(() -> replica.transport.setStoreId(id)));

      takeNext(uncheckedLink.closeReasons);
      assertNeverEstablished(connectByName(second), "store id");
      connectByName(grantor);
      assertThat(takeNext(takeNext(grantor.acceptedLinks).frames)).isEqualTo(SAMPLE);
      assertNeverEstablished(connectByName(foreign), "store id");
      assertNeverEstablished(connectByName(foreign), "store id");
    }
  }

  @Test
  void linksToTheOnlyReachableReplicaIfItsPeerHasTheSameAddress() throws Exception {
    try (var boundSocket = new Socket()) {
      boundSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      int port = boundSocket.getLocalPort();
      takeNext(
          holder.connect(InetSocketAddress.createUnresolved("localhost", port), "store-1", SAMPLE)
              .closeReasons);

      setShardPeerOfGrantor("127.0.0.2", port);
      assertNeverEstablished(connectByName(grantor), "store id");

      setShardPeerOfGrantor("127.0.0.1", port);
      connectByName(grantor);
      assertGrantorReceivesSample();
    }
  }

  @Test
  void refusesAReplicaWhosePeerReportsAnotherStoreId() throws Exception {
    try (var second = new TestProcess(ChannelFactory.LOOPBACK, "store-1")) {
      second.loop.runUnlessStopped(() -> second.transport.setStoreId(2));
      int port = second.address.getPort();
      takeNext(
          holder.connect(InetSocketAddress.createUnresolved("localhost", port), "store-1", SAMPLE)
              .closeReasons);

      setShardPeerOfGrantor("127.0.0.1", port);

      assertNeverEstablished(connectByName(grantor), "store id");
    }
  }

  private void setShardPeerOfGrantor(String host, int port) {
    grantor.loop.runUnlessStopped(
        () -> {
          grantor.transport.setStoreId(1);
          grantor.transport.setShardPeers(
              Map.of("store-1", InetSocketAddress.createUnresolved(host, port)));
        });
  }

  /** The grantor may also have accepted links that the holder has refused. */
  private void assertGrantorReceivesSample() {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> grantor.acceptedLinks.stream().anyMatch(link -> link.frames.contains(SAMPLE)));
  }

  @Test
  void closesASilentLinkWhoseAddressAnswersANewConnection() throws Exception {
    var outbound = connectByName(grantor);
    takeNext(takeNext(grantor.acceptedLinks).frames);

    holder.loop.execute(outbound.link::closeIfPathFailed);

    assertThat(takeNext(outbound.closeReasons)).contains("answers a new connection");
    assertThat(grantor.acceptedLinks).isEmpty();
  }

  private TestProcess.RecordedLink connectByName(TestProcess peer) {
    return holder.connect(
        InetSocketAddress.createUnresolved("localhost", peer.address.getPort()), null, SAMPLE);
  }

  @Test
  void reportsARefusedConnectionAsNeverEstablished() throws Exception {
    try (var boundSocket = new Socket()) {
      boundSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      assertNeverEstablished(
          holder.connect((InetSocketAddress) boundSocket.getLocalSocketAddress(), null, SAMPLE),
          "refused");
    }
  }

  @Test
  void timesOutOnAPeerThatAcceptsButNeverAnswers() throws Exception {
    try (var pausedPeer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var caller =
            new TestProcess(
                ChannelFactory.LOOPBACK,
                "shop",
                "cart-1",
                new LinkSettings(50_000_000, 1 << 20, 1))) {
      assertNeverEstablished(
          caller.connect((InetSocketAddress) pausedPeer.getLocalSocketAddress(), null, SAMPLE),
          "no handshake within 50 ms");
    }
  }

  @Test
  void becomesUnwritableBeforeAFullQueueClosesTheLink() throws Exception {
    var outbound = holder.connect(grantor.address, null, SAMPLE);
    takeNext(takeNext(grantor.acceptedLinks).frames);
    var resumed = new CompletableFuture<Void>();
    grantor.loop.execute(resumed::join);
    Frame frame = createResponse(new byte[1 << 20]);
    try {
      holder.loop.runUnlessStopped(
          () -> {
            for (int i = 0; i < 100 && outbound.link.isWritable(); i++) {
              outbound.link.send(frame);
            }
            assertThat(outbound.link.isWritable()).isFalse();
            assertThat(outbound.link.isOpen()).isTrue();
            for (int i = 0; i < 100; i++) {
              outbound.link.send(frame);
            }
          });
      assertThat(takeNext(outbound.closeReasons)).contains("send queue is above the limit");
    } finally {
      resumed.complete(null);
    }
  }

  @Test
  void closesOnlyTheLinkWithMalformedInput() throws Exception {
    var healthy = holder.connect(grantor.address, null);
    var inbound = takeNext(grantor.acceptedLinks);
    ByteBuf oversizedFrame = Unpooled.buffer();
    new Handshake("shop", "cart-9").encode(ClusterVersion.OLDEST, oversizedFrame);
    oversizedFrame.writeInt(0x01FF_FFFF);
    for (byte[] input :
        List.of(
            "GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII),
            "PULS\0\77\0\0".getBytes(US_ASCII),
            ByteBufUtil.getBytes(oversizedFrame))) {
      try (var socket = new Socket(grantor.address.getAddress(), grantor.address.getPort())) {
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(input);
        assertThat(socket.getInputStream().readAllBytes()).asString(US_ASCII).startsWith("PULS");
      }
    }
    assertThat(takeNext(takeNext(grantor.acceptedLinks).closeReasons)).contains("frame length");
    healthy.sendFrames(SAMPLE);
    assertThat(takeNext(inbound.frames)).isEqualTo(SAMPLE);
  }

  @Test
  void announcesTheClusterVersionBeforeTheNextFrameInEachDirection() throws Exception {
    var outbound = holder.connect(grantor.address, null, SAMPLE);
    var inbound = takeNext(grantor.acceptedLinks);
    takeNext(inbound.frames);
    assertThat(holder.transport.getClusterVersion()).isEqualTo(ClusterVersion.OLDEST);

    grantor.loop.runUnlessStopped(() -> grantor.transport.raiseClusterVersion(ClusterVersion.V2));
    inbound.sendFrames(SAMPLE);
    takeNext(outbound.frames);
    assertThat(holder.transport.getClusterVersion()).isEqualTo(ClusterVersion.V2);

    try (var third = new TestProcess(ChannelFactory.LOOPBACK, "stock-1")) {
      holder.connect(third.address, null, SAMPLE);
      takeNext(takeNext(third.acceptedLinks).frames);
      assertThat(third.transport.getClusterVersion()).isEqualTo(ClusterVersion.V2);
    }
  }

  @Test
  void closesAndRefusesLinksOfAnEarlierReleaseOnceTheClusterVersionHasRisen() throws Exception {
    ByteBuf handshake = Unpooled.buffer();
    new Handshake(
            "shop", "cart-9", "", 0, ClusterVersion.V1.getWireVersion(), 0, List.of(), null, 0)
        .encode(ClusterVersion.V1, handshake);
    for (ClusterVersion version : List.of(ClusterVersion.V1, ClusterVersion.V2)) {
      try (var socket = new Socket(grantor.address.getAddress(), grantor.address.getPort())) {
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(ByteBufUtil.getBytes(handshake));
        if (version == ClusterVersion.V1) {
          var inbound = takeNext(grantor.acceptedLinks);
          grantor.loop.runUnlessStopped(
              () -> grantor.transport.raiseClusterVersion(ClusterVersion.V2));
          assertThat(takeNext(inbound.closeReasons)).contains("cluster version 2");
        }
        int minWireVersion = socket.getInputStream().readAllBytes()[4];
        assertThat(minWireVersion).isEqualTo(version.getWireVersion());
      }
    }
    assertThat(grantor.acceptedLinks).isEmpty();
  }

  @Test
  void refusesLinksAboveTheLimitUntilOneCloses() throws Exception {
    for (int i = 0; i < 2; i++) {
      holder.connect(grantor.address, null);
      takeNext(grantor.acceptedLinks);
    }
    holder.connect(grantor.address, null);
    var third = takeNext(grantor.acceptedLinks);
    assertNeverEstablished(holder.connect(grantor.address, null), "");
    grantor.loop.runUnlessStopped(() -> third.link.close("test"));
    holder.connect(grantor.address, null, SAMPLE);
    assertThat(takeNext(takeNext(grantor.acceptedLinks).frames)).isEqualTo(SAMPLE);
  }

  @Test
  void refusesToListenInPlaintextOffLoopback() {
    assertThatThrownBy(() -> grantor.transport.listen(new InetSocketAddress(0), _ -> null))
        .hasMessageContaining("not a loopback address");
  }

  private static void assertNeverEstablished(
      TestProcess.RecordedLink outbound, String expectedReason) throws InterruptedException {
    assertThat(takeNext(outbound.closeReasons)).contains(expectedReason);
    assertThat(outbound.link.wasEstablished()).isFalse();
  }

  private static Frame createResponse(byte[] body) {
    return new Frame.UnsavedResponse(1, Status.OK, body, UnsavedReason.NOT_REQUESTED);
  }
}
