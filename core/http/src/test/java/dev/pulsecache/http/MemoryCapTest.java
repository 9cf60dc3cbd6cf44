package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.fetchResponse;
import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.Address;
import dev.pulsecache.http.server.RawHttpClient;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Offers a process with 64 MiB of heap and of direct memory several times that amount. */
@Timeout(180)
class MemoryCapTest {
  @TempDir private Path directory;
  private final List<RawHttpClient> clients = new ArrayList<>();
  private Process process;
  private InetSocketAddress address;

  @BeforeEach
  void startProcess() throws IOException {
    process = startCappedJvm(GatewayProcess.class, directory);
    address =
        Address.ofLoopback(Integer.parseInt(process.inputReader().readLine())).toSocketAddress();
  }

  static Process startCappedJvm(Class<?> mainClass, Path directory) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-Xmx64m", "-XX:+UseSerialGC", "-XX:+ExitOnOutOfMemoryError"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    return new ProcessBuilder(command).redirectError(directory.resolve("log").toFile()).start();
  }

  @AfterEach
  void stopProcess() throws Exception {
    for (RawHttpClient client : clients) {
      client.close();
    }
    process.destroyForcibly().waitFor();
  }

  @Test
  void survivesIncompleteRequests() throws Exception {
    openConnections(
        60, formatRequest("POST /shop/add", "Content-Length: 4000001") + " ".repeat(4_000_000));
    openConnections(
        300, "GET /" + "a".repeat(16_000) + " HTTP/1.1\r\nCookie: " + "a".repeat(16_000));
    assertStillServing();
  }

  @Test
  void survivesClientsThatDoNotRead() throws Exception {
    String request = formatRequest("GET /shop/zeros?value=500000");
    assertThat(fetchResponse(address, request).body()).hasSize(500_000);
    openConnections(40, request.repeat(500));
    for (RawHttpClient client : clients) {
      assertThat(client.readResponse().body()).hasSize(500_000);
    }
    assertStillServing();
  }

  @Test
  void survivesUnreadResponsesThatAllDiffer() throws Exception {
    for (int index = 0; index < 40; index++) {
      openConnections(1, formatZerosRequests(400_000 + 40 * index, 40));
    }
    for (RawHttpClient client : clients) {
      assertThat(client.readResponse().getStatusCode()).isIn(200, 503);
    }

    assertStillServing();
  }

  @ParameterizedTest
  @CsvSource({"100, 200", "1000, 8"})
  void survivesABurstOfUnreadSmallResponses(int clientCount, int requestCount) throws Exception {
    for (int index = 0; index < clientCount; index++) {
      openConnections(1, formatZerosRequests(20_000 + index * requestCount % 12_000, requestCount));
    }
    for (RawHttpClient client : clients) {
      assertThat(client.readResponse().getStatusCode()).isIn(200, 503);
    }
    // Admission may shed the probe while the burst's pipelined requests still run.
    assertServed(
        Awaitility.await()
            .atMost(Duration.ofMinutes(1))
            .until(this::fetchProbeBody, body -> !body.contains("the instance is overloaded")));
  }

  /** The clients arrive one by one, because admission would refuse most of a single burst. */
  @Test
  void survivesUnreadSmallResponses() throws Exception {
    for (int index = 0; index < 60; index++) {
      openConnections(1, formatZerosRequests(26_000 + index * 400 % 6000, 400));
      for (int responseIndex = 0; responseIndex < 100; responseIndex++) {
        assertThat(clients.getLast().readResponse().getStatusCode()).isIn(200, 503);
      }
    }
    assertStillServing();
  }

  @Test
  void refusesBulkCallAboveTheLimitAndNamesIt() throws Exception {
    assertThat(fetchResponse(address, formatRequest("GET /shop/gather?value=10")).body())
        .isEqualTo("10");

    assertThat(fetchResponse(address, formatRequest("GET /shop/gather?value=500")).body())
        .containsPattern("limit of \\d+ bytes");
    assertStillServing();
  }

  @Test
  void reportsHandlersThatNeverReturnAndServesOtherEndpoints() throws Exception {
    Awaitility.await()
        .atMost(Duration.ofMinutes(5))
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> {
              openConnections(1, formatRequest("GET /shop/call_hang?value=" + 64 * clients.size()));
              return Files.readString(directory.resolve("log"))
                  .contains("shop.hang is at its limit");
            });

    assertStillServing();
  }

  private static String formatZerosRequests(int firstLength, int requestCount) {
    return IntStream.range(firstLength, firstLength + requestCount)
        .mapToObj(length -> formatRequest("GET /shop/zeros?value=" + length))
        .collect(Collectors.joining());
  }

  private void openConnections(int count, String text) throws IOException {
    for (int i = 0; i < count; i++) {
      clients.add(new RawHttpClient(address));
      clients.getLast().sendText(text);
    }
  }

  private String fetchProbeBody() throws IOException {
    return fetchResponse(address, formatRequest("GET /shop/zeros?value=3")).body();
  }

  private void assertStillServing() throws IOException {
    assertServed(fetchProbeBody());
  }

  private void assertServed(String probeBody) {
    assertThat(probeBody).hasSize(3);
    assertThat(directory.resolve("log")).content().doesNotContain("MemoryError");
  }
}
