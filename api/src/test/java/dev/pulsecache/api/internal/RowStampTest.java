package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Table;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

/** An old version's write of a new version's row loses nothing, whatever the change of the type. */
class RowStampTest {
  /** A custom codec whose class does not show its type. */
  record WrappedCodec<T>(Codec<T> delegate) implements Codec<T> {
    @Override
    public byte[] encode(T value) {
      return delegate.encode(value);
    }

    @Override
    public T decode(byte[] bytes) {
      return delegate.decode(bytes);
    }
  }

  /** Reads the first of the comma-separated fields. */
  static final class NameCodec implements Codec<String> {
    @Override
    public byte[] encode(String name) {
      return name.getBytes(UTF_8);
    }

    @Override
    public String decode(byte[] bytes) {
      return new String(bytes, UTF_8).split(",", -1)[0];
    }
  }

  record Product(String name, String allergens) {}

  static final class ProductCodec implements Codec<Product> {
    @Override
    public byte[] encode(Product product) {
      return (product.name() + "," + product.allergens()).getBytes(UTF_8);
    }

    @Override
    public Product decode(byte[] bytes) {
      String[] fields = (new String(bytes, UTF_8) + ",").split(",", -1);
      return new Product(fields[0], fields[1]);
    }
  }

  record OldStock(int count) {
    public boolean isListed() {
      return count > 0;
    }
  }

  record Stock(int count, boolean listed) {}

  record PriceMap(@JsonValue Map<String, Object> fields) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    PriceMap {}
  }

  record Price(int cents, int discount) {}

  record NullablePrice(int cents, @Nullable Integer discount) {}

  record MapOffer(Map<String, Integer> price) {}

  record Offer(Price price) {}

  @JsonDeserialize(using = PriceDeserializer.class)
  record ParsedPrice(int cents) {}

  static final class PriceDeserializer extends ValueDeserializer<ParsedPrice> {
    @Override
    public ParsedPrice deserialize(JsonParser parser, DeserializationContext context) {
      return new ParsedPrice(context.readTree(parser).path("cents").asInt());
    }
  }

  record ParsedOffer(ParsedPrice price) {}

  record OldAddress(String city) {}

  record Address(String city, int zip) {}

  record OldCustomer(@JsonAlias("address") OldAddress home) {}

  record Customer(@JsonAlias("home") Address address) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface OldLine {
    record Gift(String note) implements OldLine {}

    record Food() implements OldLine {}
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Line {
    record Gift(String note) implements Line {}

    record Food(String note) implements Line {}
  }

  record OldBasket(List<OldLine> lines, List<OldLine> saved) {}

  record Basket(List<Line> lines, List<Line> saved) {}

  record OldPurchase(
      @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.EXTERNAL_PROPERTY)
          OldLine line) {}

  record Purchase(
      @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.EXTERNAL_PROPERTY)
          Line line) {}

  record OldPromotion(@JsonAlias("offers") List<ParsedOffer> current) {}

  record Promotion(@JsonAlias("current") List<Offer> offers) {}

  record Weights<T>(List<Optional<T>> kilograms) {}

  record IntParcel(Weights<Integer> weights) {}

  record DoubleParcel(Weights<Double> weights) {}

  record Tags(Set<String> tags) {}

  record TagList(List<String> tags) {}

  record Offers(Set<Price> prices) {}

  record OfferList(List<Price> prices) {}

  record Writer<V>(Table<V> table, V value) {
    Writer<V> withVersion(int version) {
      return new Writer<>(table.withVersion(version), value);
    }
  }

  @SuppressWarnings("unchecked")
  private static <V> Writer<V> createJsonWriter(V value) {
    return new Writer<>(Table.of("rows", (Class<V>) value.getClass()), value);
  }

  private static <V> Writer<V> createCustomWriter(V value) {
    Codec<V> json = createJsonWriter(value).table().getCodec();
    return new Writer<>(Table.of("rows", new WrappedCodec<>(json)), value);
  }

  record Change(Writer<?> older, Writer<?> newer) {
    static Change ofJson(Object older, Object newer) {
      return new Change(createJsonWriter(older), createJsonWriter(newer));
    }

    static Change ofCustom(Object older, Object newer) {
      return new Change(createCustomWriter(older), createCustomWriter(newer));
    }

    @Override
    public String toString() {
      return older.value() + " to " + newer.value();
    }
  }

  /** The older type has a custom mapping, which drops a JSON field of the newer one. */
  static Stream<Change> listChangesOfCustomJson() {
    var price = new Price(100, 30);
    return Stream.of(
        Change.ofJson(new ParsedOffer(new ParsedPrice(200)), new Offer(price)),
        Change.ofJson(new OldPurchase(new OldLine.Food()), new Purchase(new Line.Food("ripe"))),
        Change.ofJson(
            new OldPromotion(List.of(new ParsedOffer(new ParsedPrice(200)))),
            new Promotion(List.of(new Offer(price)))),
        Change.ofCustom(new OldLine.Food(), new Line.Food("ripe")),
        Change.ofCustom(new OldCustomer(new OldAddress("a")), new Customer(new Address("a", 17))));
  }

  /** The older type moves an element that has a field of the newer one, and adds another. */
  static Change createMoveOfElement(String giftNote) {
    return Change.ofCustom(
        new OldBasket(
            List.of(new OldLine.Gift(giftNote), new OldLine.Gift("c")),
            List.of(new OldLine.Food())),
        new Basket(List.of(new Line.Gift(giftNote), new Line.Food("ripe")), List.of()));
  }

  static Stream<Change> listChanges() {
    var price = new Price(100, 30);
    return Stream.of(
        new Change(
            new Writer<>(Table.of("rows", new NameCodec()), "pie"),
            new Writer<>(Table.of("rows", new ProductCodec()), new Product("cake", "nuts"))),
        new Change(
            new Writer<>(Table.of("rows", Codec.bytes()), "{}".getBytes(UTF_8)),
            createJsonWriter(price)),
        Change.ofJson(new OldStock(0), new Stock(5, true)),
        Change.ofJson(new PriceMap(Map.of("cents", 200)), price),
        Change.ofJson(new MapOffer(Map.of("cents", 200)), new Offer(price)),
        Change.ofJson(new Offer(price), new MapOffer(Map.of("cents", 200, "tax", 1))),
        Change.ofJson(
            new IntParcel(new Weights<>(List.of(Optional.of(1)))),
            new DoubleParcel(new Weights<>(List.of(Optional.empty(), Optional.of(1.5))))),
        Change.ofJson(price, new NullablePrice(100, null)),
        Change.ofCustom(price, new NullablePrice(100, null)),
        Change.ofJson(new Tags(Set.of("a")), new TagList(List.of("a", "a"))),
        Change.ofJson(new Tags(Set.of("a")), new TagList(List.of("b", "a"))),
        Change.ofJson(new Offers(Set.of()), new OfferList(List.of(price, price))),
        Change.ofJson(1, 1L << 40),
        Change.ofJson(0.1, new BigDecimal("0.10000000000000000001")),
        Change.ofJson(7, "007"),
        Change.ofJson(Instant.EPOCH, OffsetDateTime.parse("2030-01-01T00:00+02:00")),
        Change.ofJson(100, price));
  }

  private byte @Nullable [] stored;
  private RowStamp storedStamp = RowStamp.NONE;

  @Test
  void refusesRollbackThatMovesElementWhichAnotherOneReplaces() {
    Change change = createMoveOfElement("a");
    putRow(change.newer().withVersion(2));

    assertRefused(change.older().withVersion(3), "note");
  }

  <V> void putRow(Writer<V> writer) {
    applyPut(new Batch().put(writer.table().getKey(1), writer.value()));
  }

  private void applyPut(Batch batch) {
    var put = (Batch.Put) batch.getOperations().getFirst();
    try {
      stored = put.writer().replaceValue("rows", storedStamp, stored, put.value());
    } catch (TypeConflictException e) {
      if (!TypeConflictException.isRemovalMessage(e.getMessage())) {
        throw e;
      }
      // The store's client retries in this way.
      Codec<?> codec = put.key().getTable().getCodec();
      RowSchema permits =
          CustomFields.permitRemovals(
              JsonCodec.findSchema(codec), codec, stored, put.value(), "the row of table rows");
      stored =
          put.writer().withSchema(permits).replaceValue("rows", storedStamp, stored, put.value());
    }
    storedStamp = stored == null ? RowStamp.NONE : put.writer().stamp();
  }

  private <V> void updateRow(Writer<V> writer) {
    var function =
        UpdateVersionsTest.createFunction(
            writer.table(), Codec.json(Integer.class), (_, _) -> writer.value());
    var outcome =
        EncodedUpdates.applyFunction(
            function,
            storedStamp,
            stored,
            "1".getBytes(UTF_8),
            EncodedUpdates.NO_FINGERPRINT,
            /* caller= */ null);
    stored = outcome.value();
    storedStamp = outcome.stamp();
  }

  void assertRefused(Writer<?> writer, String message) {
    for (ThrowingCallable write :
        List.<ThrowingCallable>of(() -> putRow(writer), () -> updateRow(writer))) {
      assertThatThrownBy(write)
          .isInstanceOf(TypeConflictException.class)
          .hasMessageContainingAll("table rows", message);
    }
  }

  @ParameterizedTest
  @MethodSource({"listChanges", "listChangesOfCustomJson"})
  void refusesOlderTypeWithTheSameVersion(Change change) {
    putRow(change.newer());
    updateRow(change.newer());

    assertRefused(change.older(), "withVersion(2)");
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void higherVersionDeploysAndRollsBack(Change change) {
    putRow(change.older());
    putRow(change.newer().withVersion(2));
    assertThat(change.newer().table().getCodec().decode(stored)).isEqualTo(change.newer().value());

    assertRefused(change.older(), "has version 2, and this writer has version 1");
    assertThatThrownBy(() -> applyPut(new Batch().delete(change.older().table().getKey(1))))
        .hasMessageContaining("withVersion(3)");

    putRow(change.older().withVersion(3));
    assertThat(change.older().table().getCodec().decode(stored)).isEqualTo(change.older().value());
  }

  @ParameterizedTest
  @MethodSource({"listChanges", "listChangesOfCustomJson"})
  void newerTypeReplacesRowWithoutStamp(Change change) {
    putRow(change.older());
    storedStamp = RowStamp.NONE;

    putRow(change.newer());

    assertRefused(change.older(), "withVersion(2)");
  }

  @ParameterizedTest
  @MethodSource("listChangesOfCustomJson")
  void refusesCustomMappingThatDropsFieldOfRowWithoutStamp(Change change) {
    putRow(change.newer());
    storedStamp = RowStamp.NONE;

    assertRefused(change.older(), "does not read and would lose");
  }

  @ParameterizedTest
  @MethodSource("listChangesOfCustomJson")
  void refusesRollbackOfCustomMappingThatDropsField(Change change) {
    putRow(change.older());
    putRow(change.newer().withVersion(2));
    assertRefused(change.older(), "has version 2, and this writer has version 1");

    assertRefused(change.older().withVersion(3), "@JsonIgnoreProperties");
  }

  @JsonIgnoreProperties("zip")
  record ReducedAddress(String city) {}

  @Test
  void customCodecDropsFieldThatItsTypeListsAsRemoved() {
    putRow(createCustomWriter(new Address("a", 17)));

    putRow(createCustomWriter(new ReducedAddress("b")).withVersion(2));

    assertThat(stored).asString(UTF_8).isEqualTo("{\"city\":\"b\"}");
  }

  @Test
  void plainRecordsShareAVersionAndKeepEachOthersFields() {
    putRow(createJsonWriter(new Address("a", 17)));
    putRow(createJsonWriter(new OldAddress("b")));
    updateRow(createJsonWriter(new OldAddress("c")));

    assertThat(stored).asString(UTF_8).isEqualTo("{\"city\":\"c\",\"zip\":17}");
    assertThat(storedStamp).isEqualTo(RowStamp.FIRST_PLAIN);
  }

  @Test
  void widerTypeReplacesValuesOfTheNarrowerOne() {
    for (Object value : List.of(1, 2L, new BigDecimal("0.5"), 0.1f, 0.25, Double.NaN, 1.0)) {
      putRow(createJsonWriter(value));
    }

    assertThat(stored).asString(UTF_8).isEqualTo("1.0");
  }

  @Test
  void refusesWriterThatWouldChangeTheTextOfANumber() {
    for (Object value : List.of(5, new BigDecimal("1.50"))) {
      stored = null;
      putRow(createJsonWriter(value));

      assertRefused(createJsonWriter(2.5), "withVersion(2)");
    }
  }

  @Test
  void everyScalarReplacesAValueOfItsOwnType() {
    for (Object value :
        List.of(
            Instant.MAX,
            Instant.MIN,
            LocalDate.MIN,
            LocalTime.NOON,
            Duration.ofSeconds(-1, 5),
            ZonedDateTime.parse("2030-10-27T02:30+01:00[Europe/Berlin]"),
            new UUID(-1, 1),
            new BigDecimal("1E+30"),
            Double.NEGATIVE_INFINITY,
            Float.NaN,
            Float.MIN_VALUE,
            Byte.MIN_VALUE,
            'x',
            OptionalLong.of(1),
            DayOfWeek.MONDAY,
            new byte[] {1})) {
      Writer<Object> writer = createJsonWriter(value);
      stored = writer.table().getCodec().encode(value);
      storedStamp = RowStamp.FIRST_PLAIN;

      updateRow(writer); // Unlike a put of the same bytes, it checks the stored value.

      assertThat(writer.table().getCodec().decode(stored)).isEqualTo(value);
    }
  }

  @Test
  void subtypesOfOneSealedTypeReplaceEachOther() {
    Table<Line> table = Table.of("rows", new WrappedCodec<>(Codec.json(Line.class)));

    putRow(new Writer<>(table, new Line.Gift("a")));
    putRow(new Writer<>(table, new Line.Food("b")));

    assertThat(table.getCodec().decode(stored)).isEqualTo(new Line.Food("b"));
  }

  @Test
  void genericCodecOfContainerNeedsTheClassOfItsElements() {
    var codec = new UpdateVersionsTest.ListCodec<Price>(Codec.json(Price[].class), new Price[0]);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> putRow(new Writer<>(Table.of("rows", codec), List.of())))
        .withMessageContainingAll("table rows", "Table.of(name, valueClass, codec)");
    putRow(new Writer<>(Table.of("rows", Price.class, codec), List.of()));
    assertRefused(
        new Writer<>(Table.of("rows", OldAddress.class, codec), List.of()), "withVersion(2)");
  }

  @Test
  void refusesVersionBelowOne() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Table.of("rows", Long.class).withVersion(0))
        .withMessageContainingAll("rows", "at least 1: 0");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface RenamedLine {
    record Food(String note) implements RenamedLine {}

    record Gift(String note) implements RenamedLine {}
  }

  record RenamedBasket(List<RenamedLine> saved, List<RenamedLine> lines) {}

  /** Rows hold these numbers, so no release may compute others. */
  @Test
  void fingerprintDependsOnNoNameOfAClassAndNoOrder() {
    assertThat(getFingerprint(createJsonWriter(new Basket(null, null))))
        .isEqualTo(getFingerprint(createJsonWriter(new RenamedBasket(null, null))))
        .isEqualTo(-717660444453270533L);
    assertThat(getFingerprint(new Writer<>(Table.of("rows", new ProductCodec()), null)))
        .isEqualTo(getFingerprint(createCustomWriter(new Product("", ""))))
        .isEqualTo(2996011480709354779L);
    assertThat(getFingerprint(new Writer<>(Table.of("rows", Codec.bytes()), null)))
        .isEqualTo(-1527580586227942727L);
  }

  private static <V> long getFingerprint(Writer<V> writer) {
    return writer
        .table()
        .getRowType()
        .createWriter(writer.value(), new byte[0])
        .stamp()
        .fingerprint();
  }
}
