package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.fetchResponse;
import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.config.Address;
import dev.pulsecache.http.server.RawHttpClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the memory limits count, in a process with 64 MiB of heap. */
@Timeout(180)
class MemoryAccountingTest {
  record Catalog(List<String> codes) {}

  record Groups(List<Set<Integer>> groups) {}

  @TempDir private Path directory;
  private final List<RawHttpClient> clients = new ArrayList<>();
  private Process process;
  private InetSocketAddress address;
  private InetSocketAddress adminAddress;

  public static void main(String[] arguments) throws IOException {
    try (var shop =
        new GatewayProcess("request_timeout: 300ms", MemoryAccountingTest::registerEndpoints)) {
      shop.node.bindTo(shop.meters);
      System.out.println(shop.gateway.getAddress().getPort());
      System.out.println(shop.admin.getAddress().getPort());
      System.in.readAllBytes();
    }
  }

  private static void registerEndpoints(Registry registry) {
    var zeros = ReadEndpoint.of("shop.zeros", Codec.json(Integer.class), Codec.bytes());
    var codes = ReadEndpoint.of("shop.codes", Integer.class, String[].class);
    var catalog = ReadEndpoint.of("shop.catalog", Integer.class, Catalog.class);
    registry.addRead(catalog, (_, _) -> new Catalog(Collections.nCopies(20_000, "a")));
    registry.addWrite(
        WriteEndpoint.of("shop.read_catalog", Integer.class, Integer.class),
        (context, key) -> context.call(catalog, key).codes().size());
    registry.addRead(
        ReadEndpoint.of("shop.hold_catalog", Integer.class, Integer.class),
        (context, key) -> retainForever(context.call(catalog, key)));
    registry.addWrite(
        WriteEndpoint.of("shop.export", Codec.json(Void.class), Codec.bytes()),
        (_, _) -> new byte[7_000_000]);
    registry.addRead(ReadEndpoint.of("shop.one", Void.class, Integer.class), (_, _) -> 1);
    registry.addWrite(
        WriteEndpoint.of("shop.put_groups", Groups.class, Integer.class),
        (_, request) -> request.groups().size());
    registry.addRead(zeros, (_, _) -> new byte[200_000]);
    registry.addRead(codes, (_, _) -> Collections.nCopies(100_000, "a").toArray(String[]::new));
    registry.addWrite(
        WriteEndpoint.of("shop.hold_request", Codec.bytes(), Codec.json(Integer.class)),
        (_, request) -> retainForever(request));
    registry.addRead(
        ReadEndpoint.of("shop.hold_codes", Integer.class, Integer.class),
        (context, _) -> retainForever(context.call(codes, 0)));
    registry.addRead(
        ReadEndpoint.of("shop.hold_zeros", Integer.class, Integer.class),
        (context, _) -> retainForever(context.call(zeros, 0)));
    registry.addRead(
        ReadEndpoint.of("shop.count_zeros", Void.class, Integer.class),
        (context, _) -> context.call(zeros, 0).length);
  }

  private static int retainForever(Object value) throws InterruptedException {
    new CountDownLatch(1).await();
    return value.hashCode();
  }

  @BeforeEach
  void startProcess() throws IOException {
    process = MemoryCapTest.startCappedJvm(MemoryAccountingTest.class, directory);
    address = readAddress();
    adminAddress = readAddress();
  }

  @AfterEach
  void stopProcess() throws Exception {
    process.destroyForcibly().waitFor();
    for (RawHttpClient client : clients) {
      client.close();
    }
  }

  @Test
  void survivesBlockedHandlersWithLargeRequests() throws Exception {
    for (int index = 0; index < 40; index++) {
      fetchResponse(address, formatUpload(2_000_000, 2_000_000));
    }

    assertStillServing();
  }

  @Test
  void survivesBlockedHandlersWithDecodedResponses() throws Exception {
    sendUntilBudgetIsFull("hold_codes");

    assertStillServing();
  }

  @Test
  void countsSharedValuesWhileBlockedHandlersHoldThem() throws Exception {
    for (int key = 0; key < 100; key++) {
      for (int count = 0; count < 3; count++) {
        fetchResponse(address, formatRequest("POST /shop/read_catalog?value=" + key));
      }
      clients.add(new RawHttpClient(address));
      clients.getLast().sendText(formatRequest("GET /shop/hold_catalog?value=" + key));
    }

    assertStillServing();
  }

  @Test
  void survivesIncompleteHeadsBelowConnectionLimit() throws Exception {
    String head =
        "GET /" + "a".repeat(16_000) + " HTTP/1.1\r\nCookie: " + "a".repeat(16_000) + "\r\n";
    for (int index = 0; index < 3000; index++) {
      openConnection(head);
    }

    assertStillServing();
  }

  @Test
  void servesIdleConnectionsWithLargeHeadsBelowConnectionLimit() throws Exception {
    for (int index = 0; index < 3800; index++) {
      openConnection(formatRequest("GET /shop/one", "Cookie: " + "a".repeat(9000)));
      assertThat(clients.getLast().readResponse().getStatusCode()).isIn(200, 504);
    }
  }

  @Test
  void refusesBodyThatWouldNotFitOnceDecoded() throws Exception {
    assertThat(fetchResponse(address, formatGroups(1_000_000)).getStatusCode()).isEqualTo(413);
  }

  @Test
  void survivesConcurrentBodiesThatGrowWhenDecoded() throws Exception {
    for (int index = 0; index < 24; index++) {
      openConnection(formatGroups(36_000));
    }
    for (RawHttpClient client : clients) {
      assertThat(client.readResponse().getStatusCode()).isIn(200, 413, 503, 504);
    }

    assertStillServing();
  }

  @Test
  void survivesUnreadResponsesOfWrites() throws Exception {
    for (int index = 0; index < 30; index++) {
      openConnection(formatRequest("POST /shop/export"));
      clients.getLast().readByte();
    }

    assertStillServing();
  }

  @Test
  void servesOtherEndpointWhileBlockedHandlersHoldResponses() throws Exception {
    sendUntilBudgetIsFull("hold_zeros");

    waitUntilServed("count_zeros");
  }

  @Test
  void countsRefusedUploads() throws Exception {
    for (int index = 0; index < 3; index++) {
      openConnection(formatUpload(2_000_001, 2_000_000));
    }

    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () ->
                assertThat(fetchResponse(adminAddress, formatRequest("GET /metrics")).body())
                    .containsPattern("hold_request\",status=\"overloaded\".* [1-9]"));
  }

  private void assertStillServing() {
    waitUntilServed("one");
  }

  /** A new JVM can miss the short request timeout. */
  private void waitUntilServed(String endpoint) {
    await()
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> fetchResponse(address, formatRequest("GET /shop/" + endpoint)).getStatusCode(),
            statusCode -> statusCode == 200);
  }

  private void sendUntilBudgetIsFull(String endpoint) throws IOException {
    try (var client = new RawHttpClient(address)) {
      for (int key = 0;
          key < 16 || !client.readResponse().body().contains("responses to running handlers");
          key++) {
        client.sendText(formatRequest("GET /shop/" + endpoint + "?value=" + key));
      }
    }
  }

  private static String formatGroups(int groupCount) {
    String body = "{\"groups\":[" + "[1],".repeat(groupCount) + "[1]]}";
    return formatRequest("POST /shop/put_groups", "Content-Length: " + body.length()) + body;
  }

  private static String formatUpload(int declaredLength, int sentLength) {
    return formatRequest("POST /shop/hold_request", "Content-Length: " + declaredLength)
        + "a".repeat(sentLength);
  }

  private void openConnection(String text) throws IOException {
    clients.add(new RawHttpClient(address));
    clients.getLast().sendText(text);
  }

  private InetSocketAddress readAddress() throws IOException {
    return Address.ofLoopback(Integer.parseInt(process.inputReader().readLine())).toSocketAddress();
  }
}
