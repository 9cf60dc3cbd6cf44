package dev.pulsecache.cli;

import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.http.CacheRoutes.ExplainRequest;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.runtime.diagnostics.AwaitedHolder;
import dev.pulsecache.runtime.diagnostics.CallExplanation;
import dev.pulsecache.store.client.Shard;
import java.io.IOException;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "explain",
    description =
        "Shows the dependency tree of a cached read or why it is not cached. Without a call, shows"
            + " which holders writes are waiting for.")
final class ExplainCommand extends AdminCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "CALL",
      description =
          "A read as an HTTP target, such as '/gateway/get_cart?user=15'. It is executed if it is"
              + " not cached.")
  private @Nullable String call;

  @Option(
      names = "--instance",
      paramLabel = "ID",
      description = "The instance to ask. Default: the first of the call's service.")
  private @Nullable String instanceId;

  private final Map<String, ProcessConfig> processesById = new LinkedHashMap<>();
  private final Set<CallExplanation.Dependency> expandedCalls = new HashSet<>();

  @Override
  int execute(ClusterConfig config, AdminClient client) throws IOException {
    resolveProcesses(config).forEach(process -> processesById.put(process.id(), process));
    if (call == null) {
      printAwaitedHolders(client);
      return ExitCode.OK;
    }
    String[] parts = call.replaceFirst("^(https?://[^/]*)?/", "").split("\\?", 2);
    String endpoint = parts[0].replace('/', '.');
    ProcessConfig instance =
        instanceId != null
            ? config.getProcess(instanceId)
            : resolveInstances(config, CacheModes.getService(endpoint)).getFirst();
    var request = new ExplainRequest(endpoint, null, parts.length == 2 ? parts[1] : "");
    try {
      printCall(client, instance, request, "", true);
    } catch (CompletionException e) {
      if (e.getCause() instanceof AdminClient.StatusException refusal && refusal.isClientError()) {
        throw new InvalidInputException(call + ": " + refusal.getMessage());
      }
      throw new IOException(instance.id() + " did not answer: " + e.getCause(), e);
    }
    return ExitCode.OK;
  }

  private void printCall(
      AdminClient client,
      ProcessConfig instance,
      ExplainRequest request,
      String indent,
      boolean expand) {
    CallExplanation explanation =
        client
            .postJson(
                instance.adminAddress(), CacheRoutes.EXPLAIN_PATH, request, CallExplanation.class)
            .join();
    printLine(
        indent, explanation.call(), instance.id(), expand ? explanation.state() : "see above");
    if (expand) {
      explanation
          .dependencies()
          .forEach(dependency -> printDependency(client, dependency, indent + "  "));
    }
  }

  private void printDependency(
      AdminClient client, CallExplanation.Dependency dependency, String indent) {
    String processId = dependency.processId();
    switch (processesById.get(processId)) {
      case ReplicaConfig _ -> {
        String key =
            Shard.formatRead(
                new CallKey(
                    dependency.endpoint(), Base64.getDecoder().decode(dependency.argument())));
        String label = dependency.label();
        printLine(
            indent,
            label.isEmpty() ? dependency.endpoint() + " " + key : label,
            processId,
            "cached");
      }
      case InstanceConfig instance -> {
        var request = new ExplainRequest(dependency.endpoint(), dependency.argument(), "");
        try {
          printCall(client, instance, request, indent, expandedCalls.add(dependency));
        } catch (CompletionException e) {
          printLine(indent, dependency.endpoint(), processId, "no answer: " + e.getCause());
        }
      }
      case null -> printLine(indent, dependency.endpoint(), processId, "not in the cluster file");
    }
  }

  private static void printLine(String indent, String subject, String processId, String state) {
    String line = "%s%s [%s]: %s".formatted(indent, subject, processId, state);
    // Requests and keys are users' text, and must not control the terminal.
    System.out.println(line.replaceAll("\\p{Cc}", "?"));
  }

  private void printAwaitedHolders(AdminClient client) throws IOException {
    Map<String, CompletableFuture<AwaitedHolder[]>> responses = new LinkedHashMap<>();
    processesById.forEach(
        (id, process) ->
            responses.put(
                id,
                client.getJson(
                    process.adminAddress(),
                    CacheRoutes.AWAITED_HOLDERS_PATH,
                    AwaitedHolder[].class)));
    Set<String> awaitedIds = new TreeSet<>();
    Set<String> waitingIds = new HashSet<>();
    responses.forEach(
        (id, response) -> {
          try {
            for (AwaitedHolder holder : response.join()) {
              waitingIds.add(id);
              awaitedIds.add(holder.processId());
              String state =
                  "waits for %s (grants: %d, link %s)"
                      .formatted(
                          holder.processId(),
                          holder.grantCount(),
                          holder.linkOpen() ? "open" : "closed");
              printLine("", String.join(", ", holder.examples()), id, state);
            }
          } catch (CompletionException e) {
            System.out.println(id + " did not answer: " + e.getCause());
          }
        });
    if (responses.values().stream().allMatch(CompletableFuture::isCompletedExceptionally)) {
      throw new IOException("no process answered");
    }
    awaitedIds.removeAll(waitingIds);
    if (waitingIds.isEmpty()) {
      System.out.println("No write is waiting for a holder.");
    } else if (!awaitedIds.isEmpty()) {
      System.out.println("Holders at the end of the chain: " + String.join(", ", awaitedIds));
    }
  }
}
