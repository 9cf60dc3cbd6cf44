package dev.pulsecache.api.internal;

import dev.pulsecache.api.Codec;
import java.util.Objects;
import tools.jackson.databind.type.TypeFactory;

/** Refuses a value that a custom codec would change. */
final class CustomRoundTrips {
  private CustomRoundTrips() {}

  /**
   * A value passes if it equals its decoded copy or, as its class may lack {@code equals}, if their
   * fields agree.
   *
   * @throws RoundTripException if the encoding would not decode to {@code value}
   */
  static <V> byte[] encodeChecked(Codec<V> codec, V value) {
    byte[] bytes = codec.encode(value);
    if (codec.preservesValues()) {
      return bytes;
    }
    V decoded = codec.decode(bytes);
    String path =
        Objects.deepEquals(value, decoded)
            ? null
            : new ValueComparator(_ -> {})
                .findDifference(value, decoded, TypeFactory.unknownType());
    if (path != null) {
      throw new RoundTripException(
          ("the codec %s would not read value%s back as it was written; let the codec preserve it,"
                  + " or mark the field @Derived if no result depends on it")
              .formatted(codec.getClass().getName(), path),
          bytes,
          null);
    }
    return bytes;
  }
}
