package dev.pulsecache.api.internal;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The bindings of containers, which decode to the same classes as in {@link CanonicalJson}. */
final class ContainerBindings {
  private ContainerBindings() {}

  static final class OptionalBinding extends JsonBinding {
    private final JsonBinding content;

    OptionalBinding(JsonBinding content) {
      this.content = content;
    }

    @Override
    void writeValue(JsonOutput output, Object value) {
      content.writeNullable(output, ((Optional<?>) value).orElse(null));
    }

    /** A null would read back as empty. */
    @Override
    void writeNullable(JsonOutput output, @Nullable Object value) {
      if (value == null) {
        throw new UnsupportedJsonException();
      }
      writeValue(output, value);
    }

    @Override
    Object readValue(JsonInput input) {
      return Optional.ofNullable(content.readNullable(input));
    }

    @Override
    Object readNullable(JsonInput input) {
      return readValue(input);
    }
  }

  static final class ListBinding extends JsonBinding {
    private static final List<?> EMPTY_LIST = Collections.unmodifiableList(new ArrayList<>());

    private final JsonBinding element;

    ListBinding(JsonBinding element) {
      this.element = element;
    }

    @Override
    void writeValue(JsonOutput output, Object value) {
      output.enterContainer();
      output.writeByte('[');
      boolean isFirst = true;
      for (Object elementValue : (List<?>) value) {
        if (!isFirst) {
          output.writeByte(',');
        }
        isFirst = false;
        element.writeNullable(output, elementValue);
      }
      output.writeByte(']');
      output.exitContainer();
    }

    @Override
    Object readValue(JsonInput input) {
      input.readByte('[');
      input.heapBytes += HeapSizes.COLLECTION_BYTES;
      if (input.tryReadByte(']')) {
        return EMPTY_LIST;
      }
      input.enterContainer();
      var elements = new ArrayList<@Nullable Object>();
      do {
        elements.add(element.readNullable(input));
      } while (input.tryReadByte(','));
      input.readByte(']');
      input.exitContainer();
      input.heapBytes += (long) HeapSizes.REFERENCE_BYTES * elements.size();
      return Collections.unmodifiableList(elements);
    }
  }

  /** A map whose keys are strings. They are in strictly ascending order. */
  static final class MapBinding extends JsonBinding {
    private final JsonBinding content;

    MapBinding(JsonBinding content) {
      this.content = content;
    }

    private record Member(String key, @Nullable Object value) {}

    @Override
    void writeValue(JsonOutput output, Object value) {
      List<Member> members = new ArrayList<>();
      ((Map<?, ?>) value).forEach((key, member) -> members.add(new Member((String) key, member)));
      members.sort(Comparator.comparing(Member::key));
      output.enterContainer();
      output.writeByte('{');
      String previousKey = null;
      for (Member member : members) {
        if (previousKey != null) {
          JsonInput.require(!previousKey.equals(member.key));
          output.writeByte(',');
        }
        previousKey = member.key;
        output.writeString(member.key);
        output.writeByte(':');
        content.writeNullable(output, member.value);
      }
      output.writeByte('}');
      output.exitContainer();
    }

    @Override
    Object readValue(JsonInput input) {
      input.enterContainer();
      input.readByte('{');
      input.heapBytes += HeapSizes.COLLECTION_BYTES;
      var members = new LinkedHashMap<String, @Nullable Object>();
      String previousKey = null;
      while (!input.tryReadByte('}')) {
        if (previousKey != null) {
          input.readByte(',');
        }
        String key = input.readString();
        JsonInput.require(previousKey == null || previousKey.compareTo(key) < 0);
        previousKey = key;
        input.readByte(':');
        members.put(key, content.readNullable(input));
        input.heapBytes += HeapSizes.NODE_BYTES + HeapSizes.measureString(key);
      }
      input.exitContainer();
      return Collections.unmodifiableMap(members);
    }
  }
}
