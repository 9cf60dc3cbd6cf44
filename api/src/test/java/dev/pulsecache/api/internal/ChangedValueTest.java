package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Table;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A value that an untyped field or a custom codec would change is refused. */
class ChangedValueTest {
  record Event(Map<String, Object> attributes) {}

  record Measurement(Number value) {}

  static Stream<Object> listChangedValues() {
    return Stream.of(5L, (short) 5, 0.5f, BigInteger.ONE, 'x', Set.of("a"), List.of(5L));
  }

  @ParameterizedTest
  @MethodSource("listChangedValues")
  void refusesValueThatReadsBackAsAnotherClass(Object value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.json(Event.class).encode(new Event(Map.of("a", value))))
        .withMessageContaining("Event.attributes");
  }

  @Test
  void refusesLongInFieldOfTypeNumber() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.json(Measurement.class).encode(new Measurement(5L)));
  }

  @Test
  void acceptsValuesThatReadBackEqual() {
    Codec<Event> codec = Codec.json(Event.class);
    var event = new Event(Map.of("a", List.of(5, 1L << 40, 0.5, "x", true, Map.of("b", 1))));

    assertThat(codec.decode(codec.encode(event))).isEqualTo(event);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Status {}

  /** The form in which Kotlin compiles an {@code object}. */
  static final class Banned implements Status {
    static final Banned INSTANCE = new Banned();

    private Banned() {}
  }

  static final class Suspended implements Status {
    static final Suspended INSTANCE = new Suspended();
    public int days = 7;

    private Suspended() {}
  }

  static final class Preferences {
    static final Preferences DEFAULT = new Preferences();
    public String theme = "light";

    private Preferences() {}
  }

  @Test
  void acceptsDefaultConstant() {
    assertThat(Codec.json(Preferences.class).encode(Preferences.DEFAULT)).isNotEmpty();
  }

  @Test
  void singletonReadsBackAsItselfOrIsRefused() {
    Codec<Status> codec = Codec.json(Status.class);

    assertThat(codec.decode(codec.encode(Banned.INSTANCE))).isSameAs(Banned.INSTANCE);
    assertThatIllegalArgumentException().isThrownBy(() -> codec.encode(Suspended.INSTANCE));
  }

  /** It has no {@code equals}. */
  static final class Search {
    final String text;
    final int limit;

    Search(String text, int limit) {
      this.text = text;
      this.limit = limit;
    }
  }

  static final class TextOnlyCodec implements Codec<Search> {
    @Override
    public byte[] encode(Search search) {
      return search.text.getBytes(UTF_8);
    }

    @Override
    public Search decode(byte[] bytes) {
      return new Search(new String(bytes, UTF_8), 0);
    }
  }

  record Query(String text, int limit) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Query query && text.equals(query.text);
    }

    @Override
    public int hashCode() {
      return text.hashCode();
    }
  }

  static final class QueryCodec implements Codec<Query> {
    @Override
    public byte[] encode(Query query) {
      return query.text.getBytes(UTF_8);
    }

    @Override
    public Query decode(byte[] bytes) {
      return new Query(new String(bytes, UTF_8), 0);
    }
  }

  @Test
  @ExpectedToFail(
      value = "An equals that ignores a field hides its loss",
      withExceptions = AssertionError.class)
  void refusesLossThatEqualsIgnores() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> JsonCodec.encodeArgument(new QueryCodec(), new Query("cake", 5)));
  }

  @Test
  void refusesRequestThatCustomCodecWouldChange() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> JsonCodec.encodeArgument(new TextOnlyCodec(), new Search("cake", 5)))
        .withMessageContaining("value.limit");
  }

  @Test
  void refusesRowThatCustomCodecWouldChange() {
    var key = Table.of("searches", new TextOnlyCodec()).getKey(1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Batch().put(key, new Search("cake", 5)))
        .withMessageContainingAll("TextOnlyCodec", "value.limit");
    assertThat(new Batch().put(key, new Search("cake", 0)).getOperations()).hasSize(1);
  }
}
