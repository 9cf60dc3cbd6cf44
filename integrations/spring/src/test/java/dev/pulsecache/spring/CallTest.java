package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.authenticateAs;
import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.getCacheStatus;
import static dev.pulsecache.spring.Requests.getUrl;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import io.github.resilience4j.circuitbreaker.CircuitBreakerRegistry;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.http.ResponseEntity;
import org.springframework.security.provisioning.UserDetailsManager;

@ExtendWith(TestServices.Extension.class)
class CallTest {
  @BeforeEach
  void resetPrice() {
    DatabaseTest.setPrice(100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rest-client",
        "http-interface",
        "feign",
        "web-client",
        "web-client-chain",
        "service-token"
      })
  void tracksCallToClusterService(String kind) {
    assertThat(waitForHit(front, "/cluster/" + kind)).isEqualTo("100");
    front.getBean(CallController.class).putPrice(kind, "101");
    assertThat(getBody(front, "/cluster/" + kind)).isEqualTo("101");
  }

  /** The reason depends on which thread the client uses for its I/O. */
  @ParameterizedTest
  @CsvSource({
    "socket, external_call",
    "url-connection, external_call",
    "feign, external_call",
    "jdk-client, external_call|other_thread",
    "rest-client, external_call|other_thread",
    "inline-client, external_call|other_thread",
    "web-client, external_call|other_thread",
    "common-pool, external_call|other_thread",
    "boot-executor, external_call|other_thread",
    "spring-cache, other_cache",
    "synchronized-cache, other_cache",
    "shared-future, other_thread",
    "queue, shared_state",
    "open-breaker, error",
    "open-breaker-in-task, error"
  })
  void doesNotCacheUntrackedCall(String kind, String reasonPattern) {
    for (int index = 0; index < 20; index++) {
      ResponseEntity<String> response =
          sendGet(front, "/external/" + kind + "?url=" + getUrl(back) + "/price");
      assertThat(response.getBody()).isEqualTo("100");
      assertThat(getCacheStatus(response)).matches(".*detail=(" + reasonPattern + ")");
    }
  }

  @Test
  void cachesCallThroughCircuitBreakerButNotItsFallback() {
    assertThat(waitForHit(front, "/breaker/price")).isEqualTo("100");
    CircuitBreaker breaker = front.getBean(CircuitBreakerRegistry.class).circuitBreaker("price");
    breaker.transitionToForcedOpenState();
    DatabaseTest.setPrice(101);
    assertThat(readUncached("error", front, "/breaker/price")).isEqualTo("fallback");
    breaker.transitionToClosedState();
    assertThat(waitForHit(front, "/breaker/price")).isEqualTo("101");

    ResponseEntity<String> timedOut = sendGet(front, "/breaker/slow");
    assertThat(timedOut.getBody()).isEqualTo("fallback");
    assertThat(getCacheStatus(timedOut)).endsWith("detail=error");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "breaker-permission",
        "breaker-state",
        "rate-limiter",
        "semaphore",
        "lock",
        "queue",
        "latch",
        "is-done",
        "get-now",
        "cancellation",
        "reactor-timeout"
      })
  void doesNotCacheFallbackWithoutException(String kind) {
    assertThat(readUncached("error", front, "/silent-fallback/" + kind)).isEqualTo("fallback");
  }

  @Test
  void doesNotCacheFallbackOfDisconnectedClient() throws IOException {
    front.getBean(FallbackController.class).disconnectRedis();
    assertThat(readUncached("error", front, "/redis")).isEqualTo("fallback");
    assertThat(readUncached("error", front, "/silent-fallback/redis")).isEqualTo("fallback");
  }

  @Test
  void cachesAtCallerOnlyIfCalleeAllowsIt() {
    assertThat(readUncached("untracked_input", front, "/call?url=http://back/unannotated"))
        .startsWith("run");
    assertThat(readUncached("untracked_input", front, "/call?url=http://back/price/plain"))
        .isEqualTo("100");
  }

  @Test
  void continuesTraceThatStartsInCacheableMethod() {
    String[] traceIds = getBody(front, "/traced-call").split(" ", -1);
    assertThat(traceIds[1]).startsWith("00-" + traceIds[0] + "-");
  }

  @Test
  void tracksHeadRequest() {
    assertThat(waitForHit(front, "/cluster/head")).isEqualTo("length 3");
    DatabaseTest.setPrice(1000);
    assertThat(getBody(front, "/cluster/head")).isEqualTo("length 4");
  }

  @Test
  void completesCallThatStartsAfterRequestTimeout() {
    assertThat(getBody(front, "/cluster/slow")).isEqualTo("100");
  }

  @Test
  void completesCallThatEndsAfterRequestTimeoutOfRun() {
    assertThat(getBody(front, "/cluster/spanning")).isEqualTo("delayed");
  }

  @Test
  void expiresResultWithServiceToken() {
    long nowS = Instant.now().getEpochSecond();
    assertThat(waitForHit(front, "/token-call?expiry=" + (nowS + 3600))).isNotEmpty();
    String target = "/token-call?expiry=" + (nowS - 1);
    assertThat(getBody(front, target)).isNotEqualTo(getBody(front, target));
  }

  @Test
  void runsSecurityFiltersOnHitsAndOnCallsWithUserCredentials() {
    String[] credentials = authenticateAs("eve");
    String target = "/call?url=http://back/secured/user";
    assertThat(waitForHit(back, "/secured/user", credentials)).isEqualTo("eve none");
    assertThat(readUncached("untracked_input", front, target, credentials)).isEqualTo("eve none");
    assertThat(sendGet(front, target).getStatusCode().value()).isEqualTo(401);
    back.getBean(UserDetailsManager.class).deleteUser("eve");
    assertThat(sendGet(back, "/secured/user", credentials).getStatusCode().value()).isEqualTo(401);
    assertThat(sendGet(front, target, credentials).getStatusCode().value()).isEqualTo(401);
  }
}
