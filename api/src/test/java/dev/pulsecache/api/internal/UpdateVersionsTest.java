package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.internal.RowStampTest.WrappedCodec;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An update function runs only on an argument of its own type. */
class UpdateVersionsTest {
  record OldProduct(String name) {}

  record Product(String name, @Nullable String allergens) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record SparseProduct(String name, @Nullable String allergens) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
  interface Open {}

  record OpenProduct(String name) implements Open {}

  record OtherOpenProduct(String name, @Nullable String allergens) implements Open {}

  private static final Table<Product> PRODUCTS = Table.of("products", Product.class);
  private static final String CAKE = "{\"name\":\"cake\",\"allergens\":\"nuts\"}";

  /** Runs {@code body} on a row without a stamp, for a caller that sends no fingerprint. */
  static <V, A> String applyUpdate(
      Codec<V> codec,
      String stored,
      Codec<A> argumentCodec,
      String argument,
      BiFunction<V, A, V> body) {
    var function = createFunction(Table.of("rows", codec), argumentCodec, body);
    return new String(
            function.applyEncoded(stored.getBytes(UTF_8), argument.getBytes(UTF_8)).value(), UTF_8)
        .stripTrailing();
  }

  static <V, A> UpdateFunction<V, A, Boolean> createFunction(
      Table<V> table, Codec<A> argumentCodec, BiFunction<V, A, V> body) {
    return new UpdateFunction<>(
        "change",
        table,
        argumentCodec,
        Codec.json(Boolean.class),
        (row, value) -> new Update<>(body.apply(row.orElseThrow(), value), true));
  }

  private static <C, S> String updateCake(
      Codec<C> callerCodec, C argument, Codec<S> storeCodec, BiFunction<Product, S, Product> body) {
    var batch =
        new Batch()
            .update(
                PRODUCTS.getKey(1),
                createFunction(PRODUCTS, callerCodec, (row, _) -> row),
                argument);
    var apply = (Batch.Apply) batch.getOperations().getFirst();
    return new String(
        EncodedUpdates.applyFunction(
                createFunction(PRODUCTS, storeCodec, body),
                RowStamp.FIRST_PLAIN,
                CAKE.getBytes(UTF_8),
                apply.argument(),
                apply.argumentFingerprint(),
                /* caller= */ null)
            .value(),
        UTF_8);
  }

  static Stream<Arguments> listChangedArguments() {
    Codec<OldProduct> old = Codec.json(OldProduct.class);
    Codec<SparseProduct> sparse = Codec.json(SparseProduct.class);
    var pie = new OldProduct("pie");
    return Stream.of(
        Arguments.of(old, pie, Codec.json(Product.class)),
        Arguments.of(old, pie, sparse),
        Arguments.of(new WrappedCodec<>(old), pie, new WrappedCodec<>(sparse)),
        Arguments.of(Codec.json(Product.class), new Product("pie", "eggs"), old),
        Arguments.of(Codec.json(Double.class), 1.5, Codec.json(Integer.class)),
        Arguments.of(
            new ListCodec<>(Codec.json(OldProduct[].class), new OldProduct[0]),
            List.of(pie),
            new ListCodec<>(Codec.json(Product[].class), new Product[0])));
  }

  record ListCodec<T>(Codec<T[]> delegate, Object emptyArray) implements Codec<List<T>> {
    @Override
    @SuppressWarnings("unchecked")
    public byte[] encode(List<T> values) {
      return delegate.encode(values.toArray((T[]) emptyArray));
    }

    @Override
    public List<T> decode(byte[] bytes) {
      return List.of(delegate.decode(bytes));
    }
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listChangedArguments")
  <C, S> void refusesArgumentOfAnotherType(Codec<C> callerCodec, C argument, Codec<S> storeCodec) {
    assertThat(updateCake(callerCodec, argument, callerCodec, (row, _) -> row)).isEqualTo(CAKE);
    assertThatThrownBy(() -> updateCake(callerCodec, argument, storeCodec, (row, _) -> row))
        .isInstanceOf(TypeConflictException.class)
        .hasMessageContainingAll("update function change", "a new name");
  }

  static final class Order {
    public int cents;
  }

  @Test
  void deletedRowIsReturnedWithTheFunctionsChangesAndItsUnknownFields() {
    var function =
        UpdateFunction.of(
            "close",
            Table.of("orders", Order.class),
            Integer.class,
            Order.class,
            (row, fee) -> {
              Order order = row.orElseThrow();
              order.cents += fee;
              return new Update<>(null, order);
            });

    var update =
        function.applyEncoded("{\"cents\":500,\"x\":7}".getBytes(UTF_8), "50".getBytes(UTF_8));

    assertThat(update.result()).asString(UTF_8).isEqualTo("{\"cents\":550,\"x\":7}");
  }

  @Test
  void refusesKeyOfTableWithAnotherVersion() {
    var function = createFunction(PRODUCTS, Codec.json(Long.class), (row, _) -> row);

    assertThatThrownBy(
            () ->
                new Batch()
                    .update(
                        Table.of("offers", Product.class).withVersion(2).getKey(1), function, 1L))
        .hasMessageContainingAll("change", "table products", "table offers");
  }

  @Test
  void fingerprintCoversOpenSubtypeOfArgument() {
    Codec<Open> codec = Codec.json(Open.class);

    assertThat(updateCake(codec, new OpenProduct("pie"), codec, (row, _) -> row)).isEqualTo(CAKE);
    assertThat(EncodedUpdates.computeArgumentFingerprint(codec, new OpenProduct("pie")))
        .isNotEqualTo(
            EncodedUpdates.computeArgumentFingerprint(codec, new OtherOpenProduct("pie", null)));
  }

  @Test
  void refusesUnknownFieldOfArgumentWithoutFingerprint() {
    Codec<OldProduct> codec = Codec.json(OldProduct.class);

    assertThatThrownBy(() -> applyUpdate(codec, "{}", codec, CAKE, (_, value) -> value))
        .hasMessageContainingAll("change", "'allergens'");
  }

  @Test
  void currentArgumentClearsField() {
    Codec<SparseProduct> codec = Codec.json(SparseProduct.class);

    assertThat(
            updateCake(
                codec,
                new SparseProduct("pie", null),
                codec,
                (_, value) -> new Product(value.name(), value.allergens())))
        .isEqualTo("{\"name\":\"pie\",\"allergens\":null}");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  @SuppressWarnings("NullableOptional") // Null keeps a value, and an empty Optional clears it.
  static final class OptionalPatch {
    public @Nullable Optional<String> name;
    public @Nullable Optional<String> allergens;
  }

  @Test
  void functionTellsOmittedFieldFromClearedOne() {
    Codec<OptionalPatch> codec = Codec.json(OptionalPatch.class);
    var clearing = new OptionalPatch();
    clearing.allergens = Optional.empty();

    assertThat(
            updateCake(
                codec,
                clearing,
                codec,
                (row, patch) ->
                    new Product(
                        patch.name == null ? row.name() : patch.name.orElse(""),
                        patch.allergens == null ? row.allergens() : patch.allergens.orElse(null))))
        .isEqualTo("{\"name\":\"cake\",\"allergens\":null}");
  }
}
