package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.pulsecache.api.Codec;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Currency;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JsonCodecTest {
  record Item(String name, Set<String> tags) {}

  record Catalog(Set<Item> items, Map<String, List<Integer>> prices, Optional<Instant> end) {}

  record Query(
      long store,
      String text,
      List<Integer> ids,
      Optional<Integer> limit,
      @Nullable String cursor) {}

  record Flat(long store, String name, int count) {}

  record Delivery(OffsetDateTime start, ZonedDateTime end) {}

  record Offer(List<BigDecimal> prices, Optional<String> label) {}

  enum Dollar {
    CANADIAN,
    UNITED_STATES;

    @Override
    public String toString() {
      return "$";
    }
  }

  record Tree(List<Tree> children) {}

  record MutableList(ArrayList<String> names) {}

  record MutableElements(List<StringBuilder> names) {}

  record MutableCopy(List<String> names) {
    MutableCopy {
      names = new ArrayList<>(names);
    }
  }

  record ImmutableCopy(List<String> names) {
    ImmutableCopy {
      names = List.copyOf(names);
    }
  }

  record Shelf(Map<String, MutableCopy> carts) {}

  record Holidays(@JsonFormat(pattern = "dd.MM.yyyy") Set<LocalDate> days) {}

  private static Catalog createCatalog(List<String> names) {
    Set<Item> items = new LinkedHashSet<>();
    Map<String, List<Integer>> prices = new LinkedHashMap<>();
    for (String name : names) {
      items.add(new Item(name, new LinkedHashSet<>(names)));
      prices.put(name, List.of(2, 1));
    }
    return new Catalog(items, prices, Optional.of(Instant.EPOCH));
  }

  @Test
  void encodingIgnoresIterationOrder() {
    Codec<Catalog> codec = Codec.json(Catalog.class);
    Catalog catalog = createCatalog(List.of("b", "a\"", "c"));

    byte[] bytes = codec.encode(catalog);

    assertThat(bytes).isEqualTo(codec.encode(createCatalog(List.of("c", "b", "a\""))));
    assertThat(codec.decode(bytes)).isEqualTo(catalog);
  }

  @Test
  void timesKeepTheirOffsetAndZone() {
    Codec<Delivery> codec = Codec.json(Delivery.class);
    var end = ZonedDateTime.parse("2030-01-08T23:30-05:00[America/New_York]");
    var delivery = new Delivery(end.toOffsetDateTime(), end);

    assertThat(codec.decode(codec.encode(delivery))).isEqualTo(delivery);
  }

  @Test
  void enumConstantsWithEqualTextHaveDistinctEncodings() {
    Codec<Dollar> codec = Codec.json(Dollar.class);

    assertThat(List.of(Dollar.values()))
        .map(dollar -> codec.decode(codec.encode(dollar)))
        .containsExactly(Dollar.values());
  }

  @Test
  void parametersKeepDecimalDigitsAndBracketsInText() {
    Offer offer =
        Codec.json(Offer.class)
            .decodeParameters(
                Map.of(
                    "prices", List.of("[19.90,12345678901234567.89]"), "label", List.of("[sale]")));

    assertThat(offer.prices())
        .map(BigDecimal::toString)
        .containsExactly("19.90", "12345678901234567.89");
    assertThat(offer.label()).contains("[sale]");
  }

  @Test
  void decodedCollectionsAreUnmodifiableAtEveryDepth() {
    Codec<Catalog> codec = Codec.json(Catalog.class);

    Catalog catalog = codec.decode(codec.encode(createCatalog(List.of("a"))));

    assertThat(catalog.items()).isUnmodifiable();
    assertThat(catalog.items().iterator().next().tags()).isUnmodifiable();
    assertThat(catalog.prices()).isUnmodifiable();
    assertThat(catalog.prices().get("a")).isUnmodifiable();
  }

  private static <T> boolean isShareable(Class<T> type, String json) {
    Codec<T> codec = Codec.json(type);
    return codec.isShareable(codec.decode(json.getBytes(UTF_8)));
  }

  @Test
  void sharesDeeplyImmutableValues() {
    String catalog =
        new String(Codec.json(Catalog.class).encode(createCatalog(List.of("a", "b"))), UTF_8);

    assertThat(isShareable(Catalog.class, catalog)).isTrue();
    assertThat(isShareable(Tree.class, "{\"children\":[{\"children\":[]}]}")).isTrue();
    assertThat(isShareable(ImmutableCopy.class, "{\"names\":[\"a\"]}")).isTrue();
  }

  @Test
  void doesNotShareValueWithMutablePart() {
    assertThat(List.of(MutableList.class, MutableElements.class, MutableCopy.class))
        .noneMatch(type -> isShareable(type, "{\"names\":[\"a\"]}"));
    assertThat(isShareable(Shelf.class, "{\"carts\":{\"a\":{\"names\":[]}}}")).isFalse();
    assertThat(isShareable(Instant[].class, "[]")).isFalse();
  }

  record KeyedMaps(
      Map<Currency, Integer> currencies,
      Map<Locale, Integer> locales,
      Map<BigDecimal, Integer> decimals,
      Map<Integer, Integer> integers) {}

  @Test
  void sortsEveryKindOfMapKey() {
    var reversed = new TreeMap<Integer, Integer>(Comparator.reverseOrder());
    reversed.putAll(Map.of(2, 0, 10, 0));
    var maps =
        new KeyedMaps(
            createMap(Currency.getInstance("USD"), Currency.getInstance("EUR")),
            createMap(Locale.US, Locale.GERMANY),
            createMap(new BigDecimal("1.00"), new BigDecimal("1.0")),
            reversed);

    assertThat(Codec.json(KeyedMaps.class).encode(maps))
        .asString(UTF_8)
        .isEqualTo(
            "{\"currencies\":{\"EUR\":0,\"USD\":0},\"locales\":{\"de-DE\":0,\"en-US\":0},"
                + "\"decimals\":{\"1.0\":0,\"1.00\":0},\"integers\":{\"2\":0,\"10\":0}}");
  }

  @Test
  void sortsKeysOfMixedTypesButRefusesThemBecauseTheyDecodeAsText() {
    Map<Object, Integer> map = createMap("a", 1);

    assertThat(CanonicalJson.MAPPER.writeValueAsString(map)).isEqualTo("{\"1\":0,\"a\":0}");
    assertThatThrownBy(() -> Codec.json(Object.class).encode(map))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static <K> Map<K, Integer> createMap(K firstKey, K secondKey) {
    Map<K, Integer> map = new LinkedHashMap<>();
    map.put(firstKey, 0);
    map.put(secondKey, 0);
    return map;
  }

  @Test
  void annotationsOfSetApplyToItsElements() {
    Codec<Holidays> codec = Codec.json(Holidays.class);
    var holidays = new Holidays(Set.of(LocalDate.of(2030, 1, 2), LocalDate.of(2030, 1, 1)));

    assertThat(codec.encode(holidays))
        .asString(UTF_8)
        .isEqualTo("{\"days\":[\"01.01.2030\",\"02.01.2030\"]}");
    assertThat(codec.decode(codec.encode(holidays))).isEqualTo(holidays);
  }

  @Test
  void flatRecordEncodesAsJacksonDoes() {
    var mapper = CanonicalJson.MAPPER;
    Codec<Flat> codec = Codec.json(Flat.class);

    for (int code = -1; code < 300; code++) {
      var flat = new Flat(Long.MIN_VALUE >> code, code < 0 ? null : "a" + (char) code, code);
      assertThat(codec.encode(flat)).isEqualTo(mapper.writeValueAsBytes(flat));
    }
  }

  /** These bytes are cache keys and stored rows, so they must be the same in every release. */
  @Test
  void flatRecordKeepsTheBytesOfEarlierReleases() {
    Codec<Flat> codec = Codec.json(Flat.class);

    for (char character = ' '; character <= '~'; character++) {
      if (character != '"' && character != '\\' && character != '/') {
        assertThat(codec.encode(new Flat(Long.MIN_VALUE, "a" + character, 7)))
            .asString(UTF_8)
            .isEqualTo("{\"store\":-9223372036854775808,\"name\":\"a%c\",\"count\":7}", character);
      }
    }
  }

  @Test
  void decodesQueryParameters() {
    var parameters =
        Map.of("store", List.of("7"), "text", List.of("[milk"), "ids", List.of("1", "2"));

    assertThat(Codec.json(Query.class).decodeParameters(parameters))
        .isEqualTo(new Query(7, "[milk", List.of(1, 2), Optional.empty(), null));
    assertThat(Codec.json(int[].class).decodeParameters(Map.of("value", List.of("[1,2]"))))
        .containsExactly(1, 2);
    assertThat(Codec.json(Void.class).decodeParameters(Map.of())).isNull();
  }

  @Test
  void errorNamesTheParameter() {
    Codec<Query> codec = Codec.json(Query.class);

    assertThatThrownBy(() -> codec.decodeParameters(Map.of()))
        .hasMessage("missing parameter 'store'");
    assertThatThrownBy(() -> codec.decodeParameters(Map.of("shop", List.of("1"))))
        .hasMessageStartingWith("unknown parameter 'shop'");
    for (String store : List.of("seven", "1.5", "99999999999999999999", "")) {
      assertThatThrownBy(
              () ->
                  codec.decodeParameters(
                      Map.of("store", List.of(store), "text", List.of(""), "ids", List.of("[]"))))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContainingAll("'store'", store);
    }
  }

  @Test
  void rejectsMalformedBytes() {
    for (String json : List.of("", "null", "{", "{\"name\":\"a\"} 1")) {
      assertThatThrownBy(() -> Codec.json(Item.class).decode(json.getBytes(UTF_8)))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }
}
