package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonProperty.Access;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.pulsecache.api.Codec;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A value either reads back as it was written, or its encoding is refused. */
class RoundTripTest {
  record Stock(int available, int reserved) {
    public int getAvailable() {
      return available - reserved;
    }
  }

  record Net(int cents, int tax) {
    @Override
    public int cents() {
      return cents - tax;
    }
  }

  static final class Cart {
    private final List<String> skus = new ArrayList<>();

    public List<String> getSkus() {
      return skus;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Event {}

  interface Payment {
    record Completed(long cents) implements Event {}
  }

  interface Refund {
    record Completed(long cents) implements Event {}
  }

  record Ledger(List<Event> events) {}

  record Sku(String code) {
    @Override
    public String toString() {
      return "SKU-" + code;
    }
  }

  record Quantities(Map<Sku, Integer> bySku) {}

  record Attributes(Map<String, Object> byName) {}

  record Audit(Timestamp time) {}

  record Slots(BitSet booked) {}

  record Stocks(Set<Stock> all) {}

  static final class Bean {
    public int[] sizes = {};
    public Collection<String> tags = List.of();
    @JsonIgnore public int ignored;
    transient int cachedHash;
  }

  record Beans(Set<Bean> all) {}

  record Filter(String tag, Set<Filter> allOf) {}

  record Search(@JsonProperty("max_cents") int maxCents) {}

  static final class PriceChange {
    public int cents;
    public @Nullable String note;
  }

  record Order(@JsonProperty(value = "order_id", access = Access.READ_ONLY) long id) {}

  record Account(@JsonProperty(access = Access.WRITE_ONLY) String password, int age) {}

  @JsonIgnoreProperties(value = "total", allowGetters = true)
  record Invoice(int total) {}

  static final class Ticket {
    @JsonProperty(access = Access.READ_ONLY)
    public long number;
  }

  record Shelf(String sku, int stock) {
    @JsonIgnore
    public boolean isStock() {
      return stock > 0;
    }
  }

  @SuppressWarnings("serial")
  static final class Basket extends ArrayList<String> {
    public @Nullable String coupon;
  }

  record Coupons(SortedMap<String, Long> centsByCode) {}

  static final class Parent {
    @JsonManagedReference public ArrayList<Child> children = new ArrayList<>();
  }

  static final class Child {
    @JsonBackReference public @Nullable Parent parent;
    public @Nullable String password;
    private int cachedHash;

    @JsonIgnore
    public int getCachedHash() {
      return cachedHash;
    }
  }

  record Review(@JsonIgnoreProperties("password") List<Child> authors) {}

  static final class Counted {
    static final AtomicInteger comparisonCount = new AtomicInteger();

    public @Nullable CountedList id;
  }

  /** The comparator calls {@link #size} in each comparison of its owner. */
  @SuppressWarnings("serial")
  static final class CountedList extends ArrayList<Integer> {
    @Override
    public int size() {
      Counted.comparisonCount.incrementAndGet();
      return super.size();
    }
  }

  record CountedSet(Set<Counted> all) {}

  record Box<T>(T content) {}

  record History(
      SequencedSet<String> viewed,
      List<SequencedMap<String, Set<String>>> rankings,
      Box<LinkedHashSet<String>> boxed) {}

  static Stream<Arguments> listLossyValues() {
    var ticket = new Ticket();
    ticket.number = 7;
    var basket = new Basket();
    basket.coupon = "SAVE10";
    var cart = new Cart();
    cart.getSkus().add("milk");
    return Stream.of(
        Arguments.of(new Stock(10, 3), "available"),
        Arguments.of(new Net(10, 3), "cents"),
        Arguments.of(cart, "skus"),
        Arguments.of(new Order(7), "id"),
        Arguments.of(new Account("secret", 30), "password"),
        Arguments.of(new Invoice(7), "total"),
        Arguments.of(ticket, "number"),
        Arguments.of(new Shelf("tea", 7), "stock"),
        Arguments.of(basket, "coupon"),
        Arguments.of(new Coupons(new TreeMap<>(String.CASE_INSENSITIVE_ORDER)), "centsByCode"),
        Arguments.of(new Attributes(Map.of("price", new BigDecimal("19.99"))), "byName"),
        Arguments.of(
            new Ledger(List.of(new Payment.Completed(9), new Refund.Completed(2))), "events"),
        Arguments.of(new Quantities(Map.of(new Sku("17"), 2)), "bySku"),
        Arguments.of(new Attributes(Map.of("price", new BigDecimal("19.90"))), "byName"),
        Arguments.of(new Audit(Timestamp.from(Instant.ofEpochSecond(1, 123_456_000))), "time"),
        Arguments.of(new Slots(BitSet.valueOf(new long[] {5})), "booked"),
        Arguments.of(new Stocks(Set.of(new Stock(10, 3))), "all"));
  }

  @SuppressWarnings("unchecked")
  private static byte[] encodeValue(Object value) {
    return Codec.json((Class<Object>) value.getClass()).encode(value);
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("listLossyValues")
  void refusesValueThatWouldChange(Object value, String field) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> encodeValue(value))
        .withMessageContainingAll(value.getClass().getName(), "." + field);
  }

  @Test
  void acceptsEquivalentValueWithoutEquals() {
    var bean = new Bean();
    bean.sizes = new int[] {1, 2};
    bean.tags = new LinkedHashSet<>(List.of("b", "a"));
    bean.ignored = 1;
    bean.cachedHash = 1;

    assertThat(encodeValue(new Beans(Set.of(bean, new Bean())))).isNotEmpty();
    assertThat(
            encodeValue(new Attributes(Map.of("count", 5, "ratio", 0.1, "ids", List.of(1L << 40)))))
        .isNotEmpty();
  }

  @Test
  void acceptsBackReferencesAndIgnoredFields() {
    var parent = new Parent();
    var child = new Child();
    child.parent = parent;
    child.cachedHash = 1;
    parent.children.add(child);
    var author = new Child();
    author.password = "secret";

    assertThat(encodeValue(parent)).isNotEmpty();
    assertThat(encodeValue(new Review(List.of(author)))).asString(UTF_8).doesNotContain("secret");
  }

  @Test
  void comparesSetWithoutEqualsInLinearTime() {
    Set<Counted> elements = new HashSet<>();
    for (int id = 0; id < 1000; id++) {
      var element = new Counted();
      element.id = new CountedList();
      element.id.add(id);
      elements.add(element);
    }

    assertThat(encodeValue(new CountedSet(elements))).isNotEmpty();
    assertThat(Counted.comparisonCount).hasValueLessThan(50 * elements.size());
  }

  @Test
  void retainsNoLongJsonName() {
    Codec<Attributes> codec = Codec.json(Attributes.class);
    byte[] json = codec.encode(new Attributes(Map.of("a".repeat(40_000), 1)));
    // If the table is full, this clears it.
    var _ = codec.decode(json);
    var name = new WeakReference<>(codec.decode(json).byName().keySet().iterator().next());
    var requestName =
        new WeakReference<>(codec.decodeRequestBody(json).byName().keySet().iterator().next());

    System.gc();

    assertThat(name.refersTo(null)).isTrue();
    assertThat(requestName.refersTo(null)).isTrue();
  }

  @Test
  void keepsOrderOnlyOfDeclaredSequencedTypes() {
    SequencedMap<String, Set<String>> ranking = new LinkedHashMap<>();
    ranking.put("z", new LinkedHashSet<>(List.of("d", "c")));
    ranking.put("y", Set.of());
    var history =
        new History(
            new LinkedHashSet<>(List.of("tea", "caviar")),
            List.of(ranking),
            new Box<>(new LinkedHashSet<>(List.of("b", "a"))));
    Codec<History> codec = Codec.json(History.class);

    byte[] json = codec.encode(history);

    assertThat(json)
        .asString(UTF_8)
        .isEqualTo(
            "{\"viewed\":[\"tea\",\"caviar\"],\"rankings\":[{\"z\":[\"c\",\"d\"],\"y\":[]}],"
                + "\"boxed\":{\"content\":[\"b\",\"a\"]}}");
    assertThat(codec.decode(json).viewed()).containsExactly("tea", "caviar");
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void encodesDeeplyNestedSets() {
    var filter = new Filter("leaf", Set.of());
    for (int depth = 0; depth < 40; depth++) {
      filter = new Filter("node", Set.of(filter, new Filter("other", Set.of())));
    }

    assertThat(encodeValue(filter)).isNotEmpty();
  }

  @Test
  void queryParameterHasJsonName() {
    assertThat(Codec.json(Search.class).decodeParameters(Map.of("max_cents", List.of("150"))))
        .isEqualTo(new Search(150));
  }

  @Test
  void requestClassRefusesMissingField() {
    Codec<PriceChange> codec = Codec.json(PriceChange.class);

    assertThat(codec.decodeRequestBody("{\"cents\":5}".getBytes(UTF_8)).cents).isEqualTo(5);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> codec.decodeRequestBody("{}".getBytes(UTF_8)))
        .withMessageContaining("cents");
  }

  record RecentItems(Object day, SequencedSet<String> names) {}

  @Test
  void keepsSequencedOrderInJsonThatWouldNotReadBack() {
    var value = new RecentItems(DayOfWeek.MONDAY, new LinkedHashSet<>(List.of("pear", "apple")));

    assertThatThrownBy(() -> Codec.json(RecentItems.class).encode(value))
        .isInstanceOfSatisfying(
            RoundTripException.class,
            e -> assertThat(e.getJson()).asString(UTF_8).containsSubsequence("pear", "apple"));
  }

  static final class HashedName {
    public String name = "";
    private int hash;

    @Override
    public int hashCode() {
      if (hash == 0) {
        hash = name.hashCode();
      }
      return hash;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof HashedName hashed && hashed.name.equals(name);
    }
  }

  static final class DistinctNames {
    public List<HashedName> names = List.of(new HashedName());

    public void setNames(List<HashedName> names) {
      this.names = List.copyOf(new LinkedHashSet<>(names));
    }
  }

  @Test
  void acceptsHashCodeThatOnlyDecodingCaches() {
    var value = new DistinctNames();
    value.names.getFirst().name = "milk";

    assertThat(encodeValue(value)).asString(UTF_8).contains("milk");
  }

  @Test
  void acceptsCachedHashCode() {
    var value = new HashedName();
    value.name = "milk";
    var _ = value.hashCode();
    Codec<HashedName> codec = Codec.json(HashedName.class);

    assertThat(codec.decode(codec.encode(value))).isEqualTo(value);
  }
}
