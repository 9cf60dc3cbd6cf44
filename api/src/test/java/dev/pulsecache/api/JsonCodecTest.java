package dev.pulsecache.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

  @Test
  void onlyDeeplyImmutableTypesAreShared() {
    assertThat(List.of(Catalog.class, Tree.class, Query.class, String.class))
        .allMatch(type -> Codec.json(type).isImmutable());
    assertThat(
            List.of(
                MutableList.class,
                MutableElements.class,
                Instant[].class,
                List.class,
                Object.class))
        .noneMatch(type -> Codec.json(type).isImmutable());
  }

  @Test
  void flatRecordEncodesAsJacksonDoes() {
    var mapper = CanonicalJson.createMapper();
    Codec<Flat> codec = Codec.json(Flat.class);
    assertThat(FlatRecordEncoder.tryCreate(Flat.class)).isNotNull();

    for (int code = -1; code < 300; code++) {
      var flat = new Flat(Long.MIN_VALUE >> code, code < 0 ? null : "a" + (char) code, code);
      assertThat(codec.encode(flat)).isEqualTo(mapper.writeValueAsBytes(flat));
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
