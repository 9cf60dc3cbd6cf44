package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.pulsecache.api.Codec;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An old version's write keeps the field {@code x} of a new version, or is refused. */
class RowVersionsTest {
  record Item(int id) {}

  record Lists(List<Item> a, List<Item> b, Map<String, Item> map, Item left, Item right) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  sealed interface InObject {}

  record ObjectItem(int id) implements InObject {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
  sealed interface InArray {}

  record ArrayItem(int id) implements InArray {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
  sealed interface Deduced {}

  record DeducedItem(int id) implements Deduced {}

  record DeducedName(String name) implements Deduced {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
  interface Open {}

  record OpenItem(int id) implements Open {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "t", defaultImpl = Other.class)
  sealed interface Defaulted {}

  record Other() implements Defaulted {}

  record Items(@JsonValue Map<String, Item> byName) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Items {}
  }

  record Unwrapped(@JsonUnwrapped Item item) {}

  record Sequence(Iterable<Item> items) {}

  record Best(Map.Entry<String, Item> entry) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Position(int row, Item item) {}

  record Route(
      int n, Position start, @JsonFormat(shape = JsonFormat.Shape.ARRAY) List<Item> stops) {}

  static final class Lenient {
    public int id = 1;

    @JsonAnySetter
    public void ignoreField(String name, Object value) {}
  }

  static Stream<Arguments> listRows() {
    return Stream.of(
        Arguments.of(InObject.class, new ObjectItem(1)),
        Arguments.of(InArray.class, new ArrayItem(1)),
        Arguments.of(Deduced.class, new DeducedItem(1)),
        Arguments.of(Open.class, new OpenItem(1)),
        Arguments.of(Items.class, new Items(Map.of("a", new Item(1)))),
        Arguments.of(Unwrapped.class, new Unwrapped(new Item(1))),
        Arguments.of(Best.class, new Best(Map.entry("a", new Item(1)))),
        Arguments.of(Lenient.class, new Lenient()));
  }

  static String mergeRows(Codec<?> codec, String stored, String replacement) {
    RowSchema schema = JsonCodec.findSchema(codec);
    return schema == null
        ? replacement
        : new String(
            RowSchema.parse(schema.toString())
                .mergeUnknownFields(stored.getBytes(UTF_8), replacement.getBytes(UTF_8)),
            UTF_8);
  }

  @ParameterizedTest
  @MethodSource("listRows")
  <T> void keepsUndeclaredField(Class<T> type, T value) {
    Codec<T> codec = Codec.json(type);
    String json = new String(codec.encode(value), UTF_8);

    assertThat(mergeRows(codec, json.replace(":1", ":0,\"x\":7"), json))
        .isEqualTo(json.replace(":1", ":1,\"x\":7"));
  }

  @Test
  void keepsUndeclaredFieldInIterable() {
    String stored = "{\"items\":[{\"id\":1,\"x\":7}]}";

    assertThat(mergeRows(Codec.json(Sequence.class), stored, "{\"items\":[{\"id\":1}]}"))
        .isEqualTo(stored);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"start":[1,{"id":1},"top"],"stops":[[1]]}   | [2]
          {"start":[1,{"id":1,"x":1}],"stops":[[1]]}   | x
          {"start":[1,{"id":1}],"stops":[[1,"top"]]}   | [1]
          """)
  void refusesToDropFieldOfBeanInArrayForm(String stored, String field) {
    Codec<Route> codec = Codec.json(Route.class);
    String replacement =
        new String(
            codec.encode(new Route(1, new Position(1, new Item(1)), List.of(new Item(1)))), UTF_8);

    assertThat(mergeRows(codec, replacement, replacement)).isEqualTo(replacement);
    assertThatThrownBy(() -> mergeRows(codec, stored, replacement))
        .hasMessageContaining("field '" + field + "'");
  }

  @Test
  void replacesDeducedSubtype() {
    assertThat(mergeRows(Codec.json(Deduced.class), "{\"id\":1,\"x\":1}", "{\"name\":\"a\"}"))
        .isEqualTo("{\"name\":\"a\"}");
  }

  @Test
  void refusesToReplaceUnknownSubtypeByDefault() {
    assertThatThrownBy(
            () -> mergeRows(Codec.json(Defaulted.class), "{\"t\":\"New\"}", "{\"t\":\"Other\"}"))
        .isInstanceOf(TypeConflictException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"a":[{"id":1,"x":1}],"b":[]}            | {"a":[],"b":[{"id":1}]}
          {"a":[{"id":1,"x":1},{"id":1,"x":null}]} | {"a":[{"id":1}]}
          {"map":{"k":{"id":1,"x":1}}}             | {"map":{"l":{"id":1}}}
          {"left":{"id":1,"x":1},"a":[]}           | {"left":null,"a":[{"id":2}]}
          {"left":{"id":1,"x":1},"right":{"id":2}} | {"left":{"id":2},"right":{"id":1}}
          {"left":{"id":1,"x":1},"a":[{"id":2}]}   | {"left":{"id":2},"a":[]}
          """)
  void refusesMoveOfObjectWithUndeclaredField(String stored, String replacement) {
    assertThatThrownBy(() -> mergeRows(Codec.json(Lists.class), stored, replacement))
        .isInstanceOf(TypeConflictException.class)
        .hasMessageContaining("field 'x'");
  }

  private static void assertMerge(
      Class<?> type, String stored, String replacement, String expected) {
    assertThat(
            mergeRows(Codec.json(type), stored.replace('\'', '"'), replacement.replace('\'', '"')))
        .isEqualTo(expected.replace('\'', '"'));
  }

  record Line(int id, int count) {}

  record Order(Line line, int total) {}

  private static final String ORDER = "{'line':{'id':1,'count':1,'gift':true},'total':1,'x':7}";

  @Test
  void keepsUndeclaredFieldOfObjectWhoseDeclaredFieldsAllChange() {
    assertMerge(
        Order.class,
        ORDER,
        "{'line':{'id':2,'count':2},'total':2}",
        "{'line':{'id':2,'count':2,'gift':true},'total':2,'x':7}");
  }

  @Test
  @ExpectedToFail(
      value = "A replaced object looks like a changed one",
      withExceptions = AssertionError.class)
  void refusesToGiveUndeclaredFieldToAnotherObject() {
    assertThatThrownBy(
            () -> assertMerge(Order.class, ORDER, "{'line':{'id':2,'count':1},'total':1}", ""))
        .isInstanceOf(TypeConflictException.class);
  }

  sealed interface Payment {}

  record Cash(int cents) implements Payment {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Purchase {
    @JsonTypeInfo(
        use = JsonTypeInfo.Id.SIMPLE_NAME,
        include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
        property = "t")
    public @Nullable Payment payment;
  }

  @Test
  void removesExternalTypeIdWithItsValue() {
    assertMerge(Purchase.class, "{'payment':{'cents':1},'t':'Cash','x':7}", "{}", "{'x':7}");
  }

  record Stock(int count, @JsonIgnore int total) {
    @JsonIgnore
    public boolean isListed() {
      return count > 0;
    }
  }

  @Test
  void keepsFieldWithNameOfIgnoredHelperMethod() {
    assertMerge(
        Stock.class,
        "{'count':5,'listed':true,'total':1}",
        "{'count':0}",
        "{'count':0,'listed':true}");
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "t",
      visible = true,
      defaultImpl = Voucher.class)
  @JsonSubTypes({
    @JsonSubTypes.Type(
        value = Card.class,
        names = {"visa", "amex"}),
    @JsonSubTypes.Type(value = Transfer.class, name = "3")
  })
  interface Method {}

  record Card(String t, int limit) implements Method {}

  record Transfer(int t, int limit) implements Method {}

  record Voucher(String t, int cents) implements Method {}

  @ParameterizedTest
  @ValueSource(strings = {"'visa'", "'amex'", "3"})
  void keepsUndeclaredFieldUnderEachIdOfSubtype(String id) {
    String prefix = "{'t':" + id + ",'limit':";

    assertMerge(Method.class, prefix + "1,'x':7}", prefix + "2}", prefix + "2,'x':7}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{'t':'gift','cents':2}", "{'t':'meal','cents':2}", "{'t':'visa','limit':2}"})
  void replacesDefaultSubtypeThatHoldsAllOfTheRow(String replacement) {
    assertMerge(Method.class, "{'t':'gift','cents':1}", replacement, replacement);
    assertThatThrownBy(
            () ->
                assertMerge(Method.class, "{'t':'gift','cents':1,'x':7}", replacement, replacement))
        .isInstanceOf(TypeConflictException.class);
  }

  record Promotion(Discount discount) {}

  @JsonIgnoreProperties("tax")
  @JsonSubTypes(@JsonSubTypes.Type(NoDiscount.class))
  abstract static class Discount {
    public int revision;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Discount parseFields(Map<String, Integer> fields) {
      Discount discount =
          fields.containsKey("percent")
              ? new PercentDiscount(fields.get("percent"))
              : new NoDiscount();
      discount.revision = fields.getOrDefault("revision", 0);
      return discount;
    }
  }

  static final class NoDiscount extends Discount {}

  static final class PercentDiscount extends Discount {
    public final int percent;

    PercentDiscount(int percent) {
      this.percent = percent;
    }
  }

  @Test
  void refusesSubclassThatNoDeclarationLists() {
    Codec<Promotion> codec = Codec.json(Promotion.class);

    assertThatThrownBy(() -> JsonCodec.encodeRow(codec, new Promotion(new PercentDiscount(5))))
        .hasMessageContainingAll("PercentDiscount", "@JsonSubTypes");
  }

  @Test
  void replacesSubclassThatFactorySelects() {
    assertThat(
            UpdateVersionsTest.applyUpdate(
                Codec.json(Promotion.class),
                "{\"discount\":{\"percent\":50,\"tax\":3,\"revision\":1}}",
                Codec.json(Integer.class),
                "0",
                (_, _) -> new Promotion(new NoDiscount())))
        .isEqualTo("{\"discount\":{\"revision\":0}}");
  }
}
