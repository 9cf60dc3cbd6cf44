package dev.pulsecache.runtime;

import java.util.function.UnaryOperator;

/**
 * A table's initial values.
 *
 * @param name for messages; no update function has it
 * @param encodedFunction maps an encoded key to its encoded value
 */
public record InitialValueFunction(String name, UnaryOperator<byte[]> encodedFunction) {
  /** Runs the application's code, which may throw or never return. */
  public byte[] computeValue(byte[] key) {
    return encodedFunction.apply(key);
  }
}
