package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.pulsecache.api.Codec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.Year;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StrictJsonTest {
  record Sized(String key, int size) {
    Sized {
      if (size < 0) {
        throw new IllegalArgumentException("size must not be negative");
      }
      if (size == 13) {
        throw new IllegalStateException("secret");
      }
    }
  }

  record Request(
      @Nullable Sized sized,
      @Nullable List<Sized> list,
      @Nullable Map<String, Integer> counts,
      @Nullable DayOfWeek day,
      Optional<Instant> time,
      @Nullable LocalDate date,
      @Nullable Date created,
      @Nullable Calendar due,
      @Nullable LocalDateTime start,
      @Nullable Duration timeout,
      @Nullable Boolean flag,
      @Nullable Byte level,
      @Nullable Character letter,
      @Nullable Float ratio) {}

  record Required(Integer count, byte level) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Unusual(
      Month month,
      Year year,
      YearMonth period,
      float ratio,
      double limit,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant time,
      List<@Nullable String> names,
      List<Optional<String>> labels,
      Map<String, Object> extras,
      byte @Nullable [] image,
      @JsonIgnore String cache) {
    Unusual {
      names = names.stream().toList();
    }

    public boolean isEmpty() {
      return names.isEmpty();
    }
  }

  @Test
  void acceptsAValidDate() {
    byte[] body = "{\"created\":\"2027-02-28T10:00:00.000Z\"}".getBytes(UTF_8);

    assertThat(Codec.json(Request.class).decodeRequestBody(body).created())
        .isEqualTo(Instant.parse("2027-02-28T10:00:00Z"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"sized":{"key":"a","size":1,"Size":130}} | unknown field 'sized.Size'; expected
          {"sized":{"key":"a","Size":130}}          | 'sized.size'; found 'key', 'Size'
          {"sized":{"key":"a"}}                     | missing field 'sized.size'
          {"sized":{"size":1}}                      | missing field 'sized.key'
          {"sized":{"key":null,"size":1}}           | field 'sized.key': must not be null
          {"sized":{"key":"a","size":null}}         | field 'sized.size'
          {"sized":{"key":"a","size":""}}           | field 'sized.size'
          {"sized":{"key":"a","size":1.5}}          | field 'sized.size'
          {"sized":{"key":"a","size":3000000000}}   | field 'sized.size'
          {"sized":{"key":"a","size":1,"size":2}}   | "size"
          {"sized":{"key":"a","size":-1}}           | field 'sized': size must not be negative
          {"sized":{"key":"a","size":13}}           | field 'sized': invalid value
          {"sized":[1]}                             | field 'sized': expected an object
          {"list":[{"key":"a"}]}                    | missing field 'list.0.size'
          {"list":[null]}                           | field 'list.0': must not be null
          {"counts":{"a":null}}                     | must not be null
          {"counts":{"a":1,"a":2}}                  | "a"
          {"day":1}                                 | field 'day': expected one of ["MONDAY",
          {"day":"1"}                               | field 'day': expected one of
          {"time":1700000000000}                    | field 'time': expected a value of type Instant
          {"time":"1700000000000"}                  | found '1700000000000'
          {"date":20270108}                         | field 'date'
          {"date":[2027,1,8]}                       | field 'date'
          {"date":"2027-01-08T23:00:00Z"}           | field 'date'
          {"date":"2027-02-30"}                     | field 'date'
          {"start":"2027-01-08T23:00:00Z"}          | field 'start'
          {"created":"2027-02-30"}                  | field 'created'
          {"due":"2027-02-30T10:00:00Z"}            | field 'due'
          {"timeout":5}                             | field 'timeout'
          {"flag":2}                                | field 'flag'
          {"level":200}                             | field 'level'
          {"letter":65}                             | field 'letter'
          {"ratio":1e50}                            | field 'ratio'
          {} {}                                     | unexpected text after the JSON value
          """)
  void refusesBodyThatWouldBeChanged(String body, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.json(Request.class).decodeRequestBody(body.getBytes(UTF_8)))
        .withMessageContaining(expectedMessage)
        .withMessageNotContaining("dev.pulsecache")
        .withMessageNotContaining("secret");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          day   | 1
          time  | 1700000000000
          date  | 20270108
          flag  | 2
          level | 200
          sized | {"key":"a"}
          sized | {"key":"a","size":1,"size":2}
          """)
  void refusesAmbiguousParameter(String name, String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.json(Request.class).decodeParameters(Map.of(name, List.of(value))))
        .withMessageContaining("'" + name);
  }

  @ParameterizedTest
  @CsvSource({"'', 1, count", "null, 1, count", "1, 200, level"})
  void refusesRequiredParameterWithoutValidValue(String count, String level, String field) {
    var parameters = Map.of("count", List.of(count), "level", List.of(level));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.json(Required.class).decodeParameters(parameters))
        .withMessageContaining("'" + field + "'");
  }

  @Test
  void acceptsWhatTheCodecEncodes() {
    Codec<Unusual> codec = Codec.json(Unusual.class);
    byte[] body =
        codec.encode(
            new Unusual(
                Month.MAY,
                Year.of(2030),
                YearMonth.of(2030, 5),
                Float.MAX_VALUE,
                Double.POSITIVE_INFINITY,
                Instant.ofEpochSecond(5),
                Arrays.asList("a", null),
                List.of(Optional.empty()),
                Map.of("a", Optional.empty()),
                null,
                "x"));

    assertThat(codec.encode(codec.decodeRequestBody(body))).isEqualTo(body);
  }

  @Test
  void acceptsOmittedOptionalFieldsAndQuotedNumbers() {
    String body = "\uFEFF{\"sized\":{\"key\":\"a\",\"size\":\"7\"},\"day\":\"MONDAY\"}\r\n";

    Request request = Codec.json(Request.class).decodeRequestBody(body.getBytes(UTF_8));

    assertThat(request.sized()).isEqualTo(new Sized("a", 7));
    assertThat(request.day()).isEqualTo(DayOfWeek.MONDAY);
    assertThat(request.time()).isEmpty();
  }

  @Test
  void storedValueMayHaveUnknownAndMissingFields() {
    assertThat(Codec.json(Sized.class).decode("{\"key\":\"a\",\"color\":1}".getBytes(UTF_8)))
        .isEqualTo(new Sized("a", 0));
  }

  record Amounts(
      Optional<BigDecimal> tax,
      @JsonFormat(shape = JsonFormat.Shape.STRING) Optional<BigDecimal> text,
      Optional<Map<BigDecimal, BigDecimal>> rates,
      Optional<List<Object>> others,
      Optional<BigInteger> count) {}

  @Test
  void refusesNumberThatStandsForTooManyDigits() {
    Codec<Amounts> codec = Codec.json(Amounts.class);
    Map.of(
            "tax", "1e99999999",
            "text", "1e-99999999",
            "rates", "{\"1e99999999\":1}",
            "others", "[1e99999999]",
            "count", "9".repeat(1001))
        .forEach(
            (name, value) ->
                assertThatIllegalArgumentException()
                    .as(name)
                    .isThrownBy(() -> codec.decodeParameters(Map.of(name, List.of(value))))
                    .withMessageContaining(name));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> codec.decodeRequestBody("{\"tax\":1e1001}".getBytes(UTF_8)))
        .withMessageContainingAll("tax", "-1000 to 1000");
    assertThat(codec.decodeRequestBody("{\"tax\":1e1000}".getBytes(UTF_8)).tax())
        .hasValue(new BigDecimal("1e1000"));
  }
}
