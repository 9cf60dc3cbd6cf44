package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.isHit;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.springtest.InputInterceptor;
import dev.pulsecache.store.StoreCluster;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.security.access.prepost.PreAuthorize;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestAttribute;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.config.annotation.InterceptorRegistry;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;

/** A hit at a caller skips the code before the callee's method, so its inputs count too. */
@ExtendWith(TestServices.Extension.class)
class FilterInputTest {
  @RestController
  public static class FilteredController implements WebMvcConfigurer {
    private static final Set<String> revokedTokens = ConcurrentHashMap.newKeySet();
    private static final AtomicInteger runCount = new AtomicInteger();

    @Override
    public void addInterceptors(InterceptorRegistry registry) {
      registry.addInterceptor(new InputInterceptor()).addPathPatterns("/filtered/input/**");
    }

    public boolean isValid(String token) {
      return !revokedTokens.contains(token);
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/filtered/input/{kind}/{use}")
    String readInput(@PathVariable String use, @RequestAttribute String input) {
      runCount.incrementAndGet();
      return use.equals("returned") ? input : "constant";
    }

    @PulseCacheable(cacheAtCallers = true)
    @PreAuthorize("this.isValid(#token)")
    @GetMapping("/filtered/authorized")
    String readAuthorized(@RequestHeader("Access-Code") String token) {
      return "secret";
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "instant/checked",
        "millis/checked",
        "random/checked",
        "file/checked",
        "counter/checked",
        "id/returned",
        "id-header/checked"
      })
  void callsCalleeWhoseInterceptorHasVolatileInput(String path) {
    waitForHit(front, "/relay?path=/filtered/input/none/checked");
    for (int index = 0; index < 5; index++) {
      var response = sendGet(front, "/relay?path=/filtered/input/" + path);

      assertThat(response.getStatusCode().value()).isEqualTo(200);
      assertThat(isHit(response)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "expiring"})
  void cachesAtCallerDespiteLoggedIdOrWithExpiry(String kind) {
    assertThat(waitForHit(front, "/relay?path=/filtered/input/" + kind + "/checked"))
        .isEqualTo("constant");
  }

  @Test
  void cachesAtCalleeWhoseInterceptorAssignsField() {
    StoreCluster.waitUntil(
        () -> {
          int initialCount = FilteredController.runCount.get();
          assertThat(getBody(front, "/relay?path=/filtered/input/assigned/checked"))
              .isEqualTo("constant");
          return FilteredController.runCount.get() == initialCount;
        });
  }

  @Test
  void checksBoundHeaderAgainstRevocations() {
    String target = "/relay?path=/filtered/authorized&name=Access-Code&value=code";
    for (int index = 0; index < 5; index++) {
      assertThat(getBody(front, target)).isEqualTo("secret");
    }

    FilteredController.revokedTokens.add("code");

    assertThat(getBody(front, target)).isNotEqualTo("secret");
  }
}
