package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.FRONT_WRITE;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.transport.ForwardingLink;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.Transport;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CriticalityInheritanceTest {
  private static final WriteEndpoint<Integer, Integer> PAY =
      WriteEndpoint.of("front.pay", Integer.class, Integer.class)
          .withCriticality(Criticality.CRITICAL);

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final List<Integer> leafRanks = new CopyOnWriteArrayList<>();

  @Test
  void nestedReadsHaveTheCriticalityOfTheClientsRequest() {
    cluster.decorateTransports(this::recordLeafRequests);
    cluster.addRead(FRONT, (context, key) -> context.call(MIDDLE, key));
    cluster.addWrite(FRONT_WRITE, (context, key) -> context.call(MIDDLE, key));
    cluster.addWrite(PAY, (context, key) -> context.call(MIDDLE, key));
    cluster.addRead(MIDDLE, (context, key) -> context.call(LEAF, key));
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.start("front-0", "middle-0", "leaf-0");

    cluster.call(FRONT, 1); // Also establishes the links.
    cluster.call(FRONT_WRITE, 2);
    cluster.call(PAY, 3);

    assertThat(leafRanks).containsExactly(0, 1, 2);
  }

  private Transport recordLeafRequests(Transport transport) {
    return (Transport)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, arguments) -> {
              Object result = method.invoke(transport, arguments);
              return result instanceof Link link ? new RecordingLink(link) : result;
            });
  }

  private final class RecordingLink extends ForwardingLink {
    RecordingLink(Link link) {
      super(link);
    }

    @Override
    public void send(Frame frame) {
      if (frame instanceof Frame.Request request
          && request.key().getEndpoint().equals(LEAF.getName())) {
        leafRanks.add(request.criticalityRank());
      }
      super.send(frame);
    }
  }
}
