package dev.pulsecache.inmemory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import dev.pulsecache.transport.LinkSettings;
import dev.pulsecache.transport.Transport;
import dev.pulsecache.transport.TransportFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The contracts of {@link IoLoop}, {@link Transport} and {@link Link}, on sockets and in memory.
 */
@ParameterizedClass(name = "simulated: {0}")
@ValueSource(booleans = {false, true})
class TransportContractTest {
  private static final Frame SAMPLE = new Frame.ClockSample(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Parameter boolean isSimulated;

  @AutoClose
  private final InMemorySimulation simulation = new InMemorySimulation(0, CostModel.DEFAULT, 1);

  private final List<Endpoint> endpoints = new ArrayList<>();
  private Endpoint holder;
  private Endpoint grantor;

  @BeforeEach
  void startEndpoints() throws IOException {
    holder = new Endpoint("shop", "cart-0");
    grantor = new Endpoint("shop", "stock-0");
  }

  @AfterEach
  void stopEndpoints() {
    endpoints.forEach(endpoint -> endpoint.loop.close());
  }

  @Test
  void deliversFramesSentWhileConnectingInOrderWithOneWrite() {
    List<Frame> frames = LongStream.range(0, 1000).<Frame>mapToObj(Frame.ClockSample::new).toList();
    RecordedLink outbound = holder.connect(grantor, null, frames);
    RecordedLink inbound = takeNext(grantor.acceptedLinks);
    frames.forEach(frame -> assertThat(takeNext(inbound.frames)).isEqualTo(frame));
    grantor.loop.runUnlessStopped(() -> inbound.link.send(SAMPLE));

    assertThat(takeNext(outbound.frames)).isEqualTo(SAMPLE);
    assertThat(inbound.link.getPeerId()).isEqualTo("cart-0");
    assertThat(outbound.link.getPeerId()).isEqualTo("stock-0");
    assertThat(holder.transport.getStatistics().getSentFrameCount()).isEqualTo(1000);
    assertThat(holder.transport.getStatistics().getWriteCount()).isEqualTo(1);
    assertThat(holder.transport.getStatistics().getOpenLinkCount()).isEqualTo(1);
  }

  @Test
  void writesQueuedFramesBeforeClosingAndReportsClosureLater() {
    RecordedLink outbound = holder.connect(grantor, "stock-0", List.of());
    RecordedLink inbound = takeNext(grantor.acceptedLinks);
    grantor.loop.runUnlessStopped(
        () -> {
          inbound.link.send(SAMPLE);
          inbound.link.close("draining");
          inbound.link.close("again");
          inbound.link.send(SAMPLE);
          assertThat(inbound.closeReasons).isEmpty();
        });

    assertThat(takeNext(inbound.closeReasons)).isEqualTo("draining");
    takeNext(outbound.closeReasons);
    assertThat(outbound.frames).containsExactly(SAMPLE);
    assertThat(outbound.link.wasEstablished()).isTrue();
    assertThat(inbound.closeReasons).isEmpty();
  }

  @Test
  void sendsNothingToAnotherInstanceOrCluster() throws IOException {
    var foreign = new Endpoint("staging", "stock-0");

    assertNeverEstablished(
        holder.connect(grantor, "stock-1", List.of(SAMPLE)), "'stock-0', expected 'stock-1'");
    assertNeverEstablished(
        holder.connect(foreign, null, List.of(SAMPLE)), "'staging', expected 'shop'");
    assertThat(foreign.acceptedLinks).isEmpty();
    assertThat(holder.transport.getStatistics().getWriteCount()).isZero();
  }

  @Test
  void keepsOpenLinksButRefusesNewOnesAfterItStopsListening() {
    RecordedLink outbound = holder.connect(grantor, null, List.of());
    RecordedLink inbound = takeNext(grantor.acceptedLinks);
    grantor.loop.runUnlessStopped(grantor.transport::stopListening);
    // The socket closes when its loop next polls.
    var polled = new LinkedBlockingQueue<Boolean>();
    grantor.loop.schedule(() -> polled.add(true), 1_000_000);
    takeNext(polled);

    assertNeverEstablished(holder.connect(grantor, null, List.of(SAMPLE)), "");
    holder.loop.runUnlessStopped(() -> outbound.link.send(SAMPLE));
    assertThat(takeNext(inbound.frames)).isEqualTo(SAMPLE);
  }

  @Test
  void reportsTheEndOfThePeersProcess() {
    RecordedLink outbound = holder.connect(grantor, null, List.of(SAMPLE));
    takeNext(takeNext(grantor.acceptedLinks).frames);

    grantor.loop.close();

    takeNext(outbound.closeReasons);
    assertThat(outbound.link.isOpen()).isFalse();
    assertThat(holder.transport.getStatistics().getOpenLinkCount()).isZero();
  }

  @Test
  void runsHooksThenBeforeFlushTasksThenFlushesDespiteAFailure() {
    IoLoop loop = holder.loop;
    List<String> events = new ArrayList<>();
    var eventsAtFlush = new LinkedBlockingQueue<List<String>>();
    loop.execute(
        () -> {
          loop.requestFlush(() -> eventsAtFlush.add(List.copyOf(events)));
          loop.executeBeforeFlush(
              () -> {
                loop.executeBeforeFlush(() -> events.add("nested task"));
                throw new IllegalStateException("expected by the test");
              });
          loop.addIterationHook(() -> events.add("hook"));
        });

    assertThat(takeNext(eventsAtFlush)).containsExactly("hook", "nested task");
    assertThatIllegalStateException().isThrownBy(() -> loop.executeBeforeFlush(() -> {}));
  }

  @Test
  void runsTimersInOrderOfTimeUnlessCancelled() {
    var events = new LinkedBlockingQueue<String>();
    holder.loop.runUnlessStopped(
        () -> {
          holder.loop.schedule(() -> events.add("early"), 1_000_000);
          holder.loop.schedule(() -> events.add("cancelled"), 2_000_000).cancel();
          holder.loop.scheduleWithFixedDelay(() -> events.add("periodic"), 3_000_000);
        });

    assertThat(List.of(takeNext(events), takeNext(events), takeNext(events)))
        .containsExactly("early", "periodic", "periodic");
  }

  private void assertNeverEstablished(RecordedLink outbound, String expectedReason) {
    assertThat(takeNext(outbound.closeReasons)).contains(expectedReason);
    assertThat(outbound.link.wasEstablished()).isFalse();
  }

  private <T> T takeNext(Queue<T> queue) {
    if (isSimulated) {
      simulation.runUntil(() -> !queue.isEmpty(), TIMEOUT);
    } else if (queue.isEmpty()) {
      Awaitility.await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(2))
          .until(() -> !queue.isEmpty());
    }
    return queue.remove();
  }

  private static final class RecordedLink implements LinkListener {
    final Queue<Frame> frames = new LinkedBlockingQueue<>();
    final Queue<String> closeReasons = new LinkedBlockingQueue<>();
    Link link;

    @Override
    public void onFrame(Frame frame) {
      frames.add(frame);
    }

    @Override
    public void onClosed(String reason) {
      closeReasons.add(reason);
    }
  }

  private final class Endpoint {
    final IoLoop loop;
    final Transport transport;
    final InetSocketAddress address;
    final Queue<RecordedLink> acceptedLinks = new LinkedBlockingQueue<>();

    Endpoint(String clusterName, String id) throws IOException {
      InMemoryProcess process = simulation.createProcess(id);
      TransportFactory factory = isSimulated ? process : ChannelFactory.LOOPBACK;
      loop = isSimulated ? process.getLoop() : new EpollLoop(id);
      transport =
          factory.createTransport(
              loop, clusterName, id, new LinkSettings(TIMEOUT.toNanos(), 16 << 20, 16));
      endpoints.add(this);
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

    RecordedLink connect(Endpoint peer, String expectedPeerId, List<Frame> frames) {
      var recorded = new RecordedLink();
      loop.runUnlessStopped(
          () -> {
            recorded.link = transport.connect(peer.address, expectedPeerId, recorded);
            frames.forEach(recorded.link::send);
          });
      return recorded;
    }
  }
}
