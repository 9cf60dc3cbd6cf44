package dev.pulsecache.http;

import dev.pulsecache.config.Address;
import dev.pulsecache.protocol.ClusterVersion;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Both ends of the admin routes that report and raise a process's {@link ClusterVersion}. */
public final class VersionRoutes {
  private static final String PATH = "/version";

  /**
   * The versions of one process. They are numbers, because it may run a later release.
   *
   * @param commit null for a release that does not report it
   * @param supportedVersion the latest cluster version that the process supports
   */
  public record Report(@Nullable String commit, int clusterVersion, int supportedVersion) {}

  private record Change(int clusterVersion) {}

  private VersionRoutes() {}

  public static void addRoutes(
      AdminServer server,
      Supplier<ClusterVersion> getter,
      Function<ClusterVersion, CompletableFuture<?>> raiser) {
    String commit = BuildInfo.readCommit();
    Supplier<Report> reporter =
        () -> new Report(commit, getter.get().getNumber(), ClusterVersion.LATEST.getNumber());
    server.addQuery(PATH, _ -> reporter.get());
    server.addAction(
        PATH,
        request -> {
          raiser
              .apply(ClusterVersion.fromNumber(request.decodeBody(Change.class).clusterVersion()))
              .join();
          return reporter.get();
        });
  }

  public static CompletableFuture<Report> fetchReport(AdminClient client, Address address) {
    int firstVersion = ClusterVersion.V1.getNumber(); // Its release lacks the route.
    return client
        .getJson(address, PATH, Report.class)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof AdminClient.StatusException refusal
                        && refusal.isNotFound()
                    ? CompletableFuture.completedFuture(
                        new Report(null, firstVersion, firstVersion))
                    : CompletableFuture.failedFuture(failure));
  }

  /** The future completes when the process has {@code version}; a replica has then synced it. */
  public static CompletableFuture<Report> raiseVersion(
      AdminClient client, Address address, ClusterVersion version) {
    return client.postJson(address, PATH, new Change(version.getNumber()), Report.class);
  }
}
