package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.Requests.waitForStatus;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.spring.method.MethodValidator;
import dev.pulsecache.spring.node.EmbeddedNode;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.validation.ConstraintViolationException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.http.ResponseEntity;

@ExtendWith(TestServices.Extension.class)
class ResultTest {
  @Test
  void passesArgumentsUnchanged() {
    String target = "/arguments?names=%s&number=%s&time=2020-01-01+00:00:00.%s";
    assertThat(waitForHit(back, target.formatted("c,b,a", "1.10", "123456")))
        .isEqualTo("[c, b, a] 1.10 2020-01-01 00:00:00.123456");
    assertThat(getBody(back, target.formatted("a,b,c", "1.10", "123456"))).startsWith("[a, b, c]");
    assertThat(getBody(back, target.formatted("c,b,a", "1.1", "123456"))).contains(" 1.1 ");
    assertThat(getBody(back, target.formatted("c,b,a", "1.10", "123457"))).endsWith(".123457");
    assertThat(waitForHit(back, "/echo?ids=1,2&time=2020-01-01T00:00:00Z"))
        .isEqualTo("[{\"ids\":[1,2],\"time\":\"2020-01-01T00:00:00Z\"}]");
    assertThat(getBody(back, "/echo?ids=1,2&time=2019-12-31T21:00:00-03:00")).contains("-03:00");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/failing/thrown",
        "/failing/deferred",
        "/failing/status",
        "/response?status=503&name=X-Test&value=1"
      })
  void countsEachServerErrorOnce(String target) {
    var endpoint = back.getBean(EmbeddedNode.class).serviceNode.findEndpoint("back.http_read");
    long initialCount = endpoint.getApplicationErrorCount();

    assertThat(sendGet(back, "/conflict").getStatusCode().is4xxClientError()).isTrue();
    assertThat(sendGet(back, target).getStatusCode().is5xxServerError()).isTrue();

    waitUntil(() -> endpoint.getApplicationErrorCount() == initialCount + 1);
  }

  @Test
  void repeatsStatusHeadersAndBodyOnHit() {
    ResponseEntity<String> response = waitForStatus("pulse; hit", back, "/decimal");
    assertThat(response.getBody()).isEqualTo("{\"price\":1.10}");
    assertThat(response.getHeaders().get("Content-Type")).containsExactly("application/json");
    assertThat(sendGet(back, "/decimal", "Accept", "image/png").getStatusCode().value())
        .isEqualTo(406);
    response = waitForStatus("pulse; hit", back, "/primitive");
    assertThat(response.getStatusCode().value()).isEqualTo(410);
    assertThat(response.getBody()).isEqualTo("7");
    assertThat(sendGet(back, "/conflict").getStatusCode().value()).isEqualTo(409);
  }

  @ParameterizedTest
  @ValueSource(strings = {"view", "stream", "mono"})
  void passesOnResultThatIsRenderedLater(String kind) {
    assertThat(readUncached("not_rendered", back, "/deferred?kind=" + kind)).isEqualTo("body");
  }

  @Test
  void answersConditionalRequests() {
    String target = "/response?status=200&name=ETag&value=%22v1%22";
    String body = waitForHit(back, target);
    assertThat(sendGet(back, target, "If-None-Match", "\"v1\"").getStatusCode().value())
        .isEqualTo(304);
    ResponseEntity<String> response = sendGet(back, target);
    assertThat(response.getBody()).isEqualTo(body);
    assertThat(response.getHeaders().getETag()).isEqualTo("\"v1\"");
  }

  @Test
  void runsResponseAdviceOnHits() {
    String first = waitForHit(back, "/enveloped/record");
    assertThat(waitForHit(back, "/enveloped/record")).contains("ada").isNotEqualTo(first);
    assertThat(readUncached("lossy_encoding", back, "/enveloped/decimal")).contains("1.10");
  }

  @ParameterizedTest
  @CsvSource({
    "200, Set-Cookie, id",
    "200, Cache-Control, no-store",
    "200, Cache-Control, private",
    "200, Expires, 0",
    "500, X-Test, 1"
  })
  void doesNotCacheProhibitedResponse(int status, String name, String value) {
    String target = "/response?status=%d&name=%s&value=%s".formatted(status, name, value);
    ResponseEntity<String> response = sendGet(back, target);
    assertThat(response.getStatusCode().value()).isEqualTo(status);
    assertThat(response.getHeaders().get(name)).containsExactly(value);
    assertThat(getBody(back, target)).isNotEqualTo(response.getBody());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/response?status=200&name=Cache-Control&value=max-age=600",
        "/response?status=200&name=CDN-Cache-Control&value=max-age=600",
        "/enveloped/record"
      })
  void prohibitsCachingInBrowsersAndCdns(String target) {
    for (var response : List.of(sendGet(back, target), waitForStatus("hit", back, target))) {
      assertThat(response.getHeaders().get("Cache-Control")).containsExactly("no-store");
      assertThat(response.getHeaders().get("CDN-Cache-Control")).isNull();
    }
  }

  @Test
  void expiresResultAtMaxAge() {
    String target = "/response?status=200&name=Cache-Control&value=max-age=2";
    String body = waitForHit(back, target);
    waitUntil(() -> !getBody(back, target).equals(body));
  }

  @Test
  void coalescesConcurrentMisses() {
    List<CompletableFuture<String>> bodies =
        IntStream.range(0, 20)
            .mapToObj(
                _ ->
                    CompletableFuture.supplyAsync(
                        () -> getBody(back, "/slow"), Thread::startVirtualThread))
            .toList();
    assertThat(bodies.stream().map(CompletableFuture::join).distinct()).hasSizeLessThan(10);
  }

  @Test
  void runsAdviceOfOtherPostProcessors() {
    assertThatThrownBy(() -> back.getBean(ResultController.class).createResponse(600, "X", "1"))
        .isInstanceOf(ConstraintViolationException.class);
  }

  interface InvalidMethods {
    String readRequest(HttpServletRequest request);

    CompletableFuture<String> returnFuture();
  }

  @Test
  void rejectsMethodsThatCannotBeCached() {
    for (Method method : InvalidMethods.class.getMethods()) {
      assertThatThrownBy(() -> MethodValidator.checkMethod(method))
          .hasMessageContaining(method.getName());
    }
  }
}
