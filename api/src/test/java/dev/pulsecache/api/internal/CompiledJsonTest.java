package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.pulsecache.api.Codec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Currency;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the compiled codec with Jackson, which defines the format. */
class CompiledJsonTest {
  record Numbers(long total, int count, short level, double weight, float ratio, boolean isOpen) {}

  record Boxes(Long total, Integer count, Short level, Double weight, Float ratio, Boolean flag) {}

  record Texts(
      BigInteger integer,
      BigDecimal decimal,
      UUID id,
      Currency currency,
      Instant instant,
      LocalDate date,
      LocalDateTime time,
      OffsetDateTime offsetTime) {}

  record Empty() {}

  record Box<T>(T content) {}

  record Node(
      String name,
      DayOfWeek day,
      Numbers numbers,
      Boxes boxes,
      Texts texts,
      Optional<Empty> marker,
      Box<List<Long>> ids,
      Map<String, Optional<String>> labels,
      List<Node> children) {}

  record Weight(double value) {}

  record Line(String sku, long cents) {}

  record Trimmed(String text) {
    Trimmed {
      if (text.isEmpty()) {
        throw new IllegalArgumentException("text is empty");
      }
      text = text.strip();
    }
  }

  record Query(
      long id, Integer count, String text, Optional<String> note, DayOfWeek day, LocalDate date) {}

  record Chain(Chain next) {}

  record Tagged(Set<String> tags) {}

  private static final byte[] MUTATION_BYTES = "0123456789-+.Ee\"\\,:{}[] nu/é\n".getBytes(UTF_8);

  private final Random random = new Random(1);

  private static CompiledJson getCompiled(Class<?> type) {
    return requireNonNull(CompiledJson.findCompiled(type));
  }

  private static void assertMatchesJackson(Object value) {
    CompiledJson compiled = getCompiled(value.getClass());
    byte[] expected = CanonicalJson.MAPPER.writeValueAsBytes(value);

    assertThat(compiled.tryEncode(value)).asString(UTF_8).isEqualTo(new String(expected, UTF_8));
    assertThat(requireNonNull(compiled.tryDecode(expected)).value()).isEqualTo(value);
  }

  @Test
  void writesTheBytesOfJacksonAndReadsThemBack() {
    for (int count = 0; count < 5000; count++) {
      assertMatchesJackson(createNode(2));
    }
  }

  @Test
  void matchesJacksonOnEveryCharacterAtEveryOffsetInAWord() {
    for (int code = 0; code <= Character.MAX_VALUE; code++) {
      if (!Character.isSurrogate((char) code)) {
        for (int offset = 0; offset < (code < 256 ? 9 : 1); offset++) {
          assertMatchesJackson(new Line("a".repeat(offset) + (char) code, code));
        }
      }
    }
  }

  @Test
  void matchesJacksonOnSurrogatePairsInLongStrings() {
    for (int offset = 0; offset < 4; offset++) {
      assertMatchesJackson(new Line("a".repeat(offset) + "😀".repeat(20_000), 0));
    }
  }

  @Test
  void matchesJacksonOnDoubles() {
    for (int count = 0; count < 100_000; count++) {
      assertMatchesJackson(new Weight(createDouble()));
    }
  }

  @Test
  void acceptsOnlyDocumentsThatJacksonWouldWriteForTheSameValue() {
    CompiledJson compiled = getCompiled(Node.class);
    int acceptedCount = 0;
    for (int count = 0; count < 1000; count++) {
      byte[] original = requireNonNull(compiled.tryEncode(createNode(1)));
      for (int mutationCount = 0; mutationCount < 200; mutationCount++) {
        byte[] json = mutateDocument(original);
        ExactValue<Object> decoded = compiled.tryDecode(json);
        if (decoded != null) {
          acceptedCount++;
          assertThat(decoded.value()).isEqualTo(CanonicalJson.MAPPER.readValue(json, Node.class));
          assertThat(CanonicalJson.MAPPER.writeValueAsBytes(decoded.value())).isEqualTo(json);
        }
      }
    }
    assertThat(acceptedCount).isBetween(1000, 100_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"cents\":7,\"sku\":\"a\"}",
        "{\"sku\":\"a\",\"cents\":7,\"added\":1}",
        "{\"sku\": \"a\",\"cents\":7}",
        "{\"sku\":\"\\u0061\",\"cents\":7}",
        "{\"sku\":\"a\",\"cents\":7}\n"
      })
  void anotherFormOfAValueDecodesButIsNotExact(String text) {
    Codec<Line> codec = Codec.json(Line.class);

    assertThat(codec.decode(text.getBytes(UTF_8))).isEqualTo(new Line("a", 7));
    assertThat(JsonCodec.tryDecodeExactly(codec, text.getBytes(UTF_8))).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"9223372036854775808", "-9223372036854775809", "18446744073709551617"})
  void refusesAnIntegerOutsideItsType(String number) {
    byte[] json = ("{\"sku\":\"a\",\"cents\":" + number + "}").getBytes(UTF_8);

    assertThatIllegalArgumentException().isThrownBy(() -> Codec.json(Line.class).decode(json));
  }

  @Test
  void aConstructorThatChangesOrRefusesValuesStillRuns() {
    Codec<Trimmed> codec = Codec.json(Trimmed.class);
    byte[] json = "{\"text\":\" a\"}".getBytes(UTF_8);

    assertThat(codec.decode(json).text()).isEqualTo("a");
    assertThat(JsonCodec.tryDecodeExactly(codec, json)).isNull();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> codec.decode("{\"text\":\"\"}".getBytes(UTF_8)))
        .withMessageContaining("text is empty");
    assertThatIllegalArgumentException().isThrownBy(() -> codec.encode(new Trimmed(" ")));
  }

  @Test
  @SuppressWarnings("NullOptional") // The null is the input under test.
  void leavesValuesThatMayNotReadBackToJackson() {
    var duplicates = new IdentityHashMap<String, Optional<String>>();
    duplicates.put("a".repeat(2), Optional.empty());
    duplicates.put("a".repeat(2), Optional.empty());

    assertThat(getCompiled(Line.class).tryEncode(new Line("\ud83d", 0))).isNull();
    assertThat(getCompiled(Weight.class).tryEncode(new Weight(Double.NaN))).isNull();
    assertThat(getCompiled(Node.class).tryEncode(createSparseNode(null, Map.of()))).isNull();
    assertThat(getCompiled(Node.class).tryEncode(createSparseNode(Optional.empty(), duplicates)))
        .isNull();
    assertMatchesJackson(createSparseNode(Optional.empty(), Map.of()));
    assertThat(CompiledJson.findCompiled(Tagged.class)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "0",
        "07",
        "-7",
        "2147483648",
        "1,\"count\":2",
        "null",
        "[1]",
        "\"",
        "é",
        "\ud83d",
        "FRIDAY",
        "2030-01-02",
        "2030-02-30"
      })
  void bindsQueryParametersAsJacksonDoes(String text) {
    var codec = new JsonCodec<>(Query.class);
    Map<String, String> valid =
        Map.of(
            "id",
            "1",
            "count",
            "2",
            "text",
            "a",
            "note",
            "b",
            "day",
            "MONDAY",
            "date",
            "2030-01-01");
    for (String changedName : valid.keySet()) {
      Map<String, List<String>> parameters = new HashMap<>();
      valid.forEach(
          (name, value) -> parameters.put(name, List.of(name.equals(changedName) ? text : value)));

      assertThat(getValueOrMessage(() -> codec.decodeParameters(parameters)))
          .isEqualTo(getValueOrMessage(() -> codec.readParameters(parameters)));
    }
  }

  private static Object getValueOrMessage(Supplier<Object> decoder) {
    try {
      return decoder.get();
    } catch (IllegalArgumentException e) {
      return e.toString();
    }
  }

  @Test
  void leavesDeepNestingToJackson() {
    Chain chain = null;
    for (int depth = 0; depth < 100_000; depth++) {
      chain = new Chain(chain);
    }

    assertThat(getCompiled(Chain.class).tryEncode(chain)).isNull();
    assertThat(getCompiled(Chain.class).tryDecode("{\"next\":".repeat(100_000).getBytes(UTF_8)))
        .isNull();
  }

  @Test
  void decodedCollectionsAreUnmodifiable() {
    Codec<Node> codec = Codec.json(Node.class);
    for (int count = 0; count < 100; count++) {
      Node node = codec.decode(codec.encode(createNode(1)));
      assertThat(node.children()).isUnmodifiable();
      assertThat(node.labels()).isUnmodifiable();
    }
  }

  private static Node createSparseNode(
      Optional<Empty> marker, Map<String, Optional<String>> labels) {
    return new Node(null, null, null, null, null, marker, null, labels, null);
  }

  private byte[] mutateDocument(byte[] json) {
    int index = random.nextInt(json.length);
    int removedCount = random.nextInt(2);
    int addedCount = removedCount == 0 ? 1 : random.nextInt(2);
    byte[] mutated = Arrays.copyOf(json, json.length - removedCount + addedCount);
    System.arraycopy(
        json,
        index + removedCount,
        mutated,
        index + addedCount,
        json.length - index - removedCount);
    if (addedCount > 0) {
      mutated[index] = MUTATION_BYTES[random.nextInt(MUTATION_BYTES.length)];
    }
    return mutated;
  }

  private Node createNode(int depth) {
    Map<String, Optional<String>> labels = new HashMap<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      labels.put(createString(), Optional.ofNullable(createNullable(this::createString)));
    }
    return new Node(
        createNullable(this::createString),
        createNullable(() -> DayOfWeek.of(1 + random.nextInt(7))),
        new Numbers(
            createLong(),
            (int) createLong(),
            (short) createLong(),
            createDouble(),
            createFloat(),
            random.nextBoolean()),
        new Boxes(
            createNullable(this::createLong),
            createNullable(() -> (int) createLong()),
            createNullable(() -> (short) createLong()),
            createNullable(this::createDouble),
            createNullable(this::createFloat),
            createNullable(random::nextBoolean)),
        createNullable(this::createTexts),
        Optional.ofNullable(createNullable(Empty::new)),
        new Box<>(createList(3, this::createLong)),
        labels,
        createList(depth, () -> createNode(depth - 1)));
  }

  private Texts createTexts() {
    var instant =
        Instant.ofEpochSecond(
            createLong() >> 10, random.nextInt(1000) * (long) Math.pow(1000, random.nextInt(3)));
    Instant rounded =
        random.nextBoolean() ? instant : Instant.ofEpochSecond(60L * random.nextInt(99));
    var offset =
        ZoneOffset.ofTotalSeconds(random.nextInt(-8, 9) * (random.nextBoolean() ? 1800 : 7));
    return new Texts(
        new BigInteger(random.nextInt(200), random).negate(),
        BigDecimal.valueOf(createLong(), random.nextInt(-20, 20)),
        new UUID(createLong(), createLong()),
        Currency.getInstance(random.nextBoolean() ? "EUR" : "JPY"),
        rounded,
        rounded.atOffset(offset).toLocalDate(),
        rounded.atOffset(offset).toLocalDateTime(),
        rounded.atOffset(offset));
  }

  private <T> T createNullable(Supplier<T> supplier) {
    return random.nextInt(5) == 0 ? null : supplier.get();
  }

  private <T> List<T> createList(int maxSize, Supplier<T> supplier) {
    return new ArrayList<>(
        Stream.generate(() -> createNullable(supplier))
            .limit(random.nextInt(maxSize + 1))
            .toList());
  }

  private long createLong() {
    return switch (random.nextInt(8)) {
      case 0 -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
      case 1 -> Math.powExact(-10L, random.nextInt(19)) + random.nextInt(-1, 2);
      default -> random.nextLong() >> random.nextInt(Long.SIZE);
    };
  }

  private float createFloat() {
    return (float) Math.clamp(createDouble(), -1e38, 1e38);
  }

  private double createDouble() {
    double decimal = (double) createLong() / Math.pow(10, random.nextInt(18));
    double value =
        switch (random.nextInt(5)) {
          case 0 -> Double.longBitsToDouble(random.nextLong());
          case 1 -> Math.nextUp(decimal);
          case 2 -> -Math.pow(10, random.nextInt(-5, 9)) * random.nextInt(3);
          default -> decimal;
        };
    return Double.isFinite(value) ? value : 0;
  }

  private String createString() {
    var text = new StringBuilder();
    for (int count = random.nextInt(20); count > 0; count--) {
      text.appendCodePoint(
          switch (random.nextInt(40)) {
            case 0 -> random.nextInt(' ');
            case 1 -> random.nextInt(0x7f, Character.MIN_SURROGATE);
            case 2 -> random.nextInt(0x10000, Character.MAX_CODE_POINT);
            default -> random.nextInt(' ', 0x7f);
          });
    }
    return text.toString();
  }
}
