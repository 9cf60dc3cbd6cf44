package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Frame;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A transport with its own event loop that listens on loopback and records its links' events. */
final class TestProcess implements AutoCloseable {
  final IoLoop loop;
  final Transport transport;
  final InetSocketAddress address;
  final BlockingQueue<RecordedLink> acceptedLinks = new LinkedBlockingQueue<>();

  final class RecordedLink implements LinkListener {
    final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
    final BlockingQueue<String> closeReasons = new LinkedBlockingQueue<>();
    Link link;

    void sendFrames(Frame... sentFrames) {
      loop.runUnlessStopped(() -> List.of(sentFrames).forEach(link::send));
    }

    @Override
    public void onFrame(Frame frame) {
      frames.add(frame);
    }

    @Override
    public void onClosed(String reason) {
      closeReasons.add(reason);
    }
  }

  TestProcess(ChannelFactory factory, String clusterName, String instanceId, LinkSettings settings)
      throws IOException {
    loop = new EpollLoop(instanceId);
    transport = factory.createTransport(loop, clusterName, instanceId, settings);
    address =
        transport.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            link -> {
              var recorded = new RecordedLink();
              recorded.link = link;
              acceptedLinks.add(recorded);
              return recorded;
            });
  }

  TestProcess(ChannelFactory factory, String instanceId) throws IOException {
    this(factory, "shop", instanceId, new LinkSettings(TimeUnit.SECONDS.toNanos(60), 16 << 20, 3));
  }

  RecordedLink connect(InetSocketAddress peerAddress, String expectedPeerId, Frame... frames) {
    var recorded = new RecordedLink();
    loop.runUnlessStopped(
        () -> {
          recorded.link = transport.connect(peerAddress, expectedPeerId, recorded);
          recorded.sendFrames(frames);
        });
    return recorded;
  }

  static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    T element = queue.poll(60, TimeUnit.SECONDS);
    assertThat(element).as("next event").isNotNull();
    return element;
  }

  @Override
  public void close() {
    transport.close();
    loop.close();
  }
}
