package dev.pulsecache.spring;

import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.pulsecache.store.StoreCluster;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

/** A hit gives a Java caller the constants of the run's result, and a copy of everything else. */
@ExtendWith(TestServices.Extension.class)
class ConstantResultTest {
  private static final String ACTIVE = "active";
  private static final List<Plan> PLANS =
      IntStream.range(0, 300).mapToObj(id -> new Plan("plan " + id)).toList();
  private static final Map<String, Plan> plansByName =
      new ConcurrentHashMap<>(Map.of("free", new Plan("free")));
  private static final List<Code> CODES = List.of(new Code("a"));
  private static final AtomicInteger runCount = new AtomicInteger();

  @JsonDeserialize(using = CodeDeserializer.class)
  record Code(@JsonValue String text) {}

  static class CodeDeserializer extends ValueDeserializer<Code> {
    @Override
    public Code deserialize(JsonParser parser, DeserializationContext context) {
      return new Code(parser.getString());
    }
  }

  record Plan(String name) {}

  record Account(
      String status, Optional<Plan> plan, Map<String, Object> labels, List<Plan> offers) {}

  static class ConstantService {
    private static final Supplier<AtomicBoolean> copiesStatus =
        Unobserved.hideState(new AtomicBoolean());

    @PulseCacheable
    String getStatus() {
      runCount.incrementAndGet();
      return ACTIVE;
    }

    @PulseCacheable
    Plan getPlan() {
      runCount.incrementAndGet();
      return PLANS.get(7);
    }

    @PulseCacheable
    Code getCode() {
      return CODES.getFirst();
    }

    @PulseCacheable
    Account getAccount() {
      runCount.incrementAndGet();
      Plan plan = PLANS.getFirst();
      return new Account(
          ACTIVE,
          Optional.of(plansByName.get("free")),
          Map.of(ACTIVE, plan.name),
          List.of(new Plan(plan.name), plan));
    }

    @PulseCacheable
    String getStatusOrCopy() {
      runCount.incrementAndGet();
      return copiesStatus.get().get() ? new String(ACTIVE) : ACTIVE;
    }
  }

  private static <T> T callUntilHit(Supplier<T> call) {
    var result = new AtomicReference<T>();
    Awaitility.await()
        .atMost(StoreCluster.TIMEOUT)
        .pollInSameThread()
        .until(
            () -> {
              int initialRunCount = runCount.get();
              result.set(call.get());
              return runCount.get() == initialRunCount;
            });
    return result.get();
  }

  private static ConstantService getService() {
    return back.getBean(ConstantService.class);
  }

  @Test
  void returnsStringConstantItself() {
    assertThat(callUntilHit(getService()::getStatus)).isSameAs(ACTIVE);
  }

  @Test
  void returnsConstantOfCollectionItself() {
    assertThat(callUntilHit(getService()::getPlan)).isSameAs(PLANS.get(7));
  }

  @Test
  void copiesOnlyPartsThatAreNoConstants() {
    Account account = callUntilHit(getService()::getAccount);

    assertThat(account.status).isSameAs(ACTIVE);
    assertThat(account.plan).containsSame(plansByName.get("free"));
    assertThat(account.labels.keySet()).singleElement().isSameAs(ACTIVE);
    assertThat(account.labels.get(ACTIVE)).isSameAs(PLANS.getFirst().name);
    assertThat(account.offers.getFirst()).isEqualTo(PLANS.getFirst()).isNotSameAs(PLANS.getFirst());
    assertThat(account.offers.getLast()).isSameAs(PLANS.getFirst());
  }

  @Test
  void doesNotCacheConstantThatItsDeserializerCopies() {
    callUntilHit(getService()::getStatus);
    for (int index = 0; index < 4; index++) {
      assertThat(getService().getCode()).isSameAs(CODES.getFirst());
    }
  }

  @Test
  void auditComparesOnlyContent() throws Exception {
    callUntilHit(getService()::getStatusOrCopy);
    ConstantService.copiesStatus.get().set(true);
    try (var _ = TestServices.enableAudit()) {
      for (int index = 0; index < 3; index++) {
        assertThat(getService().getStatusOrCopy()).isEqualTo(ACTIVE);
      }
    }

    assertThat(callUntilHit(getService()::getStatusOrCopy)).isEqualTo(ACTIVE);
  }
}
