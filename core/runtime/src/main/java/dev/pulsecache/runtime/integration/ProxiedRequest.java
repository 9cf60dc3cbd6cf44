package dev.pulsecache.runtime.integration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.ForbiddenException;
import dev.pulsecache.api.ServiceException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * The body or query of an HTTP request, which a sidecar passes to a Java endpoint because it lacks
 * that endpoint's codec, or a gateway because that codec would omit a field. The callee decodes it
 * as strictly as a gateway. The argument starts with a reserved prefix, so its content can never
 * pass for an identity or a typed caller's request.
 */
public final class ProxiedRequest {
  public static final Codec<ProxiedRequest> CODEC =
      new Codec<>() {
        @Override
        public byte[] encode(ProxiedRequest request) {
          return request.argument;
        }

        @Override
        public ProxiedRequest decode(byte[] argument) {
          return new ProxiedRequest(argument);
        }

        @Override
        public boolean preservesValues() {
          return true;
        }
      };

  /** Starts the message with which an endpoint refuses an argument. */
  public static final String REFUSAL_PREFIX = "invalid request: ";

  private static final byte[] PREFIX = "\0pulse-proxied\0".getBytes(UTF_8);
  private static final byte BODY_TAG = 'B';
  private static final byte QUERY_TAG = 'Q';

  private final byte[] argument;

  private ProxiedRequest(byte[] argument) {
    this.argument = argument;
  }

  private ProxiedRequest(byte tag, byte[] content) {
    this(
        ByteBuffer.allocate(PREFIX.length + 1 + content.length)
            .put(PREFIX)
            .put(tag)
            .put(content)
            .array());
  }

  public static ProxiedRequest ofBody(byte[] body) {
    return new ProxiedRequest(BODY_TAG, body);
  }

  public static ProxiedRequest ofParameters(Map<String, List<String>> parameters) {
    var lines = new StringJoiner("\n");
    new TreeMap<>(parameters)
        .forEach(
            (name, values) ->
                values.forEach(
                    value ->
                        lines.add(
                            URLEncoder.encode(name, UTF_8)
                                + "="
                                + URLEncoder.encode(value, UTF_8))));
    return new ProxiedRequest(QUERY_TAG, lines.toString().getBytes(UTF_8));
  }

  /**
   * Returns the argument for a query, followed by {@code keySuffix}, which decoding ignores. That
   * keeps the defaults of a request's constructor, such as today's date, in the cache key.
   */
  public static byte[] encodeParameters(Map<String, List<String>> parameters, byte[] keySuffix) {
    byte[] query = ofParameters(parameters).argument;
    return ByteBuffer.allocate(query.length + 1 + keySuffix.length)
        .put(query)
        .put((byte) 0)
        .put(keySuffix)
        .array();
  }

  public static boolean matchesArgument(byte[] argument) {
    return argument.length > PREFIX.length
        && Arrays.equals(argument, 0, PREFIX.length, PREFIX, 0, PREFIX.length);
  }

  /**
   * Returns the argument of a typed call, or throws if a binary codec gave it the reserved prefix.
   */
  public static byte[] requireUnreserved(byte[] argument) {
    if (matchesArgument(argument)) {
      throw new IllegalArgumentException(
          "an encoded request must not start with the reserved bytes \\0pulse-proxied\\0");
    }
    return argument;
  }

  /** Returns whether {@code endpoint} itself refused the argument, and not one of its callees. */
  public static boolean isRefusal(String endpoint, Throwable failure) {
    return failure instanceof ServiceException exception
        && exception.getKind() == ServiceException.Kind.FAILED
        && String.valueOf(exception.getMessage()).startsWith(endpoint + ": " + REFUSAL_PREFIX);
  }

  /** Throws {@link IllegalArgumentException} for content that the gateway would refuse. */
  public <Q> Q decodeRequest(Endpoint<Q, ?> endpoint) {
    if (endpoint.requiresIdentity()) {
      throw new ForbiddenException(
          endpoint + " requires an identity, which a sidecar cannot supply");
    }
    return decodeContent(endpoint.getRequestCodec());
  }

  /** Like {@link #decodeRequest}, for a request whose identity the gateway has supplied. */
  public <Q> Q decodeContent(Codec<Q> codec) {
    byte[] content = Arrays.copyOfRange(argument, PREFIX.length + 1, argument.length);
    if (argument[PREFIX.length] == BODY_TAG) {
      return codec.decodeRequestBody(content);
    }
    Map<String, List<String>> parameters = new TreeMap<>();
    new String(content, UTF_8)
        .split("\0", 2)[0]
        .lines()
        .map(line -> line.split("=", 2))
        .forEach(
            pair ->
                parameters
                    .computeIfAbsent(URLDecoder.decode(pair[0], UTF_8), _ -> new ArrayList<>())
                    .add(URLDecoder.decode(pair[1], UTF_8)));
    return codec.decodeParameters(parameters);
  }
}
