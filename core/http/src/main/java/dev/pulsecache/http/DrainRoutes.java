package dev.pulsecache.http;

import dev.pulsecache.config.Address;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.Cordon;
import dev.pulsecache.runtime.Cordon.Stage;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Both ends of the admin routes of {@code pulse zone}. */
public final class DrainRoutes {
  private static final String PATH = "/drain";

  /** The stage of one process, and the requests that it has answered since its start. */
  public record Report(Stage stage, long requestCount) {}

  private record Change(@Nullable Stage stage) {}

  private DrainRoutes() {}

  /** {@code stageSetter} starts the change to a stage, and need not wait for it. */
  public static void addRoutes(
      AdminServer server, Supplier<Report> reporter, Consumer<Stage> stageSetter) {
    server.addQuery(PATH, _ -> reporter.get());
    server.addAction(
        PATH,
        request -> {
          Stage stage = request.decodeBody(Change.class).stage();
          if (stage == null) {
            throw new ProblemException(400, "Field 'stage' is required");
          }
          stageSetter.accept(stage);
          return reporter.get();
        });
  }

  static void addRoutes(AdminServer server, ServiceNode node) {
    addRoutes(
        server,
        () -> new Report(node.getCordon().getStage(), countRequests(node)),
        stage -> setStage(node.getCordon(), stage));
  }

  private static void setStage(Cordon cordon, Stage stage) {
    try {
      switch (stage) {
        case SERVING -> cordon.resumeServing();
        case UNREADY -> cordon.markUnready();
        case MIGRATING, EMPTY -> cordon.evictCallers();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the requests that {@code node} has answered since its start. */
  public static long countRequests(ServiceNode node) {
    long requestCount = node.getPlainRequests().getStartedCount();
    for (HostedEndpoint endpoint : node.getEndpoints()) {
      requestCount += endpoint.getCounters().getHitCount();
      for (Status status : Status.values()) {
        requestCount += endpoint.getCounters().getMissCount(status);
      }
    }
    return requestCount;
  }

  public static CompletableFuture<Report> fetchReport(AdminClient client, Address address) {
    return client.getJson(address, PATH, Report.class);
  }

  /** A process without an answer, such as one of a release without the route, is not drained. */
  public static CompletableFuture<Boolean> isDrained(AdminClient client, Address address) {
    return fetchReport(client, address)
        .handle((report, _) -> report != null && report.stage() != Stage.SERVING);
  }

  public static CompletableFuture<Report> requestStage(
      AdminClient client, Address address, Stage stage) {
    return client.postJson(address, PATH, new Change(stage), Report.class);
  }
}
