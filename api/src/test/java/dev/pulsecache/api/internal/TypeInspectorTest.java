package dev.pulsecache.api.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import dev.pulsecache.api.Codec;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.Currency;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.annotation.JsonDeserialize;

class TypeInspectorTest {
  sealed interface Payment {}

  record Card(String number) implements Payment {}

  record Cash() implements Payment {}

  record Order(Map<String, List<Optional<Payment>>> payments) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  interface Open {}

  record Sku(String code) {}

  record BySku(Map<Sku, Integer> counts) {}

  static final class Hidden {
    @SuppressWarnings("unused")
    private int count;
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Shape {}

  record Circle(int radius) implements Shape {}

  record Group(Set<Shape> shapes) implements Shape {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
  sealed interface Deduced {}

  record Width(int width) implements Deduced {}

  record Height(int height) implements Deduced {}

  record Code(@JsonValue String text) {
    @JsonCreator
    Code {}
  }

  record Box<T>(T content) {}

  record Keys(
      Map<Code, Integer> byCode,
      Map<Currency, Integer> byCurrency,
      Map<Locale, Integer> byLocale,
      Map<DayOfWeek, Map<UUID, Map<LocalDate, Integer>>> byDay) {}

  record Annotated(
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
          @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
          Set<Payment> payments,
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
          @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
          Map<String, Payment> paymentsByName,
      @JsonDeserialize(as = Card.class) Payment card,
      @JsonUnwrapped Sku sku,
      @JsonIgnore Runnable task) {}

  record General(
      Box<Sku> box,
      Object any,
      Number number,
      CharSequence text,
      JsonNode tree,
      Set<DayOfWeek> days,
      Deduced deduced,
      Map<String, BigInteger> large) {}

  static Stream<Object> listUsableValues() {
    return Stream.of(
        new Group(Set.of(new Circle(1), new Group(Set.of(new Circle(2), new Circle(3))))),
        new Keys(
            Map.of(new Code("b"), 1, new Code("a"), 2),
            Map.of(Currency.getInstance("EUR"), 1),
            Map.of(Locale.US, 1, Locale.forLanguageTag("zh-Hant-TW"), 2),
            Map.of()),
        new Annotated(
            Set.of(new Card("1"), new Card("2")),
            Map.of("a", new Card("4")),
            new Card("3"),
            new Sku("a"),
            null),
        new General(
            new Box<>(new Sku("a")),
            "a",
            1,
            "b",
            CanonicalJson.MAPPER.readTree("{\"a\":1}"),
            EnumSet.allOf(DayOfWeek.class),
            new Height(1),
            Map.of("k".repeat(60_000), BigInteger.TEN.pow(2000))));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listUsableValues")
  @SuppressWarnings("unchecked")
  void usableTypeDecodesToEqualValue(Object value) {
    var codec = Codec.json((Class<Object>) value.getClass());

    assertThat(codec.decode(codec.encode(value))).isEqualTo(value);
  }

  @Test
  void refusesTypeThatWouldNotDecode() {
    Map.of(
            Payment.class, "@JsonTypeInfo",
            Order.class, "in Order.payments, " + Payment.class.getName() + " is abstract",
            Open.class, "no known subtype",
            BySku.class, "has no text form",
            Hidden.class, "no getter")
        .forEach(
            (type, expectedMessage) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> Codec.json(type))
                    .withMessageContainingAll(type.getName(), expectedMessage));
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
  record Identified(String name) {}

  @Test
  void refusesObjectIds() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.json(Identified.class))
        .withMessageContainingAll("Identified", "@JsonIdentityInfo");
  }
}
