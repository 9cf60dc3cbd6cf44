package dev.pulsecache.determinism.allowlist;

import static org.assertj.core.api.Assertions.assertThat;

import module java.base;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import dev.pulsecache.api.Table;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import kotlin.LazyKt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.helpers.NOPLogger;
import tools.jackson.databind.json.JsonMapper;

@SuppressWarnings({"JavaUtilDate", "JavaTimeDefaultTimeZone"})
class SharedValuesTest {
  private static final Allowlist ALLOWLIST = Allowlist.load(Profile.JAVA_HANDLER);

  record Box(Object content) {}

  static class Counter {
    int count;
  }

  static class NameList extends ArrayList<String> {}

  private static Class<?> findMutableClass(Object value, String... declarations) {
    return new SharedValues(
            ALLOWLIST,
            TrustedCalls.parse(Profile.JAVA_HANDLER, List.of(declarations)),
            type -> type.getNestHost() == SharedValuesTest.class)
        .findMutableClass(value, _ -> false);
  }

  static Stream<Box> listPermittedValues() {
    String prefix = String.valueOf(1);
    return Stream.of(
            Map.of("key", List.of(Optional.of(BigDecimal.ONE), Set.of(Duration.ZERO))),
            Stream.of(1, null).toList(),
            Collections.emptyMap(),
            Collections.singleton(RoundingMode.UP),
            Map.entry(ZoneId.of("Europe/Paris"), DayOfWeek.MONDAY),
            Pattern.compile("a+"),
            DateTimeFormatter.ISO_DATE,
            StandardCharsets.UTF_8,
            new Object(),
            new Object[0],
            (Supplier<String>) () -> prefix,
            Function.identity(),
            Comparator.comparingInt(String::length)
                .thenComparing(Comparator.reverseOrder())
                .reversed(),
            Comparator.nullsLast(String.CASE_INSENSITIVE_ORDER),
            Map.Entry.<String, String>comparingByValue(),
            ImmutableMap.of(1, ImmutableList.of(1, 2), 2, ImmutableSortedSet.of(1, 2)),
            Joiner.on(',').skipNulls(),
            Splitter.on(',').trimResults(),
            Table.of("boxes", String.class),
            NOPLogger.NOP_LOGGER,
            new SimpleMeterRegistry().counter("reads"),
            JsonMapper.shared())
        .map(Box::new);
  }

  @ParameterizedTest
  @MethodSource("listPermittedValues")
  void acceptsImmutableValueOrClient(Box value) {
    assertThat(findMutableClass(value)).isNull();
  }

  static Stream<Box> listMutableValues() {
    Map<String, Integer> ranks = new HashMap<>();
    return Stream.of(
            new int[1],
            new Counter(),
            new NameList(),
            List.of(Optional.of(new Date(0))),
            Map.of("key", new StringBuilder()),
            Collections.unmodifiableMap(ranks),
            Arrays.asList(1, 2),
            EnumSet.of(DayOfWeek.MONDAY),
            List.of(1).iterator(),
            Stream.of(1),
            (Function<String, Integer>) ranks::get,
            Comparator.<String, Integer>comparing(ranks::get).reversed(),
            Comparator.nullsLast(Comparator.<String, Integer>comparing(ranks::get)),
            ImmutableSortedSet.<String>orderedBy(Comparator.comparing(ranks::get)).build(),
            ImmutableList.builder(),
            Lists.transform(List.of(1), Object::toString),
            Caffeine.newBuilder().build().asMap(),
            Suppliers.memoize(() -> 1),
            LazyKt.lazy(() -> 1),
            new WeakReference<>("text"),
            Clock.systemUTC(),
            new Random(1),
            new AtomicLong(),
            new DecimalFormat(),
            TimeZone.getTimeZone("UTC"),
            new ThreadLocal<>(),
            JsonMapper.shared().createObjectNode())
        .map(Box::new);
  }

  @ParameterizedTest
  @MethodSource("listMutableValues")
  void refusesMutableValue(Box value) {
    assertThat(findMutableClass(value)).isNotNull().isNotEqualTo(Box.class);
  }

  @Test
  void acceptsDeclaredClassOrField() {
    assertThat(findMutableClass(new DecimalFormat(), "java.text.NumberFormat.*")).isNull();
    assertThat(findMutableClass(new Counter(), Counter.class.getName() + ".count")).isNull();
  }

  @Test
  void acceptsReceiverOfDeclaredMethodUnlessOtherMethodsCanReadIt() {
    assertThat(findMutableClass(new Semaphore(1), "java.util.concurrent.Semaphore.release"))
        .isNull();
    assertThat(findMutableClass(new Date(0), "java.util.Date.new")).isEqualTo(Date.class);
  }

  @Test
  void traversesDeepValueWithSharedParts() {
    Object value = "leaf";
    for (int depth = 0; depth < 100_000; depth++) {
      value = List.of(value, value);
    }
    assertThat(findMutableClass(value)).isNull();
  }
}
