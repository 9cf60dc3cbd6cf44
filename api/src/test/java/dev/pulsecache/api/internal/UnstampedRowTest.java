package dev.pulsecache.api.internal;

import static dev.pulsecache.api.internal.UpdateVersionsTest.applyUpdate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.internal.RowStampTest.ParsedPrice;
import dev.pulsecache.api.internal.RowStampTest.WrappedCodec;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.DatabindContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonTypeIdResolver;
import tools.jackson.databind.jsontype.impl.TypeIdResolverBase;

/** A write loses no field although the row has no stamp and the argument no fingerprint. */
class UnstampedRowTest {
  record Product(String name, @Nullable String allergens) {}

  record Change(String name, @Nullable String warning) {}

  record Label(String name, String allergens) {
    Label {
      allergens = allergens == null ? "unknown" : allergens;
    }
  }

  record Shelf(List<Product> products) {}

  record Price(@JsonAlias("amount") int cents) {}

  record MappedPrice(int cents) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static MappedPrice parseFields(Map<String, Integer> fields) {
      return new MappedPrice(fields.getOrDefault("cents", 0));
    }

    @JsonValue
    Map<String, Integer> formatFields() {
      return Map.of("cents", cents);
    }
  }

  record Offer(ParsedPrice price) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "t")
  sealed interface Line {}

  record Gift(String note) implements Line {}

  record Food() implements Line {}

  record Order(List<Line> lines) {}

  record Basket(List<Line> lines, List<Line> saved) {}

  record Counts(Map<Integer, Integer> byId) {}

  private static final String CAKE = "{\"name\":\"cake\",\"allergens\":\"nuts\"}";
  private static final String OLD_ARGUMENT = "{\"name\":\"pie\"}";

  private static byte[] replaceRow(RowSchema schema, byte[] stored, byte[] replacement) {
    return new RowWriter(RowStamp.NONE, schema.toString(), null)
        .replaceValue("rows", RowStamp.NONE, stored, replacement);
  }

  private static <V> String rewriteRow(Codec<V> codec, String stored) {
    return applyUpdate(codec, stored, Codec.json(Integer.class), "1", (row, _) -> row);
  }

  @Test
  void refusesOldArgumentThatErasesField() {
    Codec<Product> products = Codec.json(Product.class);
    Codec<Change> changes = Codec.json(Change.class);

    assertThatThrownBy(
            () -> applyUpdate(products, CAKE, products, OLD_ARGUMENT, (_, value) -> value))
        .isInstanceOf(TypeConflictException.class)
        .hasMessageContainingAll("change", "/allergens");
    assertThatThrownBy(
            () ->
                applyUpdate(
                    products,
                    CAKE,
                    changes,
                    OLD_ARGUMENT,
                    (_, change) -> new Product(change.name(), change.warning())))
        .hasMessageContainingAll("/warning", "/allergens");
    assertThatThrownBy(
            () ->
                applyUpdate(
                    Codec.json(Label.class),
                    CAKE,
                    products,
                    OLD_ARGUMENT,
                    (_, product) -> new Label(product.name(), product.allergens())))
        .hasMessageContaining("/allergens");
  }

  @Test
  void acceptsOldArgumentThatErasesNothing() {
    Codec<Product> products = Codec.json(Product.class);

    assertThat(
            applyUpdate(
                products,
                CAKE,
                products,
                OLD_ARGUMENT,
                (row, value) -> new Product(value.name(), row.allergens())))
        .isEqualTo(CAKE.replace("cake", "pie"));
    assertThat(
            applyUpdate(
                Codec.json(Shelf.class),
                "{\"products\":[" + CAKE + "]}",
                products,
                OLD_ARGUMENT,
                (row, value) -> new Shelf(List.of(value, row.products().getFirst()))))
        .contains("pie", CAKE);
  }

  @Test
  void currentArgumentClearsField() {
    Codec<Product> products = Codec.json(Product.class);
    String argument = "{\"name\":\"pie\",\"allergens\":null}";

    assertThat(applyUpdate(products, CAKE, products, argument, (_, value) -> value))
        .isEqualTo(argument);
  }

  static Stream<Codec<?>> listCustomCodecs() {
    return Stream.of(
        new WrappedCodec<>(Codec.json(Price.class)),
        Codec.json(MappedPrice.class),
        Codec.json(ParsedPrice.class));
  }

  @ParameterizedTest
  @MethodSource("listCustomCodecs")
  void refusesRowOrArgumentWithFieldThatCustomCodecIgnores(Codec<?> codec) {
    String newJson = "{\"cents\":1,\"discount\":30}";

    assertThatThrownBy(() -> rewriteRow(codec, newJson))
        .isInstanceOf(TypeConflictException.class)
        .hasMessageContainingAll("rows", "/discount");
    assertThatThrownBy(() -> applyUpdate(Codec.json(Long.class), "1", codec, newJson, (_, _) -> 2L))
        .hasMessageContainingAll("change", "/discount");
    assertThat(rewriteRow(codec, "{\"cents\":1,\"discount\":null}")).isEqualTo("{\"cents\":1}");
  }

  @Test
  void mergesFieldsBesideCustomDeserializer() {
    Codec<Offer> codec = Codec.json(Offer.class);
    String stored = "{\"price\":{\"cents\":1},\"x\":7}";

    assertThat(rewriteRow(codec, stored)).isEqualTo(stored);
    assertThatThrownBy(() -> rewriteRow(codec, "{\"price\":{\"cents\":1,\"x\":7}}"))
        .hasMessageContaining("/price/x");
  }

  @Test
  void refusesToReplaceRowThatStrictCodecCannotRead() {
    Codec<Price> json = Codec.json(Price.class);
    var strict =
        new Codec<Price>() {
          @Override
          public byte[] encode(Price price) {
            return json.encode(price);
          }

          @Override
          public Price decode(byte[] bytes) {
            return json.decodeRequestBody(bytes);
          }
        };
    byte[] stored = "{\"cents\":1,\"discount\":30}".getBytes(UTF_8);

    assertThatThrownBy(
            () ->
                CustomFields.permitRemovals(
                    RowSchema.CUSTOM, strict, stored, json.encode(new Price(2)), "row"))
        .hasMessageContaining("/discount");
  }

  @Test
  void refusesToDropFieldThatOnlyAnotherElementDeclares() {
    String stored = "{\"lines\":[{\"t\":\"Gift\",\"note\":\"a\"},{\"t\":\"Food\",\"note\":\"b\"}]}";

    assertThatThrownBy(() -> rewriteRow(new WrappedCodec<>(Codec.json(Order.class)), stored))
        .hasMessageContaining("/lines/note");
  }

  /** Replaces a row whose gift has a declared note, and whose food has an undeclared one. */
  static void replaceBasket(Basket basket) {
    var _ =
        applyUpdate(
            new WrappedCodec<>(Codec.json(Basket.class)),
            """
        {"lines":[{"t":"Gift","note":"a"},{"t":"Food","note":"b"}],"saved":[]}""",
            Codec.json(Integer.class),
            "1",
            (_, _) -> basket);
  }

  @Test
  void refusesToMoveElementWithFieldThatOnlyAnotherElementDeclares() {
    List<Line> gifts = List.of(new Gift("a"));

    assertThatThrownBy(() -> replaceBasket(new Basket(gifts, List.of(new Food()))))
        .hasMessageContaining("/lines/note");
    assertThatNoException().isThrownBy(() -> replaceBasket(new Basket(gifts, List.of())));
  }

  @Test
  void onePermitCoversAllKeysOfMapButNoFieldBesideIt() {
    var codec = new WrappedCodec<>(Codec.json(Counts.class));
    byte[] empty = codec.encode(new Counts(Map.of()));

    RowSchema schema =
        CustomFields.permitRemovals(
            RowSchema.CUSTOM, codec, codec.encode(new Counts(Map.of(1, 1))), empty, "row");

    assertThat(replaceRow(schema, codec.encode(new Counts(Map.of(2, 1))), empty)).isEqualTo(empty);
    assertThatThrownBy(() -> replaceRow(schema, "{\"byId\":{},\"x\":1}".getBytes(UTF_8), empty))
        .hasMessageContaining("/x");
  }

  @Test
  void changedListElementNeedsNoPermit() {
    byte[] replacement = "[{\"a\":2,\"b\":null},{\"a\":3,\"b\":1}]".getBytes(UTF_8);

    assertThat(replaceRow(RowSchema.CUSTOM, "[{\"a\":1,\"b\":1}]".getBytes(UTF_8), replacement))
        .isEqualTo(replacement);
  }

  @Test
  void checkOfRemovedFieldsAllocatesInProportionToTheRow() {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    String members =
        IntStream.range(0, 20_000).mapToObj("\"%d\":1"::formatted).collect(joining(","));
    for (String json :
        List.of(
            "{\"%s\":{%s}}".formatted("x".repeat(2000), members),
            "[" + "1,".repeat(500_000) + "1]")) {
      byte[] row = json.getBytes(UTF_8);
      assertThat(replaceRow(RowSchema.CUSTOM, row, row)).isSameAs(row);
      long initialBytes = threads.getCurrentThreadAllocatedBytes();

      var _ = replaceRow(RowSchema.CUSTOM, row, row);

      assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(20_000_000);
    }
  }

  @Test
  void customCodecRenamesFieldThatItReads() {
    assertThat(rewriteRow(new WrappedCodec<>(Codec.json(Price.class)), "{\"amount\":0}"))
        .isEqualTo("{\"cents\":0}");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record SparseProduct(String name, @Nullable String allergens) {}

  @Test
  void refusesOldArgumentOfTypeThatOmitsNulls() {
    Codec<SparseProduct> codec = Codec.json(SparseProduct.class);
    String stored = "{\"name\":\"cake\",\"allergens\":\"nuts\"}";

    assertThatThrownBy(
            () -> applyUpdate(codec, stored, codec, "{\"name\":\"pie\"}", (_, value) -> value))
        .isInstanceOf(TypeConflictException.class);
  }

  @Test
  void currentArgumentOfTypeThatOmitsNullsClearsField() {
    Codec<SparseProduct> codec = Codec.json(SparseProduct.class);
    var argument =
        new String(EncodedUpdates.encodeArgument(codec, new SparseProduct("pie", null)), UTF_8);

    assertThat(applyUpdate(codec, CAKE, codec, argument, (_, value) -> value))
        .isEqualTo(OLD_ARGUMENT);
  }

  @Test
  void permitsPutOfCustomCodecWhoseKeyOrderVaries() {
    var codec = new WrappedCodec<>(Codec.json(Counts.class));
    byte[] stored = "{\"byId\":{\"2\":1,\"1\":1}}".getBytes(UTF_8);
    byte[] empty = codec.encode(new Counts(Map.of()));

    assertThatNoException()
        .isThrownBy(() -> CustomFields.checkNoForeignEntryRemoved(codec, stored, empty, "row"));
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  @SuppressWarnings("NullableOptional") // Null keeps a value, and an empty Optional clears it.
  static final class OptionalPatch {
    public @Nullable Optional<String> name;
    public @Nullable Optional<String> allergens;
  }

  @SuppressWarnings("NullableOptional")
  static final class OldPatch {
    public @Nullable Optional<String> allergens;
  }

  private static <A> String encodeArgument(Class<A> type, A value) {
    return new String(EncodedUpdates.encodeArgument(Codec.json(type), value), UTF_8);
  }

  private static <A> String updateCake(
      Class<A> type, String argument, BiFunction<Product, A, Product> body) {
    return applyUpdate(Codec.json(Product.class), CAKE, Codec.json(type), argument, body);
  }

  @Test
  void functionTellsOmittedFieldFromClearedOne() {
    var clearing = new OptionalPatch();
    clearing.allergens = Optional.empty();

    assertThat(
            updateCake(
                OptionalPatch.class,
                encodeArgument(OptionalPatch.class, clearing),
                (row, patch) ->
                    new Product(
                        patch.name == null ? row.name() : patch.name.orElse(""),
                        patch.allergens == null ? row.allergens() : patch.allergens.orElse(null))))
        .isEqualTo("{\"name\":\"cake\",\"allergens\":null}");
    assertThat(
            updateCake(
                OldPatch.class,
                encodeArgument(OldPatch.class, new OldPatch()),
                (row, patch) -> patch.allergens == null ? row : new Product(row.name(), null)))
        .isEqualTo(CAKE);
  }

  @Test
  void refusesPatchOfOlderTypeThatErasesField() {
    String argument = encodeArgument(OldPatch.class, new OldPatch());

    assertThatThrownBy(
            () ->
                updateCake(
                    OptionalPatch.class, argument, (row, _) -> new Product("", row.allergens())))
        .isInstanceOf(TypeConflictException.class);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.CUSTOM, property = "t")
  @JsonTypeIdResolver(EventResolver.class)
  sealed interface Event {}

  record Sale(int cents) implements Event {}

  record Visit() implements Event {}

  static final class EventResolver extends TypeIdResolverBase {
    private static final long serialVersionUID = 1;

    @Override
    public String idFromValue(DatabindContext context, Object value) {
      return value.getClass().getSimpleName();
    }

    @Override
    public String idFromValueAndType(DatabindContext context, Object value, Class<?> type) {
      return type.getSimpleName();
    }

    @Override
    public JavaType typeFromId(DatabindContext context, String id) {
      return context.constructType(id.equals("Sale") ? Sale.class : Visit.class);
    }

    @Override
    public JsonTypeInfo.Id getMechanism() {
      return JsonTypeInfo.Id.CUSTOM;
    }
  }

  @Test
  void keepsFieldOfSubtypeThatCustomResolverSelects() {
    Codec<Event> codec = Codec.json(Event.class);
    String sale = "{\"t\":\"Sale\",\"cents\":1}";

    String extended = sale.replace("}", ",\"x\":7}");

    assertThat(rewriteRow(codec, extended)).isEqualTo(extended);
    assertThat(applyUpdate(codec, sale, Codec.json(Integer.class), "1", (_, _) -> new Visit()))
        .isEqualTo("{\"t\":\"Visit\"}");
  }

  record Offers(List<Offer> open, List<Offer> closed) {}

  private static String closeOffers(String price) {
    return applyUpdate(
        Codec.json(Offers.class),
        "{\"open\":[{\"price\":" + price + "}],\"closed\":[]}",
        Codec.json(Integer.class),
        "1",
        (row, _) -> new Offers(List.of(), row.open()));
  }

  @Test
  void refusesToMoveRecordWhoseCustomValueHasUndeclaredField() {
    assertThatThrownBy(() -> closeOffers("{\"cents\":1,\"x\":7}")).hasMessageContaining("/price/x");
    assertThat(closeOffers("{\"cents\":1}"))
        .isEqualTo("{\"open\":[],\"closed\":[{\"price\":{\"cents\":1}}]}");
  }
}
