package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Table;
import dev.pulsecache.api.internal.RowStampTest.Writer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.Month;
import java.time.MonthDay;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Currency;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JavaType;

/** Every plain type can overwrite the rows that it has written. */
class OwnRowTest {
  enum Size {
    SMALL,
    medium,
    _9,
    LARGE {}
  }

  record Pair<T>(T first, T second) {}

  record Positions<T>(
      T value,
      List<T> list,
      Set<T> set,
      Set<Pair<T>> pairs,
      List<Set<T>> sets,
      Set<List<T>> lists) {}

  private final Random random = new Random(1);

  static Stream<Class<?>> listScalarClasses() {
    return Stream.concat(
        PlainScalars.CLASSES_BY_NAME.values().stream(),
        Stream.of(Month.class, DayOfWeek.class, ChronoUnit.class, TimeUnit.class, Size.class));
  }

  @ParameterizedTest
  @MethodSource("listScalarClasses")
  void shapeHoldsRandomValuesOfItsTypeAtAnyPosition(Class<?> scalar) {
    JavaType type =
        CanonicalJson.MAPPER.getTypeFactory().constructParametricType(Positions.class, scalar);
    RowShape shape = RowShape.parse(RowShape.create(PlainTypes.findFacts(type).type()).format());
    for (int round = 0; round < 300; round++) {
      List<Object> values = Stream.generate(() -> createValue(scalar)).limit(4).toList();
      Set<Object> set = new HashSet<>(values);
      if (random.nextBoolean() && !ArgumentJson.OPTIONAL_TYPES.contains(scalar)) {
        set.add(null);
      }
      var row =
          new Positions<>(
              values.getFirst(),
              values,
              set,
              new HashSet<>(
                  List.of(
                      new Pair<>(values.get(0), values.get(1)),
                      new Pair<>(values.get(2), values.get(3)))),
              List.of(set, set),
              Set.of(values, List.of()));
      byte[] json = PlainJson.MAPPER.writerFor(type).writeValueAsBytes(row);

      assertThat(shape.findMismatch(json)).as(new String(json, UTF_8)).isNull();
    }
  }

  record Card(Month expiry) {}

  @Test
  void rowWithMonthKeepsItsEncodingAndIsOverwritten() {
    Table<Card> cards = Table.of("rows", Card.class);
    var row = new RowStampTest();

    row.putRow(new Writer<>(cards, new Card(Month.MARCH)));
    row.putRow(new Writer<>(cards, new Card(Month.MAY)));

    assertThat(cards.getCodec().encode(new Card(Month.MAY)))
        .asString(UTF_8)
        .isEqualTo("{\"expiry\":5}");
  }

  private Object createValue(Class<?> type) {
    long number = random.nextLong() >> random.nextInt(Long.SIZE);
    ZoneId zone =
        ZoneId.of(
            selectElement(new TreeSet<>(ZoneId.getAvailableZoneIds()).toArray(String[]::new)));
    ZonedDateTime time =
        Instant.ofEpochSecond(
                number >> 10, random.nextBoolean() ? 0 : random.nextInt(1_000_000_000))
            .atZone(zone);
    double real =
        random.nextBoolean()
            ? Double.longBitsToDouble(random.nextLong())
            : selectElement(new Double[] {-0.0, 2e23, 1e7, Double.NaN, Double.POSITIVE_INFINITY});
    return type.isEnum()
        ? selectElement(type.getEnumConstants())
        : switch (type.getSimpleName()) {
          case "Boolean" -> random.nextBoolean();
          case "Byte" -> (byte) number;
          case "Short" -> (short) number;
          case "Integer" -> (int) number;
          case "Long" -> number;
          case "Float" ->
              random.nextBoolean() ? (float) real : Float.intBitsToFloat(random.nextInt());
          case "Double" -> real;
          case "BigInteger" -> BigInteger.valueOf(number).pow(random.nextInt(4));
          case "BigDecimal" -> BigDecimal.valueOf(number, random.nextInt(-30, 30));
          case "OptionalInt" ->
              number % 3 == 0 ? OptionalInt.empty() : OptionalInt.of((int) number);
          case "OptionalLong" -> number % 3 == 0 ? OptionalLong.empty() : OptionalLong.of(number);
          case "OptionalDouble" ->
              number % 3 == 0 ? OptionalDouble.empty() : OptionalDouble.of(real);
          case "String" -> createText() + createText();
          case "Character" ->
              (char) random.nextInt(random.nextBoolean() ? 128 : Character.MIN_SURROGATE);
          case "byte[]" -> createText().getBytes(UTF_8);
          case "UUID" -> new UUID(number, random.nextLong());
          case "URI" ->
              URI.create(selectElement(new String[] {"", "a:b", "http://h/%20?q#f", "../é"}));
          case "Currency" ->
              Currency.getInstance(selectElement(new String[] {"EUR", "XXX", "JPY"}));
          case "Locale" ->
              Locale.forLanguageTag(
                  selectElement(new String[] {"", "de", "zh-Hant-TW", "th-u-nu-thai", "und-US"}));
          case "Instant" -> time.toInstant();
          case "LocalDate" -> time.toLocalDate();
          case "LocalTime" -> time.toLocalTime();
          case "LocalDateTime" -> time.toLocalDateTime();
          case "OffsetDateTime" -> time.toOffsetDateTime();
          case "OffsetTime" -> time.toOffsetDateTime().toOffsetTime();
          case "ZonedDateTime" -> time;
          case "ZoneId" -> random.nextBoolean() ? zone : time.getOffset();
          case "ZoneOffset" -> time.getOffset();
          case "Year" -> Year.from(time);
          case "YearMonth" -> YearMonth.from(time);
          case "MonthDay" -> MonthDay.from(time);
          case "Duration" -> Duration.ofNanos(number);
          case "Period" -> Period.of((int) number, random.nextInt(-20, 20), random.nextInt(40));
          default -> throw new IllegalArgumentException("no generator for " + type);
        };
  }

  private String createText() {
    return selectElement(
        new String[] {"", " ", "!", "a", "\"", "\\", "/", "\n", "\0", "é", "\uffee", "😀", "null"});
  }

  private <T> T selectElement(T[] elements) {
    return elements[random.nextInt(elements.length)];
  }
}
