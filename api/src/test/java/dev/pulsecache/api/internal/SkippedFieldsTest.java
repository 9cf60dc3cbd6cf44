package dev.pulsecache.api.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.pulsecache.api.Codec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A value of another version decodes to what its writer meant, or is refused. */
class SkippedFieldsTest {
  record Name(String name) {}

  record Product(String name, int cents) {}

  record Renamed(String name, @JsonAlias("cents") int priceCents) {}

  record Extended(String name, int cents, @Nullable String currency) {}

  @JsonIgnoreProperties("cents")
  record Replaced(String name, int stock) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Sparse(String name, @Nullable String note) {}

  record Catalog(Map<String, List<Product>> shelves) {}

  record RenamedCatalog(Map<String, List<Renamed>> shelves) {}

  static final class ProductBean {
    public @Nullable String name;
    public int cents;
  }

  private static final Product CAKE = new Product("cake", 499);

  @SuppressWarnings("unchecked")
  private static byte[] encodeValue(Object value) {
    return Codec.json((Class<Object>) value.getClass()).encode(value);
  }

  private static <T> T convertValue(Object value, Class<T> type) {
    return JsonCodec.decodeResponse(Codec.json(type), encodeValue(value));
  }

  @Test
  void refusesFieldThatAnotherVersionHasRenamed() {
    var renamed = new Renamed("cake", 499);

    for (Map.Entry<Object, Class<?>> read :
        List.<Map.Entry<Object, Class<?>>>of(
            Map.entry(renamed, Product.class),
            Map.entry(renamed, ProductBean.class),
            Map.entry(renamed, SparseProduct.class),
            Map.entry(new RenamedCatalog(Map.of("a", List.of(renamed))), Catalog.class))) {
      assertThatThrownBy(() -> convertValue(read.getKey(), read.getValue()))
          .isInstanceOf(TypeConflictException.class)
          .hasMessageContainingAll("lacks the field 'cents'", "'priceCents'");
    }
  }

  @SuppressWarnings("unchecked")
  private static <T> T convertRow(Object value, Class<T> type) {
    byte[] row = JsonCodec.encodeRow(Codec.json((Class<Object>) value.getClass()), value);
    return Codec.json(type).decode(row);
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record SparseProduct(String name, int cents) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record LenientProduct(String name, int cents) {}

  record OptionalProduct(String name, Optional<Integer> cents) {}

  record RolledBack(String name, @JsonAlias("priceCents") int cents) {}

  record Stocked(String name, int stock) {}

  @Test
  void refusesRowWhoseWriterHasAnAliasForTheMissingField() {
    var renamed = new Renamed("cake", 499);

    for (Class<?> type :
        List.of(Product.class, SparseProduct.class, LenientProduct.class, OptionalProduct.class)) {
      assertThatThrownBy(() -> convertRow(renamed, type))
          .hasMessageContaining("renamed the field 'cents'");
    }
    assertThatThrownBy(
            () -> convertRow(new RenamedCatalog(Map.of("a", List.of(renamed))), Catalog.class))
        .hasMessageContaining("renamed the field 'cents'");
    assertThat(convertRow(renamed, Renamed.class)).isEqualTo(renamed);
    assertThat(convertRow(renamed, RolledBack.class)).isEqualTo(new RolledBack("cake", 499));
  }

  @Test
  void readsRowThatHasOneAddedFieldAndLacksAnother() {
    assertThat(convertRow(CAKE, Stocked.class)).isEqualTo(new Stocked("cake", 0));
  }

  @Test
  void readsAddedRemovedAndAliasedFields() {
    var extended = new Extended("cake", 499, "EUR");

    assertThat(convertValue(extended, Product.class)).isEqualTo(CAKE);
    assertThat(convertValue(CAKE, Extended.class)).isEqualTo(new Extended("cake", 499, null));
    assertThat(convertValue(extended, Renamed.class)).isEqualTo(new Renamed("cake", 499));
    assertThat(convertValue(CAKE, Replaced.class)).isEqualTo(new Replaced("cake", 0));
    record Noted(String name, String note) {}
    record Colored(String name, String color) {}
    assertThat(convertValue(new Colored("cake", "red"), Noted.class))
        .isEqualTo(new Noted("cake", null));
    assertThat(convertValue(CAKE, Sparse.class)).isEqualTo(new Sparse("cake", null));
  }

  @Test
  void refusesRequestWithValueThatTheHandlerWouldIgnore() {
    Codec<Product> codec = Codec.json(Product.class);

    assertThatThrownBy(
            () -> JsonCodec.decodeArgument(codec, encodeValue(new Extended("cake", 499, "EUR"))))
        .isInstanceOf(TypeConflictException.class)
        .hasMessageContaining("'currency'");
    assertThat(JsonCodec.decodeArgument(codec, encodeValue(new Extended("cake", 499, null))))
        .isEqualTo(CAKE);
  }

  @Test
  @ExpectedToFail(
      value = "Without an alias, a rename looks like one removed and one added field",
      withExceptions = AssertionError.class)
  void refusesRowWithFieldThatIsRenamedWithoutAlias() {
    assertThatThrownBy(() -> convertRow(new Stocked("cake", 499), Product.class))
        .isInstanceOf(TypeConflictException.class);
  }

  record Helpful(String name, int cents) {
    public String getLabel() {
      return name + cents;
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "The output of a caller's new getter looks like a field that the handler would ignore",
      withExceptions = TypeConflictException.class)
  void acceptsRequestWhoseCallerHasAFurtherGetter() {
    byte[] request = JsonCodec.encodeArgument(Codec.json(Helpful.class), new Helpful("cake", 499));

    assertThat(JsonCodec.decodeArgument(Codec.json(Product.class), request)).isEqualTo(CAKE);
  }

  record Retyped(String name, String price) {}

  @Test
  @ExpectedToFail(
      value = "A field with another name and JSON type looks like one removed and one added field",
      withExceptions = AssertionError.class)
  void refusesFieldThatAnotherVersionHasRenamedAndRetyped() {
    assertThatThrownBy(() -> convertValue(new Retyped("cake", "4.99"), Product.class))
        .isInstanceOf(TypeConflictException.class);
  }

  @Test
  @ExpectedToFail(
      value = "A missing field decodes as zero, which adding a component relies on",
      withExceptions = AssertionError.class)
  void refusesValueThatLacksAPrimitiveField() {
    assertThatThrownBy(() -> convertValue(new Name("cake"), Product.class))
        .isInstanceOf(TypeConflictException.class);
  }
}
