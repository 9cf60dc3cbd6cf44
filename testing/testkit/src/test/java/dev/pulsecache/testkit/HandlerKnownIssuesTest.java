package dev.pulsecache.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.WriteEndpoint;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.json.JsonMapper;

/** The open bugs of Java handlers; see docs/known-issues.md. */
class HandlerKnownIssuesTest {
  private static final ReadEndpoint<String, String> GET_TEXT =
      ReadEndpoint.of("shop.get_text", String.class, String.class);
  private static final Logger LOGGER = Logger.getLogger("shop");
  private static final JsonMapper MAPPER = new JsonMapper();

  record OldPrice(int cents) {}

  record Price(int cents, int discount) {}

  /** Omits every second value. */
  @SuppressWarnings("EqualsHashCode") // Jackson calls only equals.
  public static final class AlternatingFilter {
    private int callCount;

    @Override
    public boolean equals(Object value) {
      return callCount++ % 2 == 0;
    }
  }

  record Offer(
      @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = AlternatingFilter.class)
          String name) {}

  private static TestKit startKit(Handler<ReadContext, String, String> handler) {
    return TestKit.start(registry -> registry.addRead(GET_TEXT, handler));
  }

  @Test
  @ExpectedToFail(value = "A logger's level is not tracked", withExceptions = AssertionError.class)
  void noticesLevelThatDecidesASideEffectOfLogging() {
    LOGGER.setLevel(Level.OFF);
    try (TestKit kit =
        startKit(
            (_, name) -> {
              List<String> names = new ArrayList<>(List.of(name));
              LOGGER.fine(() -> names.removeFirst());
              return names.toString();
            })) {
      kit.call(GET_TEXT, "milk");
      LOGGER.setLevel(Level.FINE);

      assertThat(kit.call(GET_TEXT, "milk")).isEqualTo("[]");
    }
  }

  @Test
  @ExpectedToFail(
      value = "The JDK selects a country's currency by the date",
      withExceptions = AssertionError.class)
  void doesNotCacheCurrencySignOfALocale() {
    try (TestKit kit =
        startKit(
            (_, _) ->
                new DecimalFormat("¤0", DecimalFormatSymbols.getInstance(Locale.US)).format(1))) {
      kit.call(GET_TEXT, "milk");

      assertThat(kit.isCached(GET_TEXT, "milk")).isFalse();
    }
  }

  @Test
  @ExpectedToFail(
      value = "The run that makes Jackson create the filter counts as its owner",
      withExceptions = AssertionError.class)
  void doesNotCacheResultOfAStatefulFilter() {
    try (TestKit kit = startKit((_, name) -> MAPPER.writeValueAsString(new Offer(name)))) {
      String first = kit.call(GET_TEXT, "milk");

      assertThat(kit.call(GET_TEXT, "milk")).isNotEqualTo(first);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The first attempt's failed expectation counts as a possible effect",
      withExceptions = AssertionError.class)
  void reportsRefusedCompareAndSetAsWithoutEffect() {
    var endpoint = WriteEndpoint.of("shop.set_price", Integer.class, Boolean.class);
    var oldKey = Table.of("prices", OldPrice.class).getKey(1);
    try (TestKit kit =
        TestKit.start(
            registry ->
                registry.addWrite(
                    endpoint,
                    (context, cents) ->
                        context
                            .getStore()
                            .compareAndSet(oldKey, new OldPrice(100), new OldPrice(cents))))) {
      kit.put(Table.of("prices", Price.class).withVersion(2).getKey(1), new Price(100, 30));

      assertThatThrownBy(() -> kit.call(endpoint, 200))
          .isInstanceOfSatisfying(
              ServiceException.class,
              failure ->
                  assertThat(failure.getKind()).isEqualTo(ServiceException.Kind.UNAVAILABLE));
    }
  }
}
