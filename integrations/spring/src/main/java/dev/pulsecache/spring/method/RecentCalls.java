package dev.pulsecache.spring.method;

import dev.pulsecache.api.Codec;
import dev.pulsecache.spring.tracking.Input;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanUtils;
import org.springframework.util.StringUtils;

/**
 * The recent calls of one endpoint, by which {@code pulse explain} finds a key from arguments: a
 * key is a digest, and a method cannot run without its request. Thread-safe.
 */
final class RecentCalls implements Codec<RecentCalls.Call> {
  private static final int SLOT_COUNT = 1024;
  private static final int MAX_ARGUMENT_LENGTH = 256;

  /** Spring MVC reads these whenever it renders a result. */
  private static final Pattern FRAMEWORK_ATTRIBUTE =
      Pattern.compile("getAttribute\\((org\\.springframework|jakarta|com\\.ibm)\\.");

  private static final Call UNKNOWN_CALL =
      new Call(
          new byte[0],
          Map.of(),
          List.of(),
          "unknown: no recent request to this instance had these arguments; send one first",
          0);

  /** {@code state} says why the call would miss now. */
  @SuppressWarnings("ArrayRecordComponent")
  record Call(
      byte[] key, Map<String, String> arguments, List<Input> inputs, String state, long timeNs) {
    @Override
    public String toString() {
      List<String> descriptions =
          inputs.stream()
              .filter(input -> !(input instanceof Input.ResponseHeader))
              .map(Input::getDescription)
              .filter(text -> !FRAMEWORK_ATTRIBUTE.matcher(text).find())
              .toList();
      return arguments
          + (descriptions.isEmpty() ? "" : ", keyed also by " + String.join(", ", descriptions));
    }
  }

  private final Set<String> parameterNames = new CopyOnWriteArraySet<>();
  private final AtomicReferenceArray<@Nullable Call> slots = new AtomicReferenceArray<>(SLOT_COUNT);

  void addParameterNames(List<String> names) {
    parameterNames.addAll(names);
  }

  /** Returns the text of each argument that a query parameter can name. */
  static Map<String, String> formatArguments(List<String> names, @Nullable Object[] arguments) {
    Map<String, String> texts = new LinkedHashMap<>();
    for (int index = 0; index < arguments.length; index++) {
      Object value = arguments[index];
      if (value instanceof Optional<?> optional) {
        value = optional.orElse(null);
      }
      Collection<?> values =
          value instanceof Collection<?> elements ? elements : Arrays.asList(value);
      if (values.stream().allMatch(RecentCalls::isSimpleValue)) {
        texts.put(
            names.get(index),
            StringUtils.truncate(
                StringUtils.collectionToCommaDelimitedString(values), MAX_ARGUMENT_LENGTH));
      }
    }
    return texts;
  }

  private static boolean isSimpleValue(@Nullable Object value) {
    return value != null && BeanUtils.isSimpleValueType(value.getClass());
  }

  boolean containsKey(byte[] key) {
    return decode(key).key.length > 0;
  }

  void addCall(byte[] key, Map<String, String> arguments, List<Input> inputs, String state) {
    slots.set(getSlotIndex(key), new Call(key, arguments, inputs, state, System.nanoTime()));
  }

  private static int getSlotIndex(byte[] key) {
    return Math.floorMod(Arrays.hashCode(key), SLOT_COUNT);
  }

  @Override
  public byte[] encode(Call call) {
    return call.key;
  }

  @Override
  public Call decode(byte[] key) {
    Call call = slots.get(getSlotIndex(key));
    return call != null && Arrays.equals(call.key, key) ? call : UNKNOWN_CALL;
  }

  /** Returns the latest call with these arguments. An omitted one may have any value. */
  @Override
  public Call decodeParameters(Map<String, List<String>> parameters) {
    if (!parameterNames.containsAll(parameters.keySet())) {
      throw new IllegalArgumentException(
          "expected the parameters %s, found %s".formatted(parameterNames, parameters.keySet()));
    }
    return IntStream.range(0, SLOT_COUNT)
        .mapToObj(slots::get)
        .filter(Objects::nonNull)
        .filter(
            call ->
                parameters.entrySet().stream()
                    .allMatch(
                        parameter ->
                            String.join(",", parameter.getValue())
                                .equals(call.arguments.get(parameter.getKey()))))
        .max(Comparator.comparingLong(Call::timeNs))
        .orElse(UNKNOWN_CALL);
  }
}
