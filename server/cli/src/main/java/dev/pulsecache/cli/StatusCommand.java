package dev.pulsecache.cli;

import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.SecurityConfig;
import dev.pulsecache.http.VersionRoutes;
import dev.pulsecache.launcher.local.LocalCluster;
import dev.pulsecache.launcher.local.ProcessStatus;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "status", description = "Lists the processes and their health.")
final class StatusCommand extends ClusterCommand {
  @Option(names = "--json", description = "Prints JSON instead of a table.")
  private boolean json;

  @Override
  void execute(LocalCluster cluster) throws IOException, InterruptedException {
    SecurityConfig security = cluster.getConfig().security();
    Map<String, CompletableFuture<VersionRoutes.Report>> versionsById = new HashMap<>();
    for (ProcessConfig process : cluster.getConfig().getProcesses()) {
      versionsById.put(
          process.id(),
          VersionRoutes.fetchReport(cluster.getAdminClient(), process.adminAddress()));
    }
    List<ObjectNode> rows =
        cluster.getStatus().stream().map(status -> describeProcess(status, security)).toList();
    for (ObjectNode row : rows) {
      row.putNull("commit").putNull("cluster_version");
      var response = versionsById.get(row.path("id").asString());
      VersionRoutes.Report report =
          response == null ? null : response.exceptionally(_ -> null).join();
      if (report != null) {
        row.put("commit", report.commit()).put("cluster_version", report.clusterVersion());
      }
    }
    if (json) {
      ObjectNode document = JsonNodeFactory.instance.objectNode();
      document.putArray("instances").addAll(rows);
      System.out.println(document.toPrettyString());
    } else {
      printTable(rows);
    }
  }

  private static ObjectNode describeProcess(ProcessStatus status, SecurityConfig security) {
    ObjectNode row = JsonNodeFactory.instance.objectNode().put("id", status.process().id());
    if (status.process().zone() != null) {
      row.put("zone", status.process().zone());
    }
    switch (status.process()) {
      case InstanceConfig instance -> {
        row.put("kind", "service").put("service", instance.service());
        if (instance.httpAddress() != null) {
          row.put("http_url", security.getGatewayScheme() + "://" + instance.httpAddress());
        }
      }
      case ReplicaConfig replica ->
          row.put("kind", "store")
              .put("shard", replica.shardIndex())
              .put("leader", status.leader())
              .put("data_directory", replica.dataDirectory().toString());
    }
    if (status.removed()) {
      row.put("removed", true);
    }
    row.putNull("pid");
    status.pid().ifPresent(pid -> row.put("pid", pid));
    return row.put("ready", status.ready())
        .put("admin_url", security.getAdminScheme() + "://" + status.process().adminAddress());
  }

  private static int measureWidth(List<ObjectNode> rows, String field) {
    return rows.stream().mapToInt(row -> row.path(field).asString("").length()).max().orElse(0);
  }

  private static void printTable(List<ObjectNode> rows) {
    int idWidth = Math.max(2, measureWidth(rows, "id"));
    int zoneWidth = measureWidth(rows, "zone");
    // A cluster without zones has no such column.
    String zoneFormat = zoneWidth == 0 ? "%.0s" : "  %-" + Math.max(4, zoneWidth) + "s";
    String format = "%-" + idWidth + "s" + zoneFormat + "  %7s  %-13s  %-14s  %-7s  %-22s  %s";
    System.out.println(
        format.formatted("ID", "ZONE", "PID", "STATE", "COMMIT", "VERSION", "ADMIN", "HTTP"));
    for (ObjectNode row : rows) {
      String state = row.hasNonNull("pid") ? "not ready" : "stopped";
      if (row.path("ready").asBoolean()) {
        state = row.path("leader").asBoolean(false) ? "ready, leader" : "ready";
      }
      if (row.has("removed")) {
        state = "removed";
      }
      String line =
          format.formatted(
              row.path("id").asString(),
              row.path("zone").asString(""),
              row.hasNonNull("pid") ? row.path("pid") : "-",
              state,
              row.hasNonNull("commit") ? row.path("commit").asString() : "-",
              row.hasNonNull("cluster_version") ? row.path("cluster_version") : "-",
              row.path("admin_url").asString(),
              row.path("http_url").asString(""));
      System.out.println(line.stripTrailing());
    }
  }
}
