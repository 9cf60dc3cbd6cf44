package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.explainLatestCall;
import static dev.pulsecache.spring.Requests.getUrl;
import static dev.pulsecache.spring.Requests.isHit;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.store.StoreCluster;
import jakarta.validation.constraints.Past;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.DelegatingIntroductionInterceptor;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.ApplicationContext;
import org.springframework.http.ResponseEntity;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.security.access.prepost.PostAuthorize;
import org.springframework.security.access.prepost.PreAuthorize;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.validation.annotation.Validated;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

/** Advice runs a library's code without a call in the application, and may see a result. */
@ExtendWith(TestServices.Extension.class)
class AdviceTest {
  @Validated
  static class RuleService {
    @Transactional(readOnly = true)
    int readInTransaction() {
      return 1;
    }

    @PreAuthorize("T(System).currentTimeMillis() > 0")
    int readAfterExpression() {
      return 1;
    }

    @PreAuthorize("@createLazyRates != null")
    int readAfterBeanReference() {
      return 1;
    }

    int readAfterConstraint(@Past Instant time) {
      return 1;
    }
  }

  record Offer(int cents) {}

  static class Search {
    public List<String> words;
  }

  @RestController
  static class AdviceController {
    private static final Offer NO_OFFER = new Offer(0);

    private static final ThreadLocal<Instant> START_TIME = ThreadLocal.withInitial(Instant::now);

    /** Its data source is no bean, and might be a database in this process. */
    private final JdbcTemplate plainTemplate = new JdbcTemplate(new DriverManagerDataSource());

    @Autowired private ApplicationContext context;
    private final RuleService rules;
    private final IntSupplier introduced;

    AdviceController(RuleService rules) {
      this.rules = rules;
      var factory = new ProxyFactory();
      IntSupplier source = () -> 1;
      factory.addAdvice(new DelegatingIntroductionInterceptor(source));
      introduced = (IntSupplier) factory.getProxy();
    }

    @PulseCacheable
    @GetMapping("/advice/inner/{kind}")
    int readThroughAdvice(@PathVariable String kind) {
      return switch (kind) {
        case "expression" -> rules.readAfterExpression();
        case "bean-reference" -> rules.readAfterBeanReference();
        case "lookup-with-expiry" -> {
          PulseCache.expireAt(Instant.parse("2100-01-01T00:00:00Z"));
          yield context.getBean("createLazyRates") == null ? 0 : 1;
        }
        case "initializer" -> readStartTime();
        case "data-source" -> plainTemplate == null ? 0 : 1;
        case "constraint" -> rules.readAfterConstraint(Instant.EPOCH);
        case "unknown" -> introduced.getAsInt();
        default -> rules.readInTransaction();
      };
    }

    private static int readStartTime() {
      Instant time = START_TIME.get();
      START_TIME.remove();
      return time.isAfter(Instant.EPOCH) ? 1 : 0;
    }

    @PulseCacheable
    @PostAuthorize("returnObject != null")
    @GetMapping("/advice/offer/{cents}")
    Offer getOffer(@PathVariable int cents) {
      return cents == 0 ? NO_OFFER : new Offer(cents);
    }

    @PulseCacheable
    @PostMapping("/advice/search")
    String searchWords(@RequestBody Search search) {
      return String.join(" ", search.words);
    }
  }

  @Test
  void cachesCallThroughTrackedAdvice() {
    assertThat(waitForHit(back, "/advice/inner/transaction")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({
    "expression, unlisted_call, StandardTypeLocator",
    "constraint, unlisted_call, PastValidatorForInstant",
    "bean-reference, shared_state, ConcurrentHashMap",
    "initializer, shared_state, initializer",
    "data-source, shared_state, DriverManagerDataSource",
    "lookup-with-expiry, unlisted_call, getBean",
    "unknown, shared_state, DelegatingIntroductionInterceptor"
  })
  void namesInputThatLibraryReads(String kind, String reason, String className) throws IOException {
    assertThat(readUncached(reason, back, "/advice/inner/" + kind)).isEqualTo("1");
    assertThat(explainLatestCall("readThroughAdvice"))
        .contains(className)
        .containsAnyOf("pulse.trusted-calls", "@PulseConstant");
  }

  @Test
  void givesAdviceCopyOnlyOfObjectThatRunCreated() {
    assertThat(waitForHit(back, "/advice/offer/5")).isEqualTo("{\"cents\":5}");
    assertThat(readUncached("lossy_encoding", back, "/advice/offer/0")).isEqualTo("{\"cents\":0}");
  }

  @Test
  void cachesPostByItsBody() {
    StoreCluster.waitUntil(() -> isHit(postSearch("red")));

    assertThat(postSearch("red").getBody()).isEqualTo("red");
    assertThat(postSearch("blue").getBody()).isEqualTo("blue");
  }

  private static ResponseEntity<String> postSearch(String word) {
    return RestClient.builder()
        .requestFactory(new SimpleClientHttpRequestFactory())
        .build()
        .post()
        .uri(getUrl(back) + "/advice/search")
        .header("Content-Type", "application/json")
        .body("{\"words\":[\"" + word + "\"]}")
        .retrieve()
        .toEntity(String.class);
  }
}
