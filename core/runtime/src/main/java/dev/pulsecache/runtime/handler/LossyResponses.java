package dev.pulsecache.runtime.handler;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Marks a JSON response that would not decode to the handler's value. The mark is whitespace, so an
 * HTTP client gets valid JSON, and only a Java caller refuses it.
 */
final class LossyResponses {
  private static final byte[] SUFFIX = {'\t', '\n'};

  private LossyResponses() {}

  static byte[] appendMark(byte[] json) {
    return ByteBuffer.allocate(json.length + SUFFIX.length).put(json).put(SUFFIX).array();
  }

  static boolean hasMark(byte[] body) {
    return Arrays.equals(
        body, Math.max(0, body.length - SUFFIX.length), body.length, SUFFIX, 0, SUFFIX.length);
  }
}
