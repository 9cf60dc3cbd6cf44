package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableTable;
import dev.pulsecache.api.PulseConstant;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.text.NumberFormat;
import java.time.Duration;
import java.time.Instant;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.target.HotSwappableTargetSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.config.PropertiesFactoryBean;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.MessageSource;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Lazy;
import org.springframework.context.support.AbstractResourceBasedMessageSource;
import org.springframework.context.support.ReloadableResourceBundleMessageSource;
import org.springframework.context.support.ResourceBundleMessageSource;
import org.springframework.context.support.StaticMessageSource;
import org.springframework.data.util.Pair;
import org.springframework.http.HttpHeaders;
import org.springframework.security.core.userdetails.User;
import org.springframework.security.provisioning.InMemoryUserDetailsManager;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.yaml.snakeyaml.DumperOptions;

/** A shared object of a library needs an expiry or a declaration, unless it is immutable. */
@ExtendWith(TestServices.Extension.class)
class LibraryObjectTest {
  private static final String NAME = "library-object-test.value";

  @RestController
  static class ObjectController {
    private static final BigDecimal RATE = BigDecimal.valueOf(100);
    private static final Pattern SPACE = Pattern.compile(" ");
    private static final Splitter SPLITTER = Splitter.on(',').trimResults();

    @PulseConstant
    private static final ImmutableTable<Integer, Integer, Integer> TABLE =
        ImmutableTable.<Integer, Integer, Integer>builder()
            .put(1, 1, 100)
            .put(1, 2, 0)
            .buildOrThrow();

    @PulseConstant private final NumberFormat format = NumberFormat.getInstance(Locale.UK);
    private final DumperOptions options = new DumperOptions();
    private final DumperOptions nestedOptions = new DumperOptions();
    private final Calendar calendar = new GregorianCalendar(2020, Calendar.JANUARY, 1);
    private final ByteBuffer buffer = ByteBuffer.allocate(4).putInt(0, 100);
    private final HttpHeaders headers = new HttpHeaders();
    private final InMemoryUserDetailsManager users =
        new InMemoryUserDetailsManager(new User(NAME, "0", List.of()));
    private final Map<String, Integer> map = new HashMap<>(Map.of(NAME, 0));
    private final List<Map.Entry<String, Integer>> entries =
        List.copyOf(new HashMap<>(map).entrySet());
    private final Function<String, Integer> lookup = Function.<String>identity().andThen(map::get);
    private final ImmutableListMultimap<String, AtomicInteger> multimap =
        ImmutableListMultimap.of(NAME, new AtomicInteger());
    private final Map<String, MessageSource> messageSources =
        Map.of(
            "bundle", configureSource(new ResourceBundleMessageSource(), -1),
            "messages", configureSource(new ReloadableResourceBundleMessageSource(), -1));
    private final MessageSource expiringBundle =
        configureSource(new ResourceBundleMessageSource(), 3600);
    private final MessageSource expiringMessages =
        configureSource(new ReloadableResourceBundleMessageSource(), 3600);
    private final Semaphore permits = new Semaphore(1);
    private final Timer.Sample uptime = Timer.start();
    private final HotSwappableTargetSource targetSource = new HotSwappableTargetSource(List.of(0));
    private final List<?> swappedList = ProxyFactory.getProxy(List.class, targetSource);
    private final Pair<String, AtomicInteger> pair = Pair.of(NAME, new AtomicInteger());
    private final StaticMessageSource staticMessages = new StaticMessageSource();

    @SuppressWarnings("JdkObsolete") // Applications use it.
    private final StringBuffer text = new StringBuffer("text");

    @Lazy @Autowired private ConcurrentMap<Integer, Integer> lazyRates;
    private final Counter orders;
    private final Timer timer;
    private final ConfigurableApplicationContext context;

    ObjectController(MeterRegistry meters, ConfigurableApplicationContext context) {
      orders = meters.counter("library.orders");
      timer = meters.timer("library.uptime");
      this.context = context;
    }

    @Bean
    static PropertiesFactoryBean createFees() {
      return new PropertiesFactoryBean();
    }

    @Bean
    static ConcurrentMap<Integer, Integer> createLazyRates() {
      return new ConcurrentHashMap<>();
    }

    private static MessageSource configureSource(
        AbstractResourceBasedMessageSource source, int cacheSeconds) {
      if (cacheSeconds < 0) {
        source.setBasename("missing-messages"); // With a cache duration, Spring would throw.
      }
      source.addBasenames("library-messages");
      source.setCacheSeconds(cacheSeconds);
      return source;
    }

    void setValue(String kind, int value) {
      switch (kind) {
        case "options" -> options.setWidth(value);
        case "nested" -> nestedOptions.setWidth(value);
        case "calendar" -> calendar.set(Calendar.DAY_OF_MONTH, value);
        case "headers" -> headers.setContentLength(value);
        case "users" -> users.updateUser(new User(NAME, "" + value, List.of()));
        case "entries" -> entries.getFirst().setValue(value);
        case "lazy" -> lazyRates.put(1, value);
        case "swapped" -> targetSource.swap(List.of(value));
        case "pair" -> pair.getSecond().set(value);
        case "static-messages" -> staticMessages.addMessage(NAME, Locale.UK, "" + value);
        case "composed" -> map.put(NAME, value);
        case "multimap" -> multimap.get(NAME).getFirst().set(value);
        case "product" ->
            context.getBean("createFees", Properties.class).setProperty(NAME, "" + value);
        default -> System.setProperty(NAME, "" + value);
      }
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/library/safe-object/{kind}")
    String readSafeObject(@PathVariable String kind) {
      return readLibraryObject(kind);
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/library/object/{kind}")
    String readLibraryObject(@PathVariable String kind) {
      Object value =
          switch (kind) {
            case "options" -> options.getWidth();
            case "calendar" -> calendar.get(Calendar.DAY_OF_MONTH);
            case "headers" -> headers.getContentLength();
            case "users" -> users.loadUserByUsername(NAME).getPassword();
            case "entries" -> entries.getFirst().getValue();
            case "lazy" -> lazyRates.get(1);
            case "swapped" -> swappedList.get(0);
            case "pair" -> pair.getSecond();
            case "static-messages" -> staticMessages.getMessage(NAME, null, Locale.UK);
            case "text" -> text;
            case "composed" -> lookup.apply(NAME);
            case "multimap" -> multimap.get(NAME).getFirst();
            case "product" -> context.getBean("createFees", Properties.class).get(NAME);
            case "properties" -> context.getEnvironment().getSystemProperties().get(NAME);
            case "nested" -> context.getBean(ObjectController.class).readLibraryObject("inner");
            case "inner" -> nestedOptions.getWidth();
            case "buffer" -> buffer.getInt(0);
            case "binder" ->
                Binder.get(context.getEnvironment()).bind(NAME, String.class).orElse("0");
            case "count" -> orders.count();
            case "count-reference" -> Stream.of(orders).mapToDouble(Counter::count).sum();
            case "permits" -> permits.availablePermits();
            case "uptime" -> uptime.stop(timer) > 0;
            case "constants" ->
                SPLITTER.splitToList(SPACE.matcher(format.format(RATE)).replaceAll("")).getFirst();
            case "table" -> TABLE.get(1, 1);
            case "metered" -> {
              orders.increment();
              timer.record(Duration.ZERO);
              yield 100;
            }
            case "expiry" -> {
              int cents = buffer.getInt(0);
              PulseCache.expireAt(Instant.parse("2100-01-01T00:00:00Z"));
              yield cents;
            }
            case "expiring-bundle" -> expiringBundle.getMessage("cents", null, Locale.UK);
            case "expiring-messages" -> expiringMessages.getMessage("cents", null, Locale.UK);
            default -> messageSources.get(kind).getMessage("cents", null, Locale.UK);
          };
      return value.toString();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "options",
        "calendar",
        "headers",
        "users",
        "entries",
        "composed",
        "lazy",
        "swapped",
        "pair",
        "static-messages",
        "multimap",
        "product",
        "properties",
        "nested"
      })
  void doesNotCacheMutableObject(String kind) {
    String path = "/library/object/" + kind;
    for (int value = 1; value <= 2; value++) {
      back.getBean(ObjectController.class).setValue(kind, value);

      assertThat(readUncached("shared_state|unlisted_call", back, path)).isEqualTo("" + value);
      assertThat(getBody(front, "/relay?path=" + path)).isEqualTo("" + value);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "buffer",
        "text",
        "binder",
        "count",
        "count-reference",
        "permits",
        "uptime",
        "expiry",
        "expiring-messages",
        "expiring-bundle"
      })
  void doesNotCacheUntrackedState(String kind) {
    assertThat(readUncached("shared_state|unlisted_call", back, "/library/object/" + kind))
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"constants", "table", "metered", "bundle", "messages"})
  void cachesSafeResultAtCaller(String kind) {
    assertThat(waitForHit(front, "/relay?path=/library/safe-object/" + kind)).isEqualTo("100");
  }
}
