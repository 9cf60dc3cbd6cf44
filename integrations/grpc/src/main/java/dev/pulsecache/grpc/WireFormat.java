package dev.pulsecache.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.bridge.GrpcMessages.Fields;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.grpc.Decompressor;
import io.grpc.DecompressorRegistry;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts between grpc-java's objects and {@link GrpcMessages}, by the rules of gRPC over HTTP/2.
 * Each method throws {@link IllegalArgumentException} for a value that it cannot convert exactly or
 * that may be above a limit.
 */
final class WireFormat {
  /** The compression flag and the length. */
  private static final int PREFIX_BYTES = 5;

  /** What HTTP/2 adds to the size of each field (RFC 9113, section 6.5.2). */
  private static final int FIELD_OVERHEAD_BYTES = 32;

  /** A bound on the pseudo-headers, other than the path, and the headers that a transport adds. */
  private static final int TRANSPORT_METADATA_BYTES = 512;

  private static final String ENCODING_HEADER = "grpc-encoding";
  private static final Base64.Encoder BASE64_ENCODER = Base64.getEncoder().withoutPadding();

  /** A request as its method receives it. */
  record UnaryRequest(@Nullable String authority, Metadata headers, ByteBuffer message) {}

  private WireFormat() {}

  static GrpcMessages.TracedRequest encodeRequest(
      String fullMethodName, UnaryRequest request, List<String> ignoredNames) {
    List<Map.Entry<String, String>> entries = encodeMetadata(request.headers());
    entries.removeIf(entry -> entry.getKey().equals(ENCODING_HEADER)); // Already decompressed.
    ByteBuffer message = request.message().duplicate();
    byte[] body =
        ByteBuffer.allocate(PREFIX_BYTES + message.remaining())
            .put(createPrefix(message))
            .put(message)
            .array();
    return GrpcMessages.createRequest(
        fullMethodName, requireNonNullElse(request.authority(), ""), entries, ignoredNames, body);
  }

  static UnaryRequest decodeRequest(HttpMessage request, SizeLimits limits) {
    List<Map.Entry<String, String>> headers = GrpcMessages.readFields(request).headers();
    checkMetadataSize(request, headers.size(), limits);
    List<ByteBuffer> messages = decodeMessages(request, headers, limits);
    if (messages.size() != 1) {
      throw new IllegalArgumentException("the request has " + messages.size() + " messages, not 1");
    }
    String authority = GrpcMessages.findValue(headers, GrpcMessages.AUTHORITY_HEADER);
    headers.removeIf(entry -> entry.getKey().equals(GrpcMessages.AUTHORITY_HEADER));
    return new UnaryRequest(authority, decodeMetadata(headers), messages.getFirst());
  }

  static HttpMessage encodeResponse(UnaryResponse response) {
    Metadata sentHeaders = response.headers();
    var fields =
        new Fields(
            sentHeaders == null ? new ArrayList<>() : encodeMetadata(sentHeaders),
            encodeMetadata(response.trailers()));
    // A transport replaces these, which a method may have copied from a callee's response.
    for (List<Map.Entry<String, String>> entries : List.of(fields.headers(), fields.trailers())) {
      entries.removeIf(
          entry ->
              isStatusField(entry)
                  || entry.getKey().equals(ENCODING_HEADER)
                  || entry.getKey().equals(GrpcMessages.CONTENT_TYPE.getKey()));
    }
    (sentHeaders == null ? fields.trailers() : fields.headers())
        .addFirst(GrpcMessages.CONTENT_TYPE);
    Status status = response.status();
    fields.trailers().add(Map.entry(GrpcMessages.STATUS_TRAILER, "" + status.getCode().value()));
    if (status.getDescription() != null) {
      String text = GrpcMessages.encodeStatusMessage(status.getDescription());
      fields.trailers().add(Map.entry(GrpcMessages.MESSAGE_TRAILER, text));
    }
    List<ByteBuffer> parts = new ArrayList<>();
    for (ByteBuffer message : response.messages()) {
      parts.add(createPrefix(message));
      parts.add(message.duplicate());
    }
    return GrpcMessages.createResponse(fields, parts.toArray(ByteBuffer[]::new));
  }

  static UnaryResponse decodeResponse(HttpMessage response, SizeLimits limits) {
    Fields fields = GrpcMessages.readFields(response);
    checkMetadataSize(response, fields.headers().size() + fields.trailers().size(), limits);
    String code = GrpcMessages.findValue(fields.trailers(), GrpcMessages.STATUS_TRAILER);
    if (code == null) {
      throw new IllegalArgumentException("the response has no " + GrpcMessages.STATUS_TRAILER);
    }
    Status status = Status.fromCodeValue(Integer.parseInt(code));
    String text = GrpcMessages.findValue(fields.trailers(), GrpcMessages.MESSAGE_TRAILER);
    fields.trailers().removeIf(WireFormat::isStatusField);
    return new UnaryResponse(
        fields.headers().isEmpty() ? null : decodeMetadata(fields.headers()),
        decodeMessages(response, fields.headers(), limits),
        text == null
            ? status
            : status.withDescription(URLDecoder.decode(text.replace("+", "%2B"), UTF_8)),
        decodeMetadata(fields.trailers()));
  }

  private static boolean isStatusField(Map.Entry<String, String> entry) {
    return entry.getKey().equals(GrpcMessages.STATUS_TRAILER)
        || entry.getKey().equals(GrpcMessages.MESSAGE_TRAILER);
  }

  private static void checkMetadataSize(HttpMessage message, int fieldCount, SizeLimits limits) {
    int byteCount =
        message.getBodyOffset() + fieldCount * FIELD_OVERHEAD_BYTES + TRANSPORT_METADATA_BYTES;
    if (byteCount > limits.maxMetadataBytes()) {
      throw new IllegalArgumentException(
          "the metadata may be above the limit of " + limits.maxMetadataBytes() + " bytes");
    }
  }

  private static ByteBuffer createPrefix(ByteBuffer message) {
    return ByteBuffer.allocate(PREFIX_BYTES).putInt(1, message.remaining());
  }

  private static List<ByteBuffer> decodeMessages(
      HttpMessage source, List<Map.Entry<String, String>> headers, SizeLimits limits) {
    ByteBuffer body =
        ByteBuffer.wrap(HttpMessage.CODEC.encode(source)).position(source.getBodyOffset());
    List<ByteBuffer> messages = new ArrayList<>(1);
    while (body.hasRemaining()) {
      int length = body.remaining() < PREFIX_BYTES ? -1 : body.getInt(body.position() + 1);
      if (length < 0 || length > body.remaining() - PREFIX_BYTES) {
        throw new IllegalArgumentException("the body ends within a message");
      }
      ByteBuffer message = body.slice(body.position() + PREFIX_BYTES, length);
      if (body.get(body.position()) != 0) {
        message = decompress(message, GrpcMessages.findValue(headers, ENCODING_HEADER), limits);
      }
      if (Math.max(length, message.remaining()) > limits.maxMessageBytes()) {
        throw new IllegalArgumentException(
            "a message is above the limit of " + limits.maxMessageBytes() + " bytes");
      }
      messages.add(message);
      body.position(body.position() + PREFIX_BYTES + length);
    }
    return messages;
  }

  /** Stops one byte above the limit. */
  private static ByteBuffer decompress(
      ByteBuffer message, @Nullable String encoding, SizeLimits limits) {
    Decompressor decompressor =
        encoding == null || encoding.equals("identity")
            ? null
            : DecompressorRegistry.getDefaultInstance().lookupDecompressor(encoding);
    if (decompressor == null) {
      throw new IllegalArgumentException("a compressed message has the encoding " + encoding);
    }
    try (InputStream input = decompressor.decompress(BufferMarshaller.INSTANCE.stream(message))) {
      return ByteBuffer.wrap(
          input.readNBytes(Math.clamp(limits.maxMessageBytes() + 1L, 0, Integer.MAX_VALUE)));
    } catch (IOException e) {
      throw new IllegalArgumentException("a message is not valid " + encoding, e);
    }
  }

  private static List<Map.Entry<String, String>> encodeMetadata(Metadata metadata) {
    List<Map.Entry<String, String>> entries = new ArrayList<>();
    for (String name : metadata.keys()) {
      if (name.endsWith(Metadata.BINARY_HEADER_SUFFIX)) {
        for (byte[] value : requireNonNull(metadata.getAll(createBinaryKey(name)))) {
          entries.add(Map.entry(name, BASE64_ENCODER.encodeToString(value)));
        }
        continue;
      }
      for (String value : requireNonNull(metadata.getAll(createTextKey(name)))) {
        if (!value.chars().allMatch(character -> character >= ' ' && character <= '~')) {
          throw new IllegalArgumentException("the metadata " + name + " is not printable ASCII");
        }
        entries.add(Map.entry(name, value));
      }
    }
    return entries;
  }

  private static Metadata decodeMetadata(List<Map.Entry<String, String>> entries) {
    var metadata = new Metadata();
    for (Map.Entry<String, String> entry : entries) {
      if (entry.getKey().endsWith(Metadata.BINARY_HEADER_SUFFIX)) {
        for (String value : entry.getValue().split(",", -1)) {
          metadata.put(createBinaryKey(entry.getKey()), Base64.getDecoder().decode(value));
        }
      } else {
        metadata.put(createTextKey(entry.getKey()), entry.getValue());
      }
    }
    return metadata;
  }

  static Metadata.Key<String> createTextKey(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  private static Metadata.Key<byte[]> createBinaryKey(String name) {
    return Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER);
  }
}
