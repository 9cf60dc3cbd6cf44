package dev.pulsecache.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.Identity;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.UnauthenticatedException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The kit gives the verdicts of production, with no JVM option. */
class UnlistedCodeTest {
  private static final Table<Integer> PRICES = Table.of("prices", Integer.class);
  private static final ReadEndpoint<String, Integer> GET_PRICE =
      ReadEndpoint.of("prices.get_price", String.class, Integer.class);
  private static final ReadEndpoint<String, Integer> GET_TOTAL =
      ReadEndpoint.of("cart.get_total", String.class, Integer.class);

  private final Semaphore permits = new Semaphore(0);

  private final Application application =
      registry -> {
        registry.addRead(
            GET_PRICE,
            (context, sku) ->
                permits.tryAcquire(30, TimeUnit.MILLISECONDS)
                    ? context.getStore().get(PRICES.getKey(sku)).orElseThrow()
                    : -1);
        registry.addRead(GET_TOTAL, (context, sku) -> context.call(GET_PRICE, sku));
      };

  record Receipt(int totalCents) {
    @Override
    public int totalCents() {
      return totalCents + (int) (System.nanoTime() % 2);
    }
  }

  @Test
  void doesNotCacheFallbackOrItsCaller() {
    try (TestKit kit = TestKit.start(application)) {
      kit.put(PRICES.getKey("milk"), 120);
      assertThat(kit.call(GET_TOTAL, "milk")).isEqualTo(-1);

      assertThatThrownBy(() -> kit.assertHit(GET_TOTAL, "milk"))
          .hasMessageContainingAll("prices.get_price", "UnlistedCodeTest.permits", "trusted_calls");
      permits.release();
      assertThat(kit.call(GET_TOTAL, "milk")).isEqualTo(120);
    }
  }

  @Test
  void cachesDeclaredCall() {
    permits.release();
    try (TestKit kit =
        TestKit.builder(application)
            .withTrustedCalls("java.util.concurrent.Semaphore.tryAcquire")
            .start()) {
      kit.put(PRICES.getKey("milk"), 120);
      kit.call(GET_TOTAL, "milk");

      assertThat(kit.assertHit(GET_TOTAL, "milk")).isEqualTo(120);
    }
  }

  @Test
  void refusesMalformedDeclaration() {
    assertThatThrownBy(() -> TestKit.builder(application).withTrustedCalls("now()").start())
        .hasMessageContaining("application.trusted_calls[0] is \"now()\"");
  }

  @Test
  void checksAccessorThatCodecCalls() {
    var endpoint = ReadEndpoint.of("cart.get_receipt", String.class, Receipt.class);
    try (TestKit kit =
        TestKit.start(registry -> registry.addRead(endpoint, (_, _) -> new Receipt(1)))) {
      assertThatThrownBy(() -> kit.assertInvalidated(endpoint, "a", () -> {}))
          .hasMessageContaining("java.lang.System.nanoTime");
    }
  }

  private static TestKit startWithInitialPrices(Function<Key<Integer>, Integer> function) {
    return TestKit.start(
        registry -> {
          registry.addInitialValues(PRICES, function);
          registry.addRead(
              GET_PRICE,
              (context, sku) -> context.getStore().get(PRICES.getKey(sku)).orElseThrow());
        });
  }

  @Test
  void cachesDeterministicInitialValue() {
    try (TestKit kit = startWithInitialPrices(key -> key.getString(0).length())) {
      kit.call(GET_PRICE, "milk");

      assertThat(kit.assertHit(GET_PRICE, "milk")).isEqualTo(4);
    }
  }

  @Test
  void doesNotCacheInitialValueOfSharedStateUntilRowIsWritten() {
    try (TestKit kit = startWithInitialPrices(_ -> permits.availablePermits())) {
      assertThat(kit.call(GET_PRICE, "milk")).isEqualTo(0);
      permits.release();

      assertThatThrownBy(() -> kit.assertHit(GET_PRICE, "milk"))
          .hasMessageContainingAll("table prices", "UnlistedCodeTest.permits");
      assertThat(kit.call(GET_PRICE, "milk")).isEqualTo(1);
      kit.put(PRICES.getKey("milk"), 120);
      kit.call(GET_PRICE, "milk");
      assertThat(kit.assertHit(GET_PRICE, "milk")).isEqualTo(120);
    }
  }

  @Test
  void dropsResultsAtChangeOfDefaultLocale() {
    var endpoint = ReadEndpoint.of("prices.format_price", Double.class, String.class);
    Locale original = Locale.getDefault();
    Locale.setDefault(Locale.US);
    try (TestKit kit =
        TestKit.start(
            registry -> registry.addRead(endpoint, (_, price) -> "%.1f".formatted(price)))) {
      kit.call(endpoint, 1.5);
      assertThat(kit.assertHit(endpoint, 1.5)).isEqualTo("1.5");

      Locale.setDefault(Locale.GERMANY);
      assertThat(kit.call(endpoint, 1.5)).isEqualTo("1,5");
      assertThat(kit.assertHit(endpoint, 1.5)).isEqualTo("1,5");
      Locale.setDefault(Locale.US);
      assertThat(kit.call(endpoint, 1.5)).isEqualTo("1.5");
    } finally {
      Locale.setDefault(original);
    }
  }

  @Test
  void checksAuthenticator() {
    Set<String> tokens = new HashSet<>(Set.of("token"));
    Application withAuthenticator =
        registry ->
            registry.setAuthenticator(
                "Authorization",
                (_, token) -> {
                  if (!tokens.contains(token)) {
                    throw new UnauthenticatedException("the token is not valid");
                  }
                  return Identity.of("user");
                });
    try (TestKit kit = TestKit.start(withAuthenticator)) {
      kit.authenticate("token");
      tokens.clear();

      assertThatThrownBy(() -> kit.authenticate("token"))
          .isInstanceOf(UnauthenticatedException.class);
    }
  }
}
