package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.json.JsonMapper;

/** Processes with and without Blackbird exchange values, so both mappers must agree. */
class PlainJsonTest {
  private static final List<String> FRAGMENTS =
      List.of(
          "null",
          "1",
          "1.5",
          "\"7\"",
          "true",
          "[]",
          "{}",
          "\"\"",
          ",",
          "\"count\":3,",
          "\"x\":[1],");

  private record Line(
      long id,
      int count,
      short shelf,
      byte flags,
      char code,
      float ratio,
      double weight,
      boolean isFresh) {}

  private record Order(
      String note,
      Long total,
      BigDecimal price,
      Instant time,
      DayOfWeek day,
      List<Line> lines,
      Set<String> tags,
      Map<Long, Set<Integer>> shelves,
      Optional<Order> previous) {}

  private final Random random = new Random(1);

  @Test
  void usesBlackbirdAndTheBoundedFactory() {
    assertThat(PlainJson.MAPPER.registeredModules())
        .extracting(JacksonModule::getModuleName)
        .anyMatch(name -> name.contains("Blackbird"));
    assertThat(PlainJson.MAPPER.tokenStreamFactory()).isInstanceOf(BoundedJsonFactory.class);
    assertThat(new JsonCodec<>(Order.class).isPlain()).isTrue();
  }

  @Test
  void writesTheSameBytes() {
    for (int index = 0; index < 2000; index++) {
      Order order = createOrder();
      assertThat(PlainJson.MAPPER.writeValueAsBytes(order))
          .isEqualTo(CanonicalJson.MAPPER.writeValueAsBytes(order));
    }
  }

  @Test
  void acceptsAndRefusesTheSameDocuments() {
    int acceptedCount = 0;
    for (int index = 0; index < 20_000; index++) {
      byte[] json = mutateDocument(CanonicalJson.MAPPER.writeValueAsString(createOrder()));
      Optional<Order> expected = tryDecode(CanonicalJson.MAPPER, json);
      assertThat(tryDecode(PlainJson.MAPPER, json)).as(new String(json, UTF_8)).isEqualTo(expected);
      acceptedCount += expected.isPresent() ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(2000, 18_000);
  }

  /** Replaces the text between two delimiters, which removes, adds or retypes a field. */
  private byte[] mutateDocument(String json) {
    List<String> parts = new ArrayList<>(List.of(json.splitWithDelimiters("[,:]", -1)));
    int index = random.nextInt(parts.size());
    String fragment = FRAGMENTS.get(random.nextInt(FRAGMENTS.size()));
    parts.set(index, fragment.endsWith(",") ? fragment + parts.get(index) : fragment);
    return String.join("", parts).getBytes(UTF_8);
  }

  private static Optional<Order> tryDecode(JsonMapper mapper, byte[] json) {
    try {
      return Optional.ofNullable(mapper.readValue(json, Order.class));
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }

  private Order createOrder() {
    Map<Long, Set<Integer>> shelves = new LinkedHashMap<>();
    random
        .longs(random.nextInt(3))
        .forEach(key -> shelves.put(key, new LinkedHashSet<>(random.ints(3).boxed().toList())));
    return new Order(
        random.nextBoolean() ? createText() : null,
        random.nextBoolean() ? random.nextLong() : null,
        BigDecimal.valueOf(random.nextInt(), random.nextInt(-3, 4)),
        Instant.ofEpochSecond(random.nextInt(), random.nextInt(1000)),
        DayOfWeek.of(random.nextInt(1, 8)),
        random.longs(random.nextInt(3)).mapToObj(this::createLine).toList(),
        new LinkedHashSet<>(List.of(createText(), createText())),
        shelves,
        random.nextInt(4) == 0 ? Optional.of(createOrder()) : Optional.empty());
  }

  private Line createLine(long bits) {
    return new Line(
        bits,
        (int) bits,
        (short) bits,
        (byte) bits,
        (char) random.nextInt(0x800),
        Float.intBitsToFloat((int) bits),
        Double.longBitsToDouble(bits),
        bits < 0);
  }

  private String createText() {
    return Character.toString(random.nextInt(0x100))
        + Character.toString(random.nextInt(0x1F600, 0x1F640));
  }
}
