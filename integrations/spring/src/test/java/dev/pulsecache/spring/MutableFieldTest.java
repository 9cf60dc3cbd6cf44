package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.PulseConstant;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** The audit must find results that depend on a field that is falsely declared constant. */
@ExtendWith(TestServices.Extension.class)
class MutableFieldTest {
  /** A failed audit ends the caching of a method, so each test has its own. */
  @RestController
  static class FieldController {
    @PulseConstant private final Map<Integer, String> pricesById = new ConcurrentHashMap<>();
    private final PriceController prices;
    @PulseConstant private final AtomicBoolean isAvailable = new AtomicBoolean();

    FieldController(PriceController prices) {
      this.prices = prices;
    }

    void setAvailable(boolean isAvailable) {
      this.isAvailable.set(isAvailable);
    }

    void clearMap() {
      pricesById.clear();
    }

    @PulseCacheable
    @GetMapping("/field/map")
    String readThroughMap() {
      return pricesById.computeIfAbsent(1, _ -> prices.getPrice());
    }

    @PulseCacheable
    @GetMapping("/field/tracked")
    String readTrackedIfAvailable() {
      return isAvailable.get() ? prices.getPrice() : "fallback";
    }

    @PulseCacheable
    @GetMapping("/field/untracked")
    String readUntrackedIfAvailable() throws SQLException {
      return isAvailable.get() ? prices.getPrice("own-connection") : "fallback";
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/field/at-caller")
    String readForCaller() throws SQLException {
      return readUntrackedIfAvailable();
    }
  }

  private FieldController controller;

  @BeforeEach
  void resetState() {
    DatabaseTest.setPrice(100);
    controller = back.getBean(FieldController.class);
    controller.setAvailable(false);
  }

  @Test
  void auditFindsMapThatIsUsedAsCache() throws Exception {
    assertThat(waitForHit(back, "/field/map")).isEqualTo("100");
    DatabaseTest.setPrice(101);
    assertThat(waitForHit(back, "/field/map")).isEqualTo("100");
    controller.clearMap();

    try (var _ = TestServices.enableAudit()) {
      assertThat(readUncached("audit_failed", back, "/field/map")).isEqualTo("101");
    }
  }

  @Test
  void auditFindsFallbackThatFieldSelects() throws Exception {
    assertThat(waitForHit(back, "/field/tracked")).isEqualTo("fallback");
    assertThat(waitForHit(back, "/field/untracked")).isEqualTo("fallback");
    controller.setAvailable(true);

    try (var _ = TestServices.enableAudit()) {
      assertThat(readUncached("audit_failed", back, "/field/tracked")).isEqualTo("100");
      assertThat(readUncached("audit_failed", back, "/field/untracked")).isEqualTo("100");
    }
  }

  @Test
  void auditRevokesCallersCopyOfFallbackForUntrackedCall() throws Exception {
    String target = "/call?url=http://back/field/at-caller";
    assertThat(waitForHit(front, target)).isEqualTo("fallback");
    controller.setAvailable(true);

    try (var _ = TestServices.enableAudit()) {
      waitUntil(() -> getBody(front, target).equals("100"));
    }
    assertThat(readUncached("untracked_input", front, target)).isEqualTo("100");
  }
}
