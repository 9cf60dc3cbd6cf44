package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.internal.JsonCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Marks a JSON response that would not decode to the handler's value. The mark is whitespace, so an
 * HTTP client gets valid JSON, and only a Java caller refuses it.
 */
public final class LossyResponses {
  private static final byte[] SUFFIX = {'\t', '\n'};

  private LossyResponses() {}

  static byte[] appendMark(byte[] json) {
    return ByteBuffer.allocate(json.length + SUFFIX.length).put(json).put(SUFFIX).array();
  }

  /**
   * Decodes a response for a Java caller. Throws {@link IllegalArgumentException} if it is marked.
   */
  public static <R> R decodeResponse(Codec<R> codec, byte[] body) {
    if (codec instanceof JsonCodec<R> && hasMark(body)) {
      throw new IllegalArgumentException(
          "the response would not read back as it was written; its service's log names the field");
    }
    return JsonCodec.decodeResponse(codec, body);
  }

  private static boolean hasMark(byte[] body) {
    return Arrays.equals(
        body, Math.max(0, body.length - SUFFIX.length), body.length, SUFFIX, 0, SUFFIX.length);
  }
}
