package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Table;
import com.google.common.util.concurrent.AtomicDouble;
import dev.pulsecache.api.PulseConstant;
import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.MeterRegistry;
import jakarta.servlet.ServletContext;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.apache.commons.lang3.builder.ToStringBuilder;
import org.apache.commons.lang3.builder.ToStringStyle;
import org.apache.commons.lang3.mutable.MutableInt;
import org.apache.commons.lang3.time.DateFormatUtils;
import org.apache.commons.lang3.time.DateUtils;
import org.jooq.DSLContext;
import org.jooq.SQLDialect;
import org.jooq.impl.DSL;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.json.JsonWriter;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Scope;
import org.springframework.core.env.MapPropertySource;
import org.springframework.core.env.StandardEnvironment;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.util.StopWatch;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Inputs that the application reads through a library. */
@ExtendWith(TestServices.Extension.class)
class LibraryStateTest {
  private static final String NAME = "library-state-test.value";

  static class Banner {
    public int value;
  }

  @Scope("prototype")
  static class Fee {
    private int cents;

    @Transactional(readOnly = true)
    public int getCents() {
      return cents;
    }

    public void setCents(int cents) {
      this.cents = cents;
    }

    @Bean
    static AtomicInteger createSurcharge() {
      return new AtomicInteger();
    }
  }

  @RestController
  static class LibraryController {
    @PulseConstant
    private static final ImmutableListMultimap<String, Integer> CONSTANTS =
        ImmutableListMultimap.of(NAME, 100);

    private final StandardEnvironment environment = new StandardEnvironment();
    private final ListMultimap<String, Integer> multimap = ArrayListMultimap.create();
    private final Table<String, String, Integer> table = HashBasedTable.create();
    private final ObjectNode tree = JsonNodeFactory.instance.objectNode();
    private final Properties defaults = new Properties();
    private final Properties properties = new Properties(defaults);
    private final Map.Entry<String, Integer> entry = new AbstractMap.SimpleEntry<>(NAME, 0);
    private final Supplier<Map.Entry<String, AtomicDouble>> lazyEntry =
        Suppliers.memoize(() -> Map.entry(NAME, new AtomicDouble()));
    private final Stopwatch uptime = Stopwatch.createStarted();
    private final Supplier<String> memoizedPrice;
    private final ServletContext servletContext;
    private final Banner banner;
    private final MeterRegistry meters;
    private final DSLContext jooq;
    @Autowired private Fee fee;
    @Autowired private ObjectProvider<AtomicInteger> surcharge;

    LibraryController(
        PriceController prices,
        ServletContext servletContext,
        Banner banner,
        MeterRegistry meters,
        DataSource dataSource) {
      this.servletContext = servletContext;
      this.banner = banner;
      this.meters = meters;
      memoizedPrice = Suppliers.memoizeWithExpiration(prices::getPrice, Duration.ofHours(1));
      jooq = DSL.using(dataSource, SQLDialect.POSTGRES);
    }

    void setValues(int value) {
      System.setProperty(NAME, "" + value);
      environment
          .getPropertySources()
          .addFirst(new MapPropertySource(NAME, Map.of("value", value)));
      servletContext.setAttribute(NAME, value);
      multimap.replaceValues(NAME, List.of(value));
      table.put(NAME, NAME, value);
      tree.put(NAME, value);
      defaults.setProperty(NAME, "" + value);
      entry.setValue(value);
      banner.value = value;
      lazyEntry.get().getValue().set(value);
      fee.setCents(value);
      surcharge.getObject().set(value);
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/library/state/{kind}")
    Object readLibraryValue(@PathVariable String kind) {
      return switch (kind) {
        case "system-property" -> System.getProperty(NAME);
        case "integer-property" -> Integer.getInteger(NAME);
        case "environment" -> environment.getProperty("value");
        case "servlet-context" -> servletContext.getAttribute(NAME);
        case "multimap" -> multimap.asMap();
        case "all-properties" -> System.getProperties().get(NAME);
        case "placeholder" -> environment.resolvePlaceholders("${value}");
        case "lazy-entry" -> lazyEntry.get().getValue().get();
        case "table" -> table.get(NAME, NAME);
        case "tree" -> tree;
        case "defaults" -> properties.getProperty(NAME);
        case "entry" -> entry.getValue();
        case "prototype" -> fee.getCents();
        case "provider" -> surcharge.getObject().get();
        default -> banner;
      };
    }

    @PulseCacheable
    @GetMapping("/library/clock/{kind}")
    Object readLibraryTime(@PathVariable String kind) {
      return switch (kind) {
        case "wall" -> Clock.SYSTEM.wallTime();
        case "monotonic" -> Clock.SYSTEM.monotonicTime();
        case "uptime" -> uptime.elapsed().toDays();
        default -> measureDurations();
      };
    }

    /** Returns so many durations that no two runs have the same list. */
    private static List<Long> measureDurations() {
      var watch = new StopWatch();
      List<Long> durationsNs = new ArrayList<>();
      while (durationsNs.size() < 100) {
        watch.start();
        var _ = durationsNs.toString();
        watch.stop();
        durationsNs.add(watch.getTotalTimeNanos());
      }
      return durationsNs;
    }

    @PulseCacheable
    @GetMapping("/library/memoized")
    String readMemoizedPrice() {
      return memoizedPrice.get();
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/library/safe/{kind}")
    Object readSafeValue(@PathVariable String kind) {
      return switch (kind) {
        case "jooq" -> jooq.fetchValue("SELECT cents FROM prices WHERE id = 1");
        case "json-log" -> new String(JsonWriter.standard().write(100).toByteArray(), UTF_8);
        case "date-format" -> DateFormatUtils.formatUTC(100, "SSS");
        case "builder" ->
            ToStringBuilder.reflectionToString(new MutableInt(100), ToStringStyle.SIMPLE_STYLE);
        case "date-utils" ->
            DateUtils.addMilliseconds(Date.from(Instant.EPOCH), 100).toInstant().toEpochMilli();
        case "calendar" ->
            GregorianCalendar.from(Instant.ofEpochMilli(100).atZone(ZoneOffset.UTC))
                .getTimeInMillis();
        case "timer" -> meters.timer(NAME).record(() -> 100);
        default -> CONSTANTS.get(NAME).getFirst();
      };
    }
  }

  @BeforeEach
  void resetPrice() {
    DatabaseTest.setPrice(100);
  }

  @ParameterizedTest
  @CsvSource({
    "servlet-context, shared_state|unlisted_call",
    "multimap, shared_state",
    "all-properties, unlisted_call",
    "lazy-entry, shared_state",
    "table, shared_state",
    "tree, shared_state",
    "defaults, shared_state",
    "entry, shared_state",
    "provider, shared_state|unlisted_call"
  })
  void doesNotCacheMutableState(String kind, String reason) {
    String path = "/library/state/" + kind;
    for (int value = 1; value <= 2; value++) {
      back.getBean(LibraryController.class).setValues(value);
      assertThat(readUncached(reason, back, path)).contains("" + value);
      assertThat(getBody(front, "/relay?path=" + path)).contains("" + value);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "system-property",
        "integer-property",
        "environment",
        "placeholder",
        "prototype",
        "public-field"
      })
  void hitsUntilStateChanges(String kind) {
    String path = "/library/state/" + kind;
    for (int value = 1; value <= 2; value++) {
      back.getBean(LibraryController.class).setValues(value);

      for (int index = 0; index < 3; index++) {
        assertThat(getBody(front, "/relay?path=" + path)).contains("" + value);
        assertThat(waitForHit(back, path)).contains("" + value);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"wall", "monotonic", "uptime", "durations"})
  void doesNotCacheTime(String kind) {
    assertThat(readUncached("unlisted_call|shared_state", back, "/library/clock/" + kind))
        .isNotEmpty();
  }

  @Test
  void doesNotCacheValueOfExpiringSupplier() {
    assertThat(readUncached("other_cache", back, "/library/memoized")).isEqualTo("100");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jooq",
        "date-format",
        "date-utils",
        "calendar",
        "builder",
        "json-log",
        "timer",
        "immutable"
      })
  void cachesSafeResultAtCaller(String kind) {
    assertThat(waitForHit(front, "/relay?path=/library/safe/" + kind)).isEqualTo("100");
  }
}
