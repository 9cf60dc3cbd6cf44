package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.explainLatestCall;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.Requests.waitForJavaHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonValue;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

/** A Java caller may compare a result by identity, so it gets a hit only for a primitive. */
@ExtendWith(TestServices.Extension.class)
class ConstantResultTest {
  private static final String ACTIVE = "active";
  private static final BigDecimal MINIMUM_FEE = new BigDecimal("1.5");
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
    @PulseCacheable
    String getStatus() {
      return ACTIVE;
    }

    @PulseCacheable
    Plan getPlan() {
      return PLANS.get(7);
    }

    @PulseCacheable
    Code getCode() {
      return CODES.getFirst();
    }

    @PulseCacheable
    Account getAccount() {
      Plan plan = PLANS.getFirst();
      return new Account(
          ACTIVE,
          Optional.of(plansByName.get("free")),
          Map.of(ACTIVE, plan.name),
          List.of(new Plan(plan.name), plan));
    }

    @PulseCacheable
    BigDecimal getFee() {
      return MINIMUM_FEE;
    }

    @PulseCacheable
    Plan returnArgument(Plan plan) {
      return plan;
    }

    @PulseCacheable
    int countPlans() {
      runCount.incrementAndGet();
      return PLANS.size();
    }
  }

  /** Returns the last of several results, once the instance is known to cache. */
  private static <T> T callRepeatedly(Supplier<T> call) {
    waitForHit(back, "/decimal");
    return Stream.generate(call).limit(20).toList().getLast();
  }

  private static ConstantService getService() {
    return back.getBean(ConstantService.class);
  }

  @Test
  void returnsStringConstantItself() {
    assertThat(callRepeatedly(getService()::getStatus)).isSameAs(ACTIVE);
  }

  @Test
  void returnsConstantOfCollectionItself() {
    assertThat(callRepeatedly(getService()::getPlan)).isSameAs(PLANS.get(7));
  }

  @Test
  void returnsConstantPartsThemselves() {
    Account account = callRepeatedly(getService()::getAccount);

    assertThat(account.status).isSameAs(ACTIVE);
    assertThat(account.plan).containsSame(plansByName.get("free"));
    assertThat(account.labels.keySet()).singleElement().isSameAs(ACTIVE);
    assertThat(account.labels.get(ACTIVE)).isSameAs(PLANS.getFirst().name);
    assertThat(account.offers.getFirst()).isEqualTo(PLANS.getFirst()).isNotSameAs(PLANS.getFirst());
    assertThat(account.offers.getLast()).isSameAs(PLANS.getFirst());
  }

  @Test
  void doesNotCacheConstantThatItsDeserializerCopies() {
    callRepeatedly(getService()::getStatus);
    for (int index = 0; index < 4; index++) {
      assertThat(getService().getCode()).isSameAs(CODES.getFirst());
    }
  }

  @Test
  void returnsConstantOfJdkClassItself() throws IOException {
    assertThat(callRepeatedly(getService()::getFee)).isSameAs(MINIMUM_FEE);
    assertThat(explainLatestCall("getFee")).contains("Java code called it");
  }

  @Test
  void returnsArgumentItself() {
    callRepeatedly(() -> getService().returnArgument(new Plan("own")));
    var plan = new Plan("own");

    assertThat(getService().returnArgument(plan)).isSameAs(plan);
  }

  @Test
  void cachesPrimitiveResult() {
    waitForJavaHit(runCount, () -> assertThat(getService().countPlans()).isEqualTo(300));
  }
}
