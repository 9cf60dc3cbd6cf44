package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads the kernel's mode: {@code TCP_QUICKACK} is false while it delays acknowledgements. */
class AckDelayTest {
  @AutoClose private final IoLoop loop = new EpollLoop("ack-delay");
  @AutoClose private Socket peer;
  private final CompletableFuture<Void> firstRead = new CompletableFuture<>();
  private EpollSocketChannel socket;
  private AckDelay delay;

  @BeforeEach
  void connectSockets() throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var address = (InetSocketAddress) server.getLocalSocketAddress();
      var connection =
          ChannelFactory.LOOPBACK.connect(
              loop, address, channel -> channel.pipeline().addLast(new ReadObserver()));
      socket = (EpollSocketChannel) connection.syncUninterruptibly().channel();
      peer = server.accept();
    }
    delay = new AckDelay(socket);
  }

  @Test
  void restoresTheModeBeforeAWrite() {
    assertThat(isQuickAckEnabled()).isTrue();

    loop.runUnlessStopped(delay::prepareWrite);

    assertThat(isQuickAckEnabled()).isFalse();
  }

  @Test
  void restoresTheModeAfterAReadWithoutAnAnswer() throws IOException {
    var sweeper = new AckDelay.Sweeper(loop);
    loop.runUnlessStopped(delay::prepareWrite);
    peer.getOutputStream().write(1);
    firstRead.join();
    await().until(this::isQuickAckEnabled); // The kernel's acknowledgement has timed out.

    loop.runUnlessStopped(() -> sweeper.recordRead(delay));

    await().until(() -> !isQuickAckEnabled());
  }

  private boolean isQuickAckEnabled() {
    return loop.submit(() -> socket.config().isTcpQuickAck()).join();
  }

  private final class ReadObserver extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      ReferenceCountUtil.release(bytes);
      firstRead.complete(null);
    }
  }
}
