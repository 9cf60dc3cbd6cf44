package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.authenticateAs;
import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.isHit;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.Requests.waitForJavaHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestServices.Extension.class)
class ContextTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "/tenant/thread-local",
        "/tenant/method-reference",
        "/tenant/reflection",
        "/tenant/holder",
        "/tenant/scoped-value",
        "/tenant/mdc",
        "/tenant/mdc-map",
        "/tenant/mdc-in-task",
        "/tenant/bean",
        "/tenant/header",
        "/tenant/attribute",
        "/inherited-tenant"
      })
  void cachesResultOfEachTenant(String target) {
    assertThat(waitForHit(back, target, "Tenant", "a")).isEqualTo("tenant a");
    assertThat(getBody(back, target, "Tenant", "b")).isEqualTo("tenant b");
    assertThat(getBody(back, target)).isEqualTo("tenant null");
    assertThat(waitForHit(back, target, "Tenant", "b")).isEqualTo("tenant b");
    assertThat(getBody(back, target, "Tenant", "a")).isEqualTo("tenant a");
  }

  @Test
  void doesNotServeResultWithoutTenantToTenant() {
    assertThat(waitForHit(back, "/tenant/default")).isEqualTo("tenant null");
    assertThat(getBody(back, "/tenant/default", "Tenant", "a")).isEqualTo("tenant a");
  }

  @Test
  void sharesResultThatReadsNoContext() {
    assertThat(waitForHit(back, "/shared")).isEqualTo("007");
    for (int index = 0; index < 20; index++) {
      String[] headers = {"Accept-Language", "de", "Cookie", "id=" + index};
      assertThat(isHit(sendGet(back, "/shared", headers))).isTrue();
    }
    assertThat(isHit(sendGet(back, "/shared", authenticateAs("ada")))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "opaque, thread_state, a",
    "valve, thread_state, a",
    "otel-baggage, thread_state, null",
    "otel-baggage-map, thread_state, a",
    "otel-baggage-loop, thread_state, a",
    "otel-context, thread_state, a",
    "span-attribute, thread_state, a",
    "observation, thread_state, a",
    "brave-context, thread_state, {}",
    "brave-baggage, thread_state, null",
    "session, request_state, session"
  })
  void doesNotCacheStateThatCannotBeInKey(String kind, String reason, String expected) {
    assertThat(readUncached(reason, back, "/state/" + kind, "Tenant", "a")).isEqualTo(expected);
  }

  @Test
  void keepsHeaderThatMethodSetsOnResponse() {
    assertThat(readUncached("request_state", back, "/state/response")).isEqualTo("response");
    assertThat(sendGet(back, "/state/response").getHeaders().get("X-Test")).containsExactly("1");
  }

  @Test
  void separatesTenantsOfCallsOutsideRequest() {
    ContextController controller = back.getBean(ContextController.class);
    for (String tenant : List.of("a", "a", "b", "a")) {
      ContextController.TENANT.set(tenant);
      try {
        assertThat(controller.getTenantFromThreadLocal()).isEqualTo("tenant " + tenant);
        waitForJavaHit(
            ContextController.initialRunCount,
            () -> assertThat(controller.getTenantInitial()).isEqualTo(tenant.charAt(0)));
      } finally {
        ContextController.TENANT.remove();
      }
    }
  }

  @Test
  void cachesResultOfEachLocale() {
    assertThat(waitForHit(back, "/amount", "Accept-Language", "en-US")).isEqualTo("1,234.50");
    assertThat(waitForHit(back, "/amount", "Accept-Language", "de-DE")).isEqualTo("1.234,50");
  }

  @Test
  void neverServesResponseOfAnotherUser() {
    assertThat(waitForHit(back, "/current-user", authenticateAs("ada"))).isEqualTo("ada");
    assertThat(waitForHit(back, "/current-user", authenticateAs("bob"))).isEqualTo("bob");
    assertThat(waitForHit(back, "/current-user")).isEqualTo("anonymousUser");
    assertThat(waitForHit(back, "/user", authenticateAs("ada"))).isEqualTo("ada none");
    assertThat(waitForHit(back, "/user", authenticateAs("bob"))).isEqualTo("bob none");
    assertThat(waitForHit(back, "/user", "Cookie", "cart=1")).isEqualTo("anonymousUser 1");
    assertThat(waitForHit(back, "/user", "Cookie", "cart=2")).isEqualTo("anonymousUser 2");
  }

  @ParameterizedTest
  @CsvSource({"/authorized, secret", "/document, ada"})
  void runsMethodSecurityOnHits(String target, String expected) {
    assertThat(waitForHit(back, target, authenticateAs("ada"))).contains(expected);
    assertThat(sendGet(back, target, authenticateAs("bob")).getStatusCode().value()).isEqualTo(403);
  }
}
