package dev.pulsecache.bench.service;

import dev.pulsecache.checker.history.ValueReader;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.List;
import java.util.Map;

/** The arguments of an endpoint: binary on links, one JSON value per parameter over HTTP. */
final class ArgumentCodec extends BinaryCodec<ListValue> {
  private final List<String> names;

  ArgumentCodec(List<String> names) {
    super(
        0,
        (arguments, output) -> output.writeValue(arguments),
        input -> readArguments(input, names));
    this.names = names;
  }

  @Override
  public ListValue decodeParameters(Map<String, List<String>> parameters) {
    checkParameters(parameters, names);
    var arguments = new Value[names.size()];
    for (int index = 0; index < arguments.length; index++) {
      String name = names.get(index);
      List<String> texts = parameters.getOrDefault(name, List.of());
      try {
        arguments[index] = ValueJson.parse(texts.getFirst());
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "parameter %s=%.80s: %s".formatted(name, texts.getFirst(), e.getMessage()), e);
      }
    }
    return ListValue.of(arguments);
  }

  /** Throws {@link IllegalArgumentException} unless exactly {@code names} occur, each once. */
  static void checkParameters(Map<String, List<String>> parameters, List<String> names) {
    for (String name : names) {
      int count = parameters.getOrDefault(name, List.of()).size();
      if (count != 1) {
        throw new IllegalArgumentException(
            "expected parameter " + name + " once, found it " + count + " times");
      }
    }
    if (parameters.size() > names.size()) {
      throw new IllegalArgumentException(
          "expected parameters " + names + ", found " + parameters.keySet());
    }
  }

  private static ListValue readArguments(ValueReader input, List<String> names) {
    ListValue arguments = input.readValue().asList();
    if (arguments.size() != names.size()) {
      throw new IllegalArgumentException(
          "expected arguments " + names + ", found " + arguments.size() + " values");
    }
    return arguments;
  }
}
