package dev.pulsecache.bench.service;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pulsecache.api.Codec;
import dev.pulsecache.checker.history.ValueReader;
import dev.pulsecache.checker.history.ValueWriter;
import dev.pulsecache.checker.history.Witness;
import dev.pulsecache.workload.expression.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;

/**
 * The padded responses of the entry service, which the gateway sends unchanged: {@code
 * {"result":VALUE,"witness":"BASE64","padding":"xxx"}}. An empty witness is omitted.
 */
public final class JsonResultCodec implements Codec<CallResult> {
  static final String RESULT_PREFIX = "{\"result\":";
  private static final String WITNESS_PREFIX = ",\"witness\":\"";

  private final int minBytes;

  JsonResultCodec(int minBytes) {
    this.minBytes = minBytes;
  }

  /**
   * Decodes a body of either codec up to its witness, or throws {@link IllegalArgumentException}.
   */
  public static CallResult decodeBody(ByteBuffer body) {
    if (!acceptText(body, RESULT_PREFIX)) {
      throw new IllegalArgumentException("expected a body that starts with " + RESULT_PREFIX);
    }
    Value value = ValueJson.read(body);
    ValueJson.skipWhitespace(body);
    if (!acceptText(body, WITNESS_PREFIX)) {
      return new CallResult(value, Witness.EMPTY);
    }
    int end = body.position();
    while (end < body.limit() && body.get(end) != '"') {
      end++;
    }
    return new CallResult(value, decodeWitness(US_ASCII.decode(body.limit(end)).toString()));
  }

  /** Returns Base64, or the empty string for the empty witness. */
  static String encodeWitness(Witness witness) {
    if (witness.isEmpty()) {
      return "";
    }
    var output = new ValueWriter();
    witness.writeTo(output);
    return Base64.getEncoder().encodeToString(output.toBytes());
  }

  static Witness decodeWitness(String text) {
    return text.isEmpty()
        ? Witness.EMPTY
        : Witness.readFrom(new ValueReader(Base64.getDecoder().decode(text)));
  }

  @Override
  public byte[] encode(CallResult result) {
    var text = new StringBuilder(64).append(RESULT_PREFIX).append(result.value());
    if (!result.witness().isEmpty()) {
      text.append(WITNESS_PREFIX).append(encodeWitness(result.witness())).append('"');
    }
    byte[] head = text.append(",\"padding\":\"").toString().getBytes(US_ASCII);
    byte[] body = Arrays.copyOf(head, Math.max(minBytes, head.length + 2));
    Arrays.fill(body, head.length, body.length, (byte) 'x');
    body[body.length - 2] = '"';
    body[body.length - 1] = '}';
    return body;
  }

  @Override
  public CallResult decode(byte[] bytes) {
    return decodeBody(ByteBuffer.wrap(bytes));
  }

  @Override
  public boolean isImmutable() {
    return true;
  }

  @Override
  public String getContentType() {
    return "application/json";
  }

  private static boolean acceptText(ByteBuffer body, String expected) {
    int start = body.position();
    for (int index = 0; index < expected.length(); index++) {
      if (!body.hasRemaining() || body.get() != expected.charAt(index)) {
        body.position(start);
        return false;
      }
    }
    return true;
  }
}
