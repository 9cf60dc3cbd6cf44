package dev.pulsecache.runtime;

import java.util.function.UnaryOperator;

/**
 * A table's initial values.
 *
 * @param name for messages; no update function has it
 * @param tableVersion the version that a row has while it holds its initial value
 * @param encodedFunction maps an encoded key to its encoded value
 */
public record InitialValueFunction(
    String name, int tableVersion, UnaryOperator<byte[]> encodedFunction) {
  /** Runs the application's code, which may throw or never return. */
  public byte[] computeValue(byte[] key) {
    return encodedFunction.apply(key);
  }
}
