package dev.pulsecache.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.ForwardingLink;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import dev.pulsecache.transport.LinkSettings;
import dev.pulsecache.transport.SystemClock;
import dev.pulsecache.transport.Transport;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchingLinkTest implements LinkListener {
  @AutoClose private final IoLoop loop = new EpollLoop("batching");
  private final List<Frame> receivedFrames = new CopyOnWriteArrayList<>();

  /** Stands in for a link to another host. */
  private static final class NetworkLink extends ForwardingLink {
    NetworkLink(Link link) {
      super(link);
    }

    @Override
    public boolean isUnixSocket() {
      return false;
    }
  }

  @Override
  public void onFrame(Frame frame) {
    receivedFrames.add(frame);
  }

  @Override
  public void onClosed(String reason) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowLinkDeliversEveryFrameInOrderWithFewerWrites(boolean closesLink) throws Exception {
    Transport transport =
        ChannelFactory.LOOPBACK.createTransport(loop, "test", "peer", LinkSettings.DEFAULT);
    var address =
        transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), _ -> this);
    BatchingLink link =
        loop.submit(
                () ->
                    new BatchingLink(
                        new NetworkLink(transport.connect(address, null, this)),
                        loop,
                        SystemClock.INSTANCE))
            .get();
    await().until(() -> loop.submit(link::wasEstablished).get());
    List<Frame> frames = LongStream.range(0, 1000).<Frame>mapToObj(Frame.Keep::new).toList();

    for (Frame frame : frames) {
      loop.runUnlessStopped(
          () -> {
            link.recordTransit(40_000_000);
            link.send(frame);
          });
    }
    if (closesLink) {
      loop.execute(() -> link.close("the test has ended"));
    }

    await().until(() -> receivedFrames.size() == frames.size());
    assertThat(receivedFrames).isEqualTo(frames);
    assertThat(loop.submit(transport.getStatistics()::getWriteCount).get())
        .isLessThan(frames.size() / 2);
  }
}
