import dev.pulsecache.config.Address;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import dev.pulsecache.transport.LinkSettings;
import dev.pulsecache.transport.Transport;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Measures the CPU time, at both ends together, of one exchange of frames on a loopback link. The
 * optional argument is an output directory of {@code pulse certificates}, which turns TLS on.
 */
final class LinkBenchmark {
  private static final long WARMUP_MS = 2000;
  private static final long DURATION_MS = 1500;

  public static void main(String[] arguments) throws Exception {
    String yaml = "services: {}\n";
    if (arguments.length > 0) {
      yaml +=
          """
          security:
            tls:
              certificate: %1$s/certificate.pem
              private_key: %1$s/private-key.pem
              trusted_certificates: %1$s/authority.pem
          """
              .formatted(Path.of(arguments[0]).toAbsolutePath());
    }
    var config = ClusterFile.parse(yaml).getConfig();
    var factory = ChannelFactory.create(config, ChannelCustomizer.NONE);
    var key = new CallKey("stock.get_level", new byte[24]);
    var request = new Frame.Request(100_000, RequestKind.READ, key, 5_000_000_000L, null);
    measureCase(factory, "200 B response", 64, request, createResponse(200));
    measureCase(factory, "200 B response", 1, request, createResponse(200));
    measureCase(factory, "1 MiB response", 1, request, createResponse(1 << 20));
    long[] grantIds = LongStream.range(0, 15_000).toArray();
    measureCase(factory, "15,000 ids", 4, new Frame.Invalidate(grantIds), new Frame.Ack(grantIds));
  }

  private static Frame createResponse(int bodyBytes) {
    return new Frame.SavedResponse(100_000, Status.OK, new byte[bodyBytes], 50_000, 3, null, new long[0], 1);
  }

  private static void measureCase(
      ChannelFactory factory, String name, int inFlightCount, Frame request, Frame response)
      throws Exception {
    try (var clientLoop = new EpollLoop("client");
        var serverLoop = new EpollLoop("server");
        var client = factory.createTransport(clientLoop, "pulse", "client", LinkSettings.DEFAULT);
        var server = factory.createTransport(serverLoop, "pulse", "server", LinkSettings.DEFAULT)) {
      var address =
          server.listen(
              Address.ofLoopback(0).toSocketAddress(),
              link -> new Responder(CompletableFuture.completedFuture(link), response));
      clientLoop.execute(
          () -> {
            var responder = new Responder(new CompletableFuture<>(), request);
            responder.link().complete(client.connect(address, null, responder));
            for (int i = 0; i < inFlightCount; i++) {
              responder.onFrame(response);
            }
          });
      Thread.sleep(WARMUP_MS);
      long startCpuNs = getCpuNs(clientLoop) + getCpuNs(serverLoop);
      long startCount = client.getStatistics().getSentFrameCount();
      Thread.sleep(DURATION_MS);
      long cpuNs = getCpuNs(clientLoop) + getCpuNs(serverLoop) - startCpuNs;
      long count = client.getStatistics().getSentFrameCount() - startCount;
      System.out.printf(
          "%-15s %2d in flight: %9.2f us CPU, %,10d exchanges/s%n",
          name, inFlightCount, cpuNs / 1e3 / count, count * 1000 / DURATION_MS);
    }
  }

  private static long getCpuNs(IoLoop loop) {
    return loop.submit(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime).join();
  }

  /** Answers every frame with {@code reply}. */
  private record Responder(CompletableFuture<Link> link, Frame reply) implements LinkListener {
    @Override
    public void onFrame(Frame frame) {
      link.join().send(reply);
    }

    @Override
    public void onClosed(String reason) {}
  }
}
