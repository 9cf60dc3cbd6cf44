package dev.pulsecache.spring.method;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.spring.keys.KeyEncoder;
import dev.pulsecache.spring.web.SpringHeaders;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.springframework.core.ResolvableType;
import org.springframework.http.ResponseEntity;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/**
 * Converts a return value that advice needs to and from the cached message. Every hit decodes its
 * own copy, so no caller can modify a cached value.
 */
final class ResultCodec {
  /** Precedes a body, since a message without bytes stands for null. */
  private static final byte[] BODY_PREFIX = {1};

  private final boolean returnsEntity;
  private final Class<?> bodyClass;
  private final ObjectReader reader;
  private final ObjectWriter writer;

  ResultCodec(JsonMapper mapper, Method method) {
    JavaType bodyType = mapper.constructType(getBodyType(method).getType());
    returnsEntity = method.getReturnType() == ResponseEntity.class;
    bodyClass = bodyType.getRawClass();
    reader = mapper.readerFor(bodyType);
    writer = mapper.writerFor(bodyType);
  }

  static ResolvableType getBodyType(Method method) {
    ResolvableType type = ResolvableType.forMethodReturnType(method);
    ResolvableType bodyType = type.toClass() == ResponseEntity.class ? type.getGeneric() : type;
    return bodyType.resolve() == null ? ResolvableType.forClass(Object.class) : bodyType;
  }

  /** Returns null if the message would not decode to a value equal to {@code result}. */
  @Nullable HttpMessage encodeResult(@Nullable Object result) {
    if (returnsEntity && (result == null || result.getClass() != ResponseEntity.class)) {
      return null;
    }
    ResponseEntity<?> entity =
        returnsEntity && result != null ? (ResponseEntity<?>) result : ResponseEntity.ok(result);
    List<Map.Entry<String, String>> headers = SpringHeaders.listEntries(entity.getHeaders());
    int statusCode = entity.getStatusCode().value();
    Object body = entity.getBody();
    if (body == null) {
      return SpringHeaders.createResponse(statusCode, headers);
    }
    byte[] bytes = encodeBody(body);
    return bytes == null
        ? null
        : SpringHeaders.createResponse(
            statusCode, headers, ByteBuffer.wrap(BODY_PREFIX), ByteBuffer.wrap(bytes));
  }

  private byte @Nullable [] encodeBody(Object body) {
    if (bodyClass == byte[].class) {
      return (byte[]) body;
    }
    if (bodyClass == String.class) {
      return UTF_8.newEncoder().canEncode((String) body) ? ((String) body).getBytes(UTF_8) : null;
    }
    // This comes first, since it rejects an entity without loading its lazy associations.
    String content = KeyEncoder.encodeContent(body);
    if (content == null) {
      return null;
    }
    try {
      byte[] json = writer.writeValueAsBytes(body);
      return content.equals(KeyEncoder.encodeContent(reader.readValue(json))) ? json : null;
    } catch (JacksonException _) {
      return null;
    }
  }

  @Nullable Object decodeResult(HttpMessage message) {
    byte[] bytes = message.getBody();
    Object body =
        bytes.length == 0
            ? null
            : decodeBody(Arrays.copyOfRange(bytes, BODY_PREFIX.length, bytes.length));
    return returnsEntity
        ? ResponseEntity.status(message.getStatusCode())
            .headers(SpringHeaders.copyFrom(message))
            .body(body)
        : body;
  }

  private Object decodeBody(byte[] bytes) {
    if (bodyClass == byte[].class) {
      return bytes;
    }
    return bodyClass == String.class ? new String(bytes, UTF_8) : reader.readValue(bytes);
  }
}
