package dev.pulsecache.http.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The decoded path and query parameters of a request. */
public record RequestTarget(String path, Map<String, List<String>> parameters) {
  private static final int MAX_PARAMETER_COUNT = 1024;

  /**
   * Parses {@code target}, which has one character per byte of the request line.
   *
   * @throws ProblemException if it is malformed
   */
  public static RequestTarget parse(String target) {
    String originForm =
        target.startsWith("/") ? target : target.replaceFirst("^https?://[^/?]*", "");
    var decoder =
        new QueryStringDecoder(
            originForm,
            ISO_8859_1,
            /* hasPath= */ true,
            MAX_PARAMETER_COUNT + 1,
            /* semicolonIsNormalChar= */ true);
    try {
      int parameterCount = 0;
      for (List<String> values : decoder.parameters().values()) {
        parameterCount += values.size();
      }
      if (parameterCount > MAX_PARAMETER_COUNT) {
        throw new ProblemException(
            400, "The query has more than " + MAX_PARAMETER_COUNT + " parameters");
      }
      var bytes = new RequestTarget(decoder.path(), decoder.parameters());
      return isUnescapedAscii(target) ? bytes : bytes.decodeFields();
    } catch (IllegalArgumentException _) {
      throw new ProblemException(
          400, "The request target has a '%' that is not followed by two hexadecimal digits");
    }
  }

  private static boolean isUnescapedAscii(String target) {
    for (int i = 0; i < target.length(); i++) {
      if (target.charAt(i) == '%' || target.charAt(i) > 0x7F) {
        return false;
      }
    }
    return true;
  }

  private RequestTarget decodeFields() {
    Map<String, List<String>> decoded = new LinkedHashMap<>();
    parameters.forEach(
        (name, values) ->
            decoded.put(decodeUtf8(name), values.stream().map(RequestTarget::decodeUtf8).toList()));
    return new RequestTarget(decodeUtf8(path), decoded);
  }

  /** Refuses malformed input, because replacing it would give different requests one cache key. */
  private static String decodeUtf8(String bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1))).toString();
    } catch (CharacterCodingException _) {
      throw new ProblemException(400, "The request target is not valid UTF-8");
    }
  }
}
