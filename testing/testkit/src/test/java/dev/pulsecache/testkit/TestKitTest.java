package dev.pulsecache.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.ForbiddenException;
import dev.pulsecache.api.Identity;
import dev.pulsecache.api.InvalidRequestException;
import dev.pulsecache.api.NotFoundException;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.UnauthenticatedException;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.WriteEndpoint;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The kit, and through it the context's clock, identity and failures. */
final class TestKitTest {
  record Session(String user, Instant end) {}

  static final Instant START = Instant.parse("2030-03-30T12:00:00Z");
  static final Instant SALE_END = START.plusSeconds(3600);
  static final Table<Integer> PRICES = Table.of("prices", Integer.class);
  static final Table<Session> SESSIONS = Table.of("sessions", Session.class);
  static final UpdateFunction<Integer, Integer, Integer> SET =
      UpdateFunction.of(
          "set",
          PRICES,
          Integer.class,
          Integer.class,
          (_, cents) -> {
            if (cents < 0) {
              throw new InvalidRequestException("the price is negative");
            }
            return new Update<>(cents, cents);
          });
  static final ReadEndpoint<String, Integer> GET_PRICE =
      ReadEndpoint.of("prices.get", String.class, Integer.class);
  static final ReadEndpoint<String, Integer> GET_TOTAL =
      ReadEndpoint.of("web.get_total", String.class, Integer.class);
  static final WriteEndpoint<Integer, Integer> SET_PRICE =
      WriteEndpoint.of("prices.set_milk", Integer.class, Integer.class).withIdentity();
  static final ReadEndpoint<Integer, String> GET_NAME =
      ReadEndpoint.of("users.get_name", Integer.class, String.class).withIdentity();
  static final ReadEndpoint<Integer, String> GET_PAGE =
      ReadEndpoint.of("web.get_page", Integer.class, String.class).withIdentity();
  static final ReadEndpoint<Integer, String> GET_PUBLIC_PAGE =
      ReadEndpoint.of("web.get_public_page", Integer.class, String.class);
  static final ReadEndpoint<String, LocalDate> GET_DATE =
      ReadEndpoint.of("web.get_date", String.class, LocalDate.class);
  static final ReadEndpoint<Integer, Instant> GET_TIME =
      ReadEndpoint.of("web.get_time", Integer.class, Instant.class);

  static final class Shop implements Application {
    @Override
    public void register(Registry registry) {
      registry.addUpdateFunction(SET);
      registry.addRead(
          GET_PRICE,
          (context, sku) ->
              context
                      .getStore()
                      .get(PRICES.getKey(sku))
                      .orElseThrow(() -> new NotFoundException(sku))
                  - (context.getClock().hasReached(SALE_END) ? 0 : 10));
      registry.addRead(GET_TOTAL, (context, sku) -> 2 * context.call(GET_PRICE, sku));
      registry.addWrite(
          SET_PRICE,
          (context, cents) -> {
            context.getIdentity().requireRole("admin");
            return context.getStore().update(PRICES.getKey("milk"), SET, cents);
          });
      registry.addRead(GET_NAME, (context, _) -> context.getIdentity().subject());
      registry.addRead(
          GET_PAGE, (context, id) -> context.call(GET_NAME, id) + context.call(GET_PRICE, "milk"));
      registry.addRead(GET_PUBLIC_PAGE, (context, id) -> context.call(GET_NAME, id));
      registry.addRead(GET_DATE, (context, zone) -> context.getClock().getDate(ZoneId.of(zone)));
      registry.addRead(
          GET_TIME,
          (context, minutes) ->
              minutes == 0
                  ? context.getClock().instant()
                  : context.getClock().getTime(Duration.ofMinutes(minutes)));
      registry.setAuthenticator(
          "Authorization",
          (context, token) -> {
            Session session =
                context
                    .getStore()
                    .get(SESSIONS.getKey(token))
                    .orElseThrow(() -> new NotFoundException(token));
            if (context.getClock().hasReached(session.end())) {
              throw new UnauthenticatedException("the session has ended");
            }
            return Identity.of(session.user());
          });
    }
  }

  @AutoClose private final TestKit kit = TestKit.builder(new Shop()).withTime(START).start();

  TestKitTest() {
    kit.put(PRICES.getKey("milk"), 100);
  }

  /** Each service first calls the next, or the store, after it has granted a lease itself. */
  @ParameterizedTest
  @ValueSource(ints = {2, 45})
  void cachesTheFirstCallOverEveryLink(int serviceCount) {
    List<ReadEndpoint<Integer, Integer>> chain =
        IntStream.range(0, serviceCount)
            .mapToObj(
                index -> ReadEndpoint.of("service" + index + ".get", Integer.class, Integer.class))
            .toList();
    Application application =
        registry ->
            chain.forEach(
                endpoint ->
                    registry.addRead(
                        endpoint,
                        (context, depth) -> {
                          int nextIndex = chain.indexOf(endpoint) + 1;
                          if (depth < nextIndex) {
                            return depth;
                          }
                          return nextIndex < serviceCount
                              ? context.call(chain.get(nextIndex), depth)
                              : context.getStore().get(PRICES.getKey("milk")).orElse(depth);
                        }));
    try (TestKit chainKit = TestKit.start(application)) {
      for (int depth = 1; depth <= serviceCount; depth++) {
        ReadEndpoint<Integer, Integer> first = chain.get(Math.max(0, depth - 4));
        assertThat(chainKit.assertMiss(first, depth)).isEqualTo(depth);
        assertThat(chainKit.assertHit(first, depth)).isEqualTo(depth);
      }
    }
  }

  @Test
  void cachesTheFirstCallAfterManyResultsThatNeverHit() {
    for (int index = 0; index < 100; index++) {
      String sku = "sku" + index;
      kit.put(PRICES.getKey(sku), 100);
      kit.call(GET_TOTAL, sku);
      kit.put(PRICES.getKey(sku), 200);
    }

    kit.call(GET_TOTAL, "milk");

    assertThat(kit.assertHit(GET_TOTAL, "milk")).isEqualTo(180);
  }

  @Test
  void secondCallHitsUntilItsRowChanges() {
    assertThat(kit.assertMiss(GET_TOTAL, "milk")).isEqualTo(180);
    assertThat(kit.assertHit(GET_TOTAL, "milk")).isEqualTo(180);
    assertThat(kit.assertHit(GET_PRICE, "milk")).isEqualTo(90);
    assertThat(kit.getRunCount(GET_PRICE)).isOne();

    kit.assertNotInvalidated(GET_TOTAL, "milk", () -> kit.put(PRICES.getKey("tea"), 1));
    kit.assertInvalidated(GET_TOTAL, "milk", () -> kit.put(PRICES.getKey("milk"), 110));
    kit.assertInvalidated(GET_TOTAL, "salt", () -> kit.put(PRICES.getKey("salt"), 20));

    assertThat(kit.call(GET_TOTAL, "milk")).isEqualTo(200);
    assertThat(kit.get(PRICES.getKey("milk"))).hasValue(110);
  }

  @Test
  void failedAssertionNamesTheCallAndTheReason() {
    assertThatThrownBy(() -> kit.assertHit(GET_TOTAL, "milk"))
        .hasMessage("web.get_total(milk) is not cached");
    assertThatThrownBy(() -> kit.assertInvalidated(GET_TOTAL, "milk", () -> {}))
        .hasMessage("web.get_total(milk) is cached after the action");
    assertThatThrownBy(() -> kit.assertInvalidated(GET_TIME, 0, () -> {}))
        .hasMessage("web.get_time(0) is not cached before the action (nondeterministic)");
  }

  @Test
  void clockReadExpiresEveryDerivedResult() {
    kit.assertNotInvalidated(GET_TOTAL, "milk", () -> kit.advanceTime(Duration.ofMinutes(59)));
    kit.assertInvalidated(GET_TOTAL, "milk", () -> kit.advanceTime(Duration.ofMinutes(1)));
    kit.assertNotInvalidated(GET_TOTAL, "milk", () -> kit.advanceTime(Duration.ofDays(1000)));

    assertThat(kit.call(GET_TOTAL, "milk")).isEqualTo(200);
  }

  @Test
  void dateExpiresAtMidnightOfItsZone() {
    kit.assertInvalidated(GET_DATE, "Europe/Berlin", () -> kit.advanceTime(Duration.ofHours(11)));
    // Daylight saving time shortens this day to 23 hours.
    kit.assertNotInvalidated(
        GET_DATE, "Europe/Berlin", () -> kit.advanceTime(Duration.ofHours(22)));
    kit.assertInvalidated(GET_DATE, "Europe/Berlin", () -> kit.advanceTime(Duration.ofHours(1)));

    assertThat(kit.call(GET_DATE, "Europe/Berlin")).isEqualTo("2030-04-01");
  }

  @Test
  void roundedTimeExpiresAtTheNextMultiple() {
    kit.advanceTime(Duration.ofMinutes(7));

    assertThat(kit.call(GET_TIME, 5)).isEqualTo(START.plusSeconds(300));
    kit.assertInvalidated(GET_TIME, 5, () -> kit.advanceTime(Duration.ofMinutes(3)));
    assertThat(kit.call(GET_TIME, 0)).isEqualTo(kit.getTime());
  }

  @Test
  void identityIsPartOfTheKeyOnlyWhereItIsDeclared() {
    TestClient first = kit.createClient(Identity.of("a\nb"));
    TestClient second = kit.createClient(Identity.of("c"));

    assertThat(first.assertMiss(GET_PAGE, 1)).isEqualTo("a\nb90");
    assertThat(second.assertMiss(GET_PAGE, 1)).isEqualTo("c90");
    assertThat(first.assertHit(GET_PAGE, 1)).isEqualTo("a\nb90");
    assertThat(kit.createClient(Identity.of("c", "admin")).isCached(GET_PAGE, 1)).isFalse();
    assertThat(kit.getRunCount(GET_PRICE)).isOne();
  }

  @Test
  void sharedResultCannotDependOnAnIdentity() {
    assertThatThrownBy(() -> kit.createClient(Identity.of("a")).call(GET_PUBLIC_PAGE, 1))
        .isInstanceOf(ServiceException.class)
        .satisfies(e -> assertThat(e.getSuppressed()[0]).hasMessageContaining("withIdentity()"));
  }

  @Test
  void authenticationEndsWithItsSession() {
    for (String token : List.of("revoked", "expired")) {
      kit.put(SESSIONS.getKey(token), new Session("a", SALE_END));
      assertThat(kit.authenticate(token)).isEqualTo(Identity.of("a"));
    }

    kit.delete(SESSIONS.getKey("revoked"));
    assertThatThrownBy(() -> kit.authenticate("revoked"))
        .isInstanceOf(UnauthenticatedException.class);
    kit.advanceTime(Duration.ofHours(1));
    assertThatThrownBy(() -> kit.authenticate("expired")).hasMessage("the session has ended");
  }

  @Test
  void refusalsKeepTheirType() {
    TestClient admin = kit.createClient(Identity.of("a", "admin"));

    assertThatThrownBy(() -> kit.createClient(Identity.of("b")).call(SET_PRICE, 1))
        .isInstanceOf(ForbiddenException.class);
    assertThatThrownBy(() -> admin.call(SET_PRICE, -1))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessage("the price is negative");
    assertThat(admin.call(SET_PRICE, 5)).isEqualTo(5);
  }

  @Test
  void callerLearnsWhichLimitACalleeExceeded() {
    assertThatThrownBy(() -> kit.call(GET_TOTAL, "k".repeat(5000)))
        .isInstanceOfSatisfying(
            ServiceException.class,
            e -> assertThat(e.getKind()).isEqualTo(ServiceException.Kind.LIMIT_EXCEEDED))
        .hasMessageEndingWith("key length in bytes is 5009, above the limit of 4096");
    var batch = new Batch();
    for (int index = 0; index <= 10_000; index++) {
      batch.put(PRICES.getKey("milk"), index);
    }
    assertThatThrownBy(() -> kit.runWithStore(store -> store.commit(batch)))
        .hasMessageContaining("limit of 10000");
  }

  @Test
  void refusesResponseThatWouldNotReadBack() {
    record Detail(Object value) {}
    var endpoint = ReadEndpoint.of("web.get_detail", Integer.class, Detail.class);
    Application application =
        registry ->
            registry.addRead(
                endpoint, (_, key) -> new Detail(key == 0 ? DayOfWeek.MONDAY : "text"));

    try (TestKit detailKit = TestKit.start(application)) {
      assertThatThrownBy(() -> detailKit.call(endpoint, 0))
          .hasMessageContaining("would not read back");
      assertThat(detailKit.call(endpoint, 1)).isEqualTo(new Detail("text"));
    }
  }

  @Test
  void stubReplacesAHandlerAndMayBlock() {
    var builder =
        TestKit.builder(new Shop())
            .withStub(
                GET_PRICE,
                (_, _) -> {
                  Thread.sleep(200);
                  return 7;
                });

    try (TestKit stubbed = builder.start()) {
      assertThat(stubbed.call(GET_TOTAL, "milk")).isEqualTo(14);
      assertThat(stubbed.get(PRICES.getKey("milk"))).isEmpty();
    }
  }
}
