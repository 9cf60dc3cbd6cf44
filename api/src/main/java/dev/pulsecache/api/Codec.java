package dev.pulsecache.api;

import dev.pulsecache.api.internal.JsonCodec;
import java.util.List;
import java.util.Map;

/**
 * Converts values to and from bytes. Implementations are thread-safe and deterministic: equal
 * values give equal bytes in every process.
 */
public interface Codec<T> {
  /**
   * Returns the default codec: JSON with sorted map keys and set elements.
   *
   * @throws IllegalArgumentException if an encoded {@code type} would not decode
   */
  static <T> Codec<T> json(Class<T> type) {
    return new JsonCodec<>(type);
  }

  /** Returns a codec that copies bytes unchanged. */
  static Codec<byte[]> bytes() {
    return BytesCodec.INSTANCE;
  }

  /**
   * Returns an array that nothing modifies afterwards.
   *
   * @throws IllegalArgumentException if the result would not decode to {@code value}
   */
  byte[] encode(T value);

  /**
   * Decodes {@code bytes}, which may be cached: never modify the array or let a caller do so.
   *
   * @throws IllegalArgumentException if the bytes are malformed
   */
  T decode(byte[] bytes);

  /**
   * Returns whether {@link #encode} is known to refuse any value that would not decode to itself.
   * Otherwise each row, request and argument is decoded and compared before it is sent.
   */
  default boolean preservesValues() {
    return false;
  }

  /** Returns whether every decoded value is deeply immutable. */
  default boolean isImmutable() {
    return false;
  }

  /**
   * Returns whether the decoded {@code value} is deeply immutable, so that callers can share it.
   */
  default boolean isShareable(T value) {
    return isImmutable();
  }

  /** Returns the media type with which the HTTP gateway sends and accepts the encoded bytes. */
  default String getContentType() {
    return "application/octet-stream";
  }

  /**
   * Builds a request from an HTTP body. Unlike {@link #decode}, which also reads what other
   * versions of the application encoded, it should refuse unknown and missing fields.
   *
   * @throws IllegalArgumentException with a message for the client
   */
  default T decodeRequestBody(byte[] body) {
    return decode(body);
  }

  /**
   * Builds a request from the parameters of an HTTP query string.
   *
   * @throws IllegalArgumentException if a parameter is missing, unknown or malformed
   */
  default T decodeParameters(Map<String, List<String>> parameters) {
    throw new IllegalArgumentException("this endpoint does not accept query parameters");
  }
}
