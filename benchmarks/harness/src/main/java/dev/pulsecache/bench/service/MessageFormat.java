package dev.pulsecache.bench.service;

import dev.pulsecache.api.Codec;
import java.util.function.Function;

/**
 * The Java type in which the API carries a value of the interpreter, and that type's codec.
 *
 * @param <V> the interpreter's value
 * @param <M> the request, response or row that the product sees
 */
record MessageFormat<V, M>(
    Class<M> type, Codec<M> codec, Function<V, M> writer, Function<M, V> reader) {
  /** Returns a format whose messages are the values themselves. */
  static <V> MessageFormat<V, V> ofCodec(Class<V> type, Codec<V> codec) {
    return new MessageFormat<>(type, codec, value -> value, message -> message);
  }

  /** Returns a format that uses the product's default codec. */
  static <V, M> MessageFormat<V, M> ofRecord(
      Class<M> type, Function<V, M> writer, Function<M, V> reader) {
    return new MessageFormat<>(type, Codec.json(type), writer, reader);
  }

  MessageFormat<V, M> withCodec(Codec<M> newCodec) {
    return new MessageFormat<>(type, newCodec, writer, reader);
  }

  M createMessage(V value) {
    return writer.apply(value);
  }

  V readValue(M message) {
    return reader.apply(message);
  }
}
