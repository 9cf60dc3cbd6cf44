package dev.pulsecache.api.internal;

import dev.pulsecache.api.internal.ContainerBindings.ListBinding;
import dev.pulsecache.api.internal.ContainerBindings.MapBinding;
import dev.pulsecache.api.internal.ContainerBindings.OptionalBinding;
import dev.pulsecache.api.internal.PlainType.RecordOf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes a plain type without Jackson, which remains the definition of the format. It
 * writes Jackson's bytes, and only for a value that reads back unchanged. It reads only documents
 * that it could have written. For anything else it returns null, so every error message, and every
 * rule for the documents of other versions, is Jackson's. Thread-safe. See
 * journal/compiled-json.md.
 */
final class CompiledJson {
  private static final ClassValue<Optional<CompiledJson>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Optional<CompiledJson> computeValue(Class<?> type) {
          PlainTypes.Facts facts = PlainTypes.findFacts(CanonicalJson.MAPPER.constructType(type));
          Map<RecordOf, RecordBinding> records = new HashMap<>();
          JsonBinding binding = facts == null ? null : tryBindType(facts.type(), records);
          boolean isTransparent = records.keySet().stream().allMatch(plain -> plain.isTransparent);
          return binding == null
              ? Optional.empty()
              : Optional.of(new CompiledJson(binding, isTransparent));
        }
      };

  private final JsonBinding binding;

  /** Whether no constructor changes a value, so that decoding returns exact values. */
  final boolean isTransparent;

  private CompiledJson(JsonBinding binding, boolean isTransparent) {
    this.binding = binding;
    this.isTransparent = isTransparent;
  }

  /** Returns null unless {@code type} is plain and each of its parts has a binding. */
  static @Nullable CompiledJson findCompiled(Class<?> type) {
    return BY_CLASS.get(type).orElse(null);
  }

  private static @Nullable JsonBinding tryBindType(
      PlainType type, Map<RecordOf, RecordBinding> records) {
    return switch (type) {
      case PlainType.Scalar scalar -> ScalarBindings.findBinding(scalar.type());
      case RecordOf plain ->
          records.containsKey(plain) ? records.get(plain) : tryBindRecord(plain, records);
      case PlainType.OptionalOf(PlainType content) ->
          tryBindContainer(content, OptionalBinding::new, records);
      case PlainType.CollectionOf(PlainType element, boolean isSet) ->
          isSet ? null : tryBindContainer(element, ListBinding::new, records);
      case PlainType.MapOf(PlainType.Scalar key, PlainType content) ->
          key.type() == String.class ? tryBindContainer(content, MapBinding::new, records) : null;
    };
  }

  private static @Nullable JsonBinding tryBindContainer(
      PlainType content, UnaryOperator<JsonBinding> factory, Map<RecordOf, RecordBinding> records) {
    JsonBinding binding = tryBindType(content, records);
    return binding == null ? null : factory.apply(binding);
  }

  private static @Nullable JsonBinding tryBindRecord(
      RecordOf plain, Map<RecordOf, RecordBinding> records) {
    if (!plain.isEncodedInOrder || plain.components.size() > RecordBinding.MAX_COMPONENT_COUNT) {
      return null;
    }
    var binding = new RecordBinding(plain);
    records.put(plain, binding);
    List<JsonBinding> components = new ArrayList<>();
    for (PlainType.Component component : plain.components) {
      JsonBinding componentBinding = tryBindType(component.type(), records);
      if (componentBinding == null) {
        return null;
      }
      components.add(componentBinding);
    }
    try {
      binding.bindComponents(components);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a member of " + plain.constructor + " is not accessible", e);
    }
    return binding;
  }

  byte @Nullable [] tryEncode(Object value) {
    var output = new JsonOutput();
    try {
      binding.writeValue(output, value);
    } catch (RuntimeException _) {
      return null;
    }
    return output.finishDocument();
  }

  /** The result is exact only if {@link #isTransparent}. */
  @Nullable ExactValue<Object> tryDecode(byte[] bytes) {
    var input = new JsonInput(bytes);
    try {
      Object value = binding.readValue(input);
      return input.isAtEnd() ? new ExactValue<>(value, input.heapBytes) : null;
    } catch (RuntimeException _) {
      return null;
    }
  }
}
