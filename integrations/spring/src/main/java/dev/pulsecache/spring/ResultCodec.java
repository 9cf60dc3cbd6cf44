package dev.pulsecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.spring.ValueReplacement.Replacer;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.springframework.core.ResolvableType;
import org.springframework.http.ResponseEntity;
import org.springframework.util.function.SingletonSupplier;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/**
 * Converts a return value that advice or a Java caller needs to and from the cached message. Every
 * hit decodes its own copy, so no caller can modify a cached value. Only constants are shared.
 */
final class ResultCodec {
  /** A message holds the length of {@code constants} and both parts, or no bytes for null. */
  private record Payload(ByteBuffer constants, ByteBuffer content) {}

  private final boolean returnsEntity;
  private final Class<?> bodyClass;
  private final ObjectReader reader;
  private final SingletonSupplier<ObjectReader> replacingReader;
  private final ObjectWriter writer;

  ResultCodec(JsonMapper mapper, Method method) {
    JavaType bodyType = mapper.constructType(getBodyType(method).getType());
    returnsEntity = method.getReturnType() == ResponseEntity.class;
    bodyClass = bodyType.getRawClass();
    reader = mapper.readerFor(bodyType);
    replacingReader =
        SingletonSupplier.of(() -> ValueReplacement.createMapper(mapper).readerFor(bodyType));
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
        : createMessage(
            statusCode, headers, new Payload(ByteBuffer.allocate(0), ByteBuffer.wrap(bytes)));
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

  /**
   * Adds the {@link ConstantTable} of {@code body} to its {@code message}, or returns null if it
   * has none. Only content counts in an audit, so that keeps the table of an equal {@code
   * auditedMessage}.
   */
  @Nullable HttpMessage addConstants(
      HttpMessage message,
      Object body,
      Predicate<Object> isShared,
      @Nullable HttpMessage auditedMessage) {
    ByteBuffer content = requireNonNull(findPayload(message)).content;
    Payload audited = auditedMessage == null ? null : findPayload(auditedMessage);
    if (audited != null && audited.content.equals(content)) {
      return createMessage(message.getStatusCode(), message.getHeaders(), audited);
    }
    byte[] entries =
        ConstantTable.encodeEntries(body, isShared, replacer -> decodeBody(content, replacer));
    return entries == null
        ? null
        : createMessage(
            message.getStatusCode(),
            message.getHeaders(),
            new Payload(ByteBuffer.wrap(entries), content));
  }

  private static @Nullable HttpMessage createMessage(
      int statusCode, List<Map.Entry<String, String>> headers, Payload payload) {
    ByteBuffer length = ByteBuffer.allocate(Integer.BYTES).putInt(0, payload.constants.remaining());
    return SpringHeaders.createResponse(
        statusCode, headers, length, payload.constants, payload.content);
  }

  private static @Nullable Payload findPayload(HttpMessage message) {
    ByteBuffer bytes =
        ByteBuffer.wrap(HttpMessage.CODEC.encode(message)).position(message.getBodyOffset());
    if (!bytes.hasRemaining()) {
      return null;
    }
    int length = bytes.getInt();
    return new Payload(
        bytes.slice(bytes.position(), length), bytes.position(bytes.position() + length));
  }

  @Nullable Object decodeResult(HttpMessage message) {
    Payload payload = findPayload(message);
    Object body =
        payload == null
            ? null
            : decodeBody(
                payload.content,
                payload.constants.hasRemaining() ? new ConstantTable(payload.constants) : null);
    return returnsEntity
        ? ResponseEntity.status(message.getStatusCode())
            .headers(SpringHeaders.copyFrom(message))
            .body(body)
        : body;
  }

  private Object decodeBody(ByteBuffer content, @Nullable Replacer replacer) {
    int offset = content.arrayOffset() + content.position();
    byte[] bytes = content.array();
    if (bodyClass == byte[].class) {
      return Arrays.copyOfRange(bytes, offset, offset + content.remaining());
    } else if (bodyClass == String.class) {
      var text = new String(bytes, offset, content.remaining(), UTF_8);
      return replacer == null ? text : requireNonNull(replacer.replaceValue(text));
    }
    return (replacer == null
            ? reader
            : replacingReader.obtain().withAttribute(Replacer.class, replacer))
        .<Object>readValue(bytes, offset, content.remaining());
  }
}
