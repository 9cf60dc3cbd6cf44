package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.fetchResponse;
import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.config.Address;
import dev.pulsecache.http.server.RawHttpClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of the memory limits, in a process with 64 MiB of heap. */
@Timeout(180)
class MemoryKnownIssuesTest {
  @TempDir private Path directory;
  private final List<RawHttpClient> clients = new ArrayList<>();
  private Process process;
  private InetSocketAddress address;
  private InetSocketAddress adminAddress;

  public static void main(String[] arguments) throws IOException {
    try (var shop =
        new GatewayProcess("request_timeout: 300ms", MemoryKnownIssuesTest::registerEndpoints)) {
      shop.node.bindTo(shop.meters);
      System.out.println(shop.gateway.getAddress().getPort());
      System.out.println(shop.admin.getAddress().getPort());
      System.in.readAllBytes();
    }
  }

  private static void registerEndpoints(Registry registry) {
    var zeros = ReadEndpoint.of("shop.zeros", Codec.json(Integer.class), Codec.bytes());
    var codes = ReadEndpoint.of("shop.codes", Integer.class, String[].class);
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
    process = MemoryCapTest.startCappedJvm(MemoryKnownIssuesTest.class, directory);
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
  @ExpectedToFail(
      value = "The requests of running handlers are not charged",
      withExceptions = AssertionError.class)
  void survivesBlockedHandlersWithLargeRequests() throws Exception {
    assertSurvival(
        () -> {
          for (int index = 0; index < 200; index++) {
            fetchResponse(address, formatUpload(3_000_000, 3_000_000));
          }
          return null;
        });
  }

  @Test
  @ExpectedToFail(
      value = "Decoded responses are charged at their encoded length",
      withExceptions = AssertionError.class)
  void survivesBlockedHandlersWithDecodedResponses() throws Exception {
    assertSurvival(
        () -> {
          sendUntilBudgetIsFull("hold_codes");
          return null;
        });
  }

  @Test
  @ExpectedToFail(
      value = "Incomplete request heads are not charged",
      withExceptions = AssertionError.class)
  void survivesIncompleteHeadsBelowConnectionLimit() throws Exception {
    String head =
        "GET /" + "a".repeat(16_000) + " HTTP/1.1\r\nCookie: " + "a".repeat(16_000) + "\r\n";
    assertSurvival(
        () -> {
          for (int index = 0; index < 3000; index++) {
            openConnection(head);
          }
          return null;
        });
  }

  @Test
  @ExpectedToFail(
      value = "One endpoint can take the whole response budget",
      withExceptions = AssertionError.class)
  void servesOtherEndpointWhileBlockedHandlersHoldResponses() throws Exception {
    sendUntilBudgetIsFull("hold_zeros");

    assertThat(fetchResponse(address, formatRequest("GET /shop/count_zeros")).getStatusCode())
        .isEqualTo(200);
  }

  @Test
  @ExpectedToFail(
      value = "No metric counts a refusal by the request body budget",
      withExceptions = AssertionError.class)
  void countsRefusedUploads() throws Exception {
    do {
      openConnection(formatUpload(2_000_001, 2_000_000));
    } while (fetchResponse(address, formatUpload(3_000_000, 3_000_000)).getStatusCode() != 503);

    assertThat(fetchResponse(adminAddress, formatRequest("GET /metrics")).body())
        .containsPattern("status=\"overloaded\".* [1-9]");
  }

  private void assertSurvival(Callable<?> load) throws Exception {
    try {
      load.call();
    } catch (IOException e) {
      if (!process.waitFor(30, TimeUnit.SECONDS)) {
        throw e;
      }
    }
    assertThat(process.waitFor(30, TimeUnit.SECONDS)).as("the process has exited").isFalse();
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
