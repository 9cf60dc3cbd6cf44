package dev.pulsecache.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.bench.cluster.WorkloadDeployment;
import dev.pulsecache.bench.process.BenchmarkMode;
import dev.pulsecache.bench.service.WorkloadCodec;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.launcher.ProcessOptions;
import dev.pulsecache.launcher.PulseProcess;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the 45 services of the main workload and a store shard in this JVM, on real sockets. */
class VectorsTest {
  private final List<PulseProcess> processes = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void stopProcesses() {
    processes.reversed().forEach(PulseProcess::close);
  }

  @ParameterizedTest
  @CsvSource({"STRICT, DEFAULT", "STRICT, PADDING", "OFF, DEFAULT"})
  void answersTheVectorsOverHttp(BenchmarkMode mode, WorkloadCodec codec) throws Exception {
    var file =
        WorkloadFile.read(
            List.of(Path.of("../workloads/pullwick-peak.yaml")), Overrides.ofScale(0.00002));
    Address gateway = startCluster(file, mode, codec);

    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (String line : Files.readAllLines(Path.of("../workloads/pullwick-vectors.jsonl"))) {
        JsonNode vector = JsonMapper.shared().readTree(line);
        EndpointSpec endpoint = file.workload().getEndpoint(vector.get("call").asString());
        String query =
            IntStream.range(0, endpoint.argumentNames().size())
                .mapToObj(
                    index ->
                        endpoint.argumentNames().get(index) + "=" + vector.get("args").get(index))
                .collect(Collectors.joining("&"));
        URI uri =
            URI.create(
                "http://%s/%s/%s?%s"
                    .formatted(gateway, endpoint.service(), endpoint.method(), query));
        var request =
            HttpRequest.newBuilder(uri)
                .method(endpoint.isWrite() ? "POST" : "GET", HttpRequest.BodyPublishers.noBody());

        String body = client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();

        assertThat(JsonMapper.shared().readTree(body).get("result"))
            .as("%s: %.200s", line, body)
            .isEqualTo(vector.get("expected"));
        assertThat(body).hasSizeGreaterThanOrEqualTo(endpoint.responseBytes());
      }
    }
  }

  private Address startCluster(WorkloadFile file, BenchmarkMode mode, WorkloadCodec codec)
      throws IOException {
    Address gateway = PortAllocator.allocateAddress();
    List<ProcessConfig> members = new ArrayList<>();
    for (String id : List.of("store-0-0", "store-0-1", "store-0-2")) {
      members.add(
          new ReplicaConfig(
              id,
              0,
              PortAllocator.allocateAddress(),
              PortAllocator.allocateAddress(),
              PortAllocator.allocateAddress(),
              directory.resolve(id)));
    }
    for (Workload.Service service : file.workload().services()) {
      members.add(
          new InstanceConfig(
              service.name() + "-0",
              service.name(),
              PortAllocator.allocateAddress(),
              PortAllocator.allocateAddress(),
              service.isEntry() ? gateway : null));
    }
    ClusterConfig config =
        new WorkloadDeployment(
                file, mode, codec, 1, ClusterFile.of(Map.of()), Duration.ZERO, List.of())
            .createClusterFile(directory)
            .withField("request_timeout", "60s")
            .withProcesses(members)
            .getConfig();
    for (ProcessConfig member : members) {
      processes.add(PulseProcess.start(config, member, ProcessOptions.DEFAULT));
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> processes.stream().allMatch(PulseProcess::isReady));
    return gateway;
  }
}
