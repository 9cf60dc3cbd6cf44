package dev.pulsecache.cli;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.dashboard.DashboardServer;
import dev.pulsecache.http.AdminClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "dashboard",
    description =
        "Serves a live page of the call graph, invalidations, leases, hot keys and memory.")
final class DashboardCommand extends AdminCommand {
  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The port on 127.0.0.1, or 0 for a free one. Default: ${DEFAULT-VALUE}")
  private int port = 7380;

  @Override
  int execute(ClusterConfig config, AdminClient client) throws IOException, InterruptedException {
    if (port < 0 || port > 65_535) {
      throw new InvalidInputException("--port: expected 0 to 65535 (found " + port + ")");
    }
    try (var server =
        new DashboardServer(
            config.name(),
            () -> {
              ClusterConfig current = readConfig();
              client.updateConfig(current);
              return resolveProcesses(current);
            },
            client,
            port)) {
      server.serveUntilInterrupted(System.out);
    }
    return ExitCode.OK;
  }
}
