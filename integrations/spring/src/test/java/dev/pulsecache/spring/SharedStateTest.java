package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.explainLatestCall;
import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** A result hits until a field that it read is assigned. Mutable content prevents hits. */
@ExtendWith(TestServices.Extension.class)
class SharedStateTest {
  enum Feature {
    BANNER;

    @SuppressWarnings("ImmutableEnumChecker") // Applications do this.
    int value;
  }

  static class Holder {
    int value;
  }

  record Offer(int cents) {
    static final Offer NONE = new Offer(0);
    static final List<Offer> CONSTANTS = List.of(NONE);
  }

  static class Defaults {
    static int inheritedValue;
  }

  @RestController
  static class SharedStateController extends Defaults {
    private static final Map<String, Integer> STATIC_MAP = new ConcurrentHashMap<>();
    private static final Map<String, Integer> CONSTANT_MAP = Map.of("key", 7);
    private static final List<Integer> LARGE_LIST = List.copyOf(Collections.nCopies(30_000, 7));

    private final AtomicInteger atomic = new AtomicInteger();
    private final AtomicInteger ticket = new AtomicInteger();
    private final AtomicInteger requestCount = new AtomicInteger();
    private final LongAdder requestAdder = new LongAdder();
    private final AtomicBoolean isToggled = new AtomicBoolean();
    private final AtomicReference<Holder> reference = new AtomicReference<>(new Holder());
    private final Map<String, List<Integer>> nestedMap = new HashMap<>();
    private final int[] array = new int[1];
    private final Holder holder = new Holder();
    private final Holder capturedHolder = new Holder();
    private final Supplier<Integer> lambda = createSupplier(capturedHolder);
    private final List<String> names = new ArrayList<>();
    private final Offer defaultOffer = new Offer(1);
    private volatile int volatileValue;
    private long wideValue;
    private int plainValue;
    private int lastId;
    private int assignedValue;
    private int auditedValue;
    private String lazyValue;

    private static Supplier<Integer> createSupplier(Holder holder) {
      return () -> holder.value;
    }

    void setValue(String kind, int value) {
      switch (kind) {
        case "volatile" -> volatileValue = value;
        case "plain" -> plainValue = value;
        case "wide" -> wideValue = value;
        case "inherited-static" -> Defaults.inheritedValue = value;
        case "enum" -> Feature.BANNER.value = value;
        case "atomic" -> atomic.set(value);
        case "reference" -> reference.get().value = value;
        case "static-map" -> STATIC_MAP.put("key", value);
        case "nested-map" ->
            nestedMap.computeIfAbsent("key", _ -> new ArrayList<>()).addFirst(value);
        case "array" -> array[0] = value;
        case "holder" -> holder.value = value;
        case "assigned" -> assignedValue = value;
        case "audited" -> auditedValue = value;
        default -> capturedHolder.value = value;
      }
    }

    @PulseCacheable
    @GetMapping("/shared/local/{kind}")
    long readValue(@PathVariable String kind) {
      return switch (kind) {
        case "volatile" -> volatileValue;
        case "plain" -> plainValue;
        case "wide" -> wideValue;
        case "inherited-static" -> inheritedValue;
        case "enum" -> Feature.BANNER.value;
        case "atomic" -> atomic.get();
        case "reference" -> reference.get().value;
        case "static-map" -> STATIC_MAP.get("key");
        case "nested-map" -> nestedMap.get("key").getFirst();
        case "array" -> array[0];
        case "holder" -> CompletableFuture.supplyAsync(() -> holder.value).join();
        case "audited" -> auditedValue;
        case "ticket" -> ticket.incrementAndGet();
        case "large" -> LARGE_LIST.getFirst();
        default -> lambda.get();
      };
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/shared/assigned")
    int readAssignedValue() {
      return assignedValue;
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/shared/static-map")
    int readMap() {
      return STATIC_MAP.get("key");
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/shared/constant")
    String readConstants() {
      requestCount.incrementAndGet();
      requestAdder.increment();
      if (lazyValue == null) {
        lazyValue = "value ";
      }
      return lazyValue + CONSTANT_MAP.get("key");
    }

    @PulseCacheable
    @GetMapping("/shared/view/{id}")
    int recordView(@PathVariable int id) {
      lastId = id;
      return id;
    }

    @PulseCacheable
    List<Offer> listOffers(int cents) {
      return new ArrayList<>(List.of(cents == 0 ? Offer.CONSTANTS.getFirst() : defaultOffer));
    }

    int getLastId() {
      return lastId;
    }

    @PulseCacheable
    @GetMapping("/shared/names")
    List<String> listNames() {
      return names;
    }

    @PulseCacheable
    @GetMapping("/shared/filtered-names")
    List<String> filterNames(@RequestParam List<String> candidates) {
      return candidates;
    }

    @PulseCacheable
    @GetMapping("/shared/undone")
    boolean readUndoneChange() {
      isToggled.set(true);
      boolean value = isToggled.get();
      isToggled.set(false);
      return value;
    }
  }

  private static void setValue(String kind, int value) {
    back.getBean(SharedStateController.class).setValue(kind, value);
  }

  @ParameterizedTest
  @ValueSource(strings = {"volatile", "plain", "wide", "inherited-static", "enum"})
  void hitsUntilFieldIsAssigned(String kind) {
    for (int value = 1; value <= 2; value++) {
      setValue(kind, value);

      assertThat(getBody(back, "/shared/local/" + kind)).isEqualTo("" + value);
      for (int index = 0; index < 3; index++) {
        assertThat(waitForHit(back, "/shared/local/" + kind)).isEqualTo("" + value);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "atomic, SharedStateController.atomic",
    "reference, SharedStateController.reference",
    "static-map, SharedStateController.STATIC_MAP",
    "nested-map, SharedStateController.nestedMap",
    "array, SharedStateController.array",
    "holder, Holder.value",
    "lambda, Holder.value"
  })
  void namesFieldWithMutableContent(String kind, String fieldName) throws IOException {
    for (int value = 1; value <= 2; value++) {
      setValue(kind, value);
      assertThat(readUncached("shared_state", back, "/shared/local/" + kind)).isEqualTo("" + value);
    }
    assertThat(explainLatestCall("readValue")).contains(fieldName, "@PulseConstant");
  }

  @Test
  void cachesLargeConstant() {
    assertThat(waitForHit(back, "/shared/local/large")).isEqualTo("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"local/ticket", "undone"})
  void doesNotCacheRunThatChangesAtomic(String path) {
    assertThat(readUncached("shared_state", back, "/shared/" + path)).isNotEmpty();
  }

  @Test
  void assignmentRevokesResultAtCaller() {
    setValue("assigned", 1);
    assertThat(waitForHit(front, "/relay?path=/shared/assigned")).isEqualTo("1");

    for (int value = 2; value <= 6; value++) {
      setValue("assigned", value);
      assertThat(getBody(front, "/relay?path=/shared/assigned")).isEqualTo("" + value);
    }
  }

  @Test
  void doesNotCacheResultOfMutableMapAtCaller() {
    for (int value = 1; value <= 3; value++) {
      setValue("static-map", value);
      for (int index = 0; index < 4; index++) {
        assertThat(getBody(front, "/relay?path=/shared/static-map")).isEqualTo("" + value);
      }
    }
    assertThat(readUncached("shared_state", back, "/shared/static-map")).isEqualTo("3");
  }

  @Test
  void cachesConstantsAndCountedRunsAtCaller() {
    assertThat(waitForHit(front, "/relay?path=/shared/constant")).isEqualTo("value 7");
  }

  @Test
  void returnsSharedListOrArgumentItselfToJavaCaller() {
    SharedStateController controller = back.getBean(SharedStateController.class);
    waitForHit(back, "/price");
    List<String> names = controller.listNames();
    List<String> candidates = new ArrayList<>(List.of("ada"));

    for (int index = 0; index < 4; index++) {
      assertThat(controller.listNames()).isSameAs(names);
      assertThat(controller.filterNames(candidates)).isSameAs(candidates);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void returnsConstantItselfToJavaCaller(int cents) {
    SharedStateController controller = back.getBean(SharedStateController.class);
    waitForHit(back, "/price");
    Offer constant = controller.listOffers(cents).getFirst();

    for (int index = 0; index < 4; index++) {
      assertThat(controller.listOffers(cents).getFirst()).isSameAs(constant);
    }
  }

  @Test
  void repeatsAssignmentOnEveryCall() {
    waitForHit(back, "/price");
    for (int index = 0; index < 8; index++) {
      getBody(back, "/shared/view/" + index % 2);

      assertThat(back.getBean(SharedStateController.class).getLastId()).isEqualTo(index % 2);
    }
  }

  @Test
  void changedFieldDoesNotFailAudit() throws Exception {
    setValue("audited", 1);
    waitForHit(back, "/shared/local/audited");
    try (var _ = TestServices.enableAudit()) {
      setValue("audited", 2);
      for (int index = 0; index < 3; index++) {
        assertThat(getBody(back, "/shared/local/audited")).isEqualTo("2");
      }
    }
    assertThat(waitForHit(back, "/shared/local/audited")).isEqualTo("2");
  }
}
