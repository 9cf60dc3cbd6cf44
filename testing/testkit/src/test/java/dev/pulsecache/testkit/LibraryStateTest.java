package dev.pulsecache.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** A permitted library must not carry untracked state into a cached result. */
class LibraryStateTest {
  private static final ReadEndpoint<String, String> GET_TEXT =
      ReadEndpoint.of("shop.get_text", String.class, String.class);
  private static final Logger LOGGER = Logger.getLogger("shop");
  private static final JsonMapper MAPPER = new JsonMapper();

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
  void doesNotCacheResultOfAStatefulFilter() {
    try (TestKit kit = startKit((_, name) -> MAPPER.writeValueAsString(new Offer(name)))) {
      String first = kit.call(GET_TEXT, "milk");

      assertThat(kit.call(GET_TEXT, "milk")).isNotEqualTo(first);
    }
  }
}
