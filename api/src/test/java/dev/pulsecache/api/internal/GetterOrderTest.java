package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.pulsecache.api.Codec;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NonApiType") // The declared types are under test.
class GetterOrderTest {
  record Copy(LinkedHashMap<String, Integer> items) {
    @Override
    public LinkedHashMap<String, Integer> items() {
      return new LinkedHashMap<>(items);
    }
  }

  static final class View {
    private final LinkedHashSet<String> items = createSet();

    public Set<String> getItems() {
      return Collections.unmodifiableSet(items);
    }

    public void setItems(Set<String> newItems) {
      items.clear();
      items.addAll(newItems);
    }
  }

  record Views(Set<View> views, @JsonUnwrapped View view) {}

  record Derived() {
    public Optional<List<SequencedSet<String>>> getItems() {
      return Optional.of(List.of(createSet()));
    }
  }

  record OuterOrder() {
    public SequencedMap<String, Object> getItems() {
      return createMap(createMap(1));
    }
  }

  record InnerOrder() {
    public Map<String, SequencedMap<String, Integer>> getItems() {
      return createMap(createMap(1));
    }
  }

  static final class Tags {
    private final SequencedSet<String> names;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Tags(SequencedSet<String> names) {
      this.names = names;
    }

    @JsonValue
    Set<String> copyNames() {
      return Set.copyOf(names);
    }
  }

  record Tagged(
      Tags tags, @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME) Tags typed, Set<String> plain) {}

  record SparseTags(@JsonInclude(JsonInclude.Include.NON_EMPTY) Tags tags) {
    SparseTags {
      tags = tags == null ? new Tags(new LinkedHashSet<>()) : tags;
    }
  }

  record Sizes(SortedSet<Integer> items) {
    public SortedSet<Integer> getLargest() {
      return items.reversed();
    }
  }

  @Test
  void keepsOrderOfFieldWhoseGetterCopiesIt() {
    assertThat(encodeValue(new Copy(createMap(1)))).isEqualTo("{items:{b:1,a:1}}");
    assertThat(encodeValue(new View())).isEqualTo("{items:[b,a]}");
    assertThat(encodeValue(new Views(Set.of(new View()), new View())))
        .isEqualTo("{views:[{items:[b,a]}],items:[b,a]}");
  }

  @Test
  void keepsOrderOnlyAtTheDepthOfADerivedSequencedType() {
    assertThat(encodeValue(new Derived())).isEqualTo("{items:[[b,a]]}");
    assertThat(encodeValue(new OuterOrder())).isEqualTo("{items:{b:{a:1,b:1},a:{a:1,b:1}}}");
    assertThat(encodeValue(new InnerOrder())).isEqualTo("{items:{a:{b:1,a:1},b:{b:1,a:1}}}");
  }

  @Test
  void keepsOrderOfJsonValue() {
    assertThat(encodeValue(new Tags(createSet()))).isEqualTo("[b,a]");
    assertThat(encodeValue(new SparseTags(new Tags(new LinkedHashSet<>())))).isEqualTo("{}");
    assertThat(encodeValue(new Tagged(new Tags(createSet()), new Tags(createSet()), createSet())))
        .isEqualTo("{tags:[b,a],typed:[Tags,[b,a]],plain:[a,b]}");
  }

  @Test
  void keepsOrderOfSortedType() {
    assertThat(encodeValue(new Sizes(new TreeSet<>(List.of(9, 10)))))
        .isEqualTo("{items:[9,10],largest:[10,9]}");
  }

  private static LinkedHashSet<String> createSet() {
    return new LinkedHashSet<>(List.of("b", "a"));
  }

  private static <V> LinkedHashMap<String, V> createMap(V value) {
    var map = new LinkedHashMap<String, V>();
    createSet().forEach(key -> map.put(key, value));
    return map;
  }

  /** Returns the JSON without quotation marks. */
  @SuppressWarnings("unchecked")
  private static <T> String encodeValue(T value) {
    return new String(Codec.json((Class<T>) value.getClass()).encode(value), UTF_8)
        .replace("\"", "");
  }
}
