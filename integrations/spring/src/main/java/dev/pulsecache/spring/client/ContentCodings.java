package dev.pulsecache.spring.client;

import dev.pulsecache.sidecar.api.HttpMessage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.InflaterInputStream;
import org.springframework.http.HttpHeaders;

/** The compression that an HTTP client does by itself, and that a link must do in its place. */
public final class ContentCodings {
  private static final String GZIP = "gzip";
  private static final String DEFLATE = "deflate";

  private ContentCodings() {}

  /** Returns {@code body} in the first supported one of {@code codings}, or else unchanged. */
  public static byte[] compressBody(byte[] body, List<String> codings) throws IOException {
    if (body.length == 0 || !(codings.contains(GZIP) || codings.contains(DEFLATE))) {
      return body;
    }
    var bytes = new ByteArrayOutputStream();
    try (OutputStream output =
        codings.contains(GZIP) ? new GZIPOutputStream(bytes) : new DeflaterOutputStream(bytes)) {
      output.write(body);
    }
    return bytes.toByteArray();
  }

  /** Returns {@code response} without a supported {@code Content-Encoding}. */
  static HttpMessage decompressResponse(HttpMessage response) throws IOException {
    String coding = String.join(",", response.getHeaderValues(HttpHeaders.CONTENT_ENCODING));
    byte[] bytes = HttpMessage.CODEC.encode(response);
    int bodyLength = bytes.length - response.getBodyOffset();
    if (bodyLength == 0 || !(coding.equalsIgnoreCase(GZIP) || coding.equalsIgnoreCase(DEFLATE))) {
      return response;
    }
    var body = new ByteArrayInputStream(bytes, response.getBodyOffset(), bodyLength);
    try (InputStream input =
        coding.equalsIgnoreCase(GZIP) ? new GZIPInputStream(body) : new InflaterInputStream(body)) {
      return HttpMessage.createResponse(
          response.getStatusCode(),
          response.getHeaders().stream()
              .filter(header -> !header.getKey().equalsIgnoreCase(HttpHeaders.CONTENT_ENCODING))
              .toList(),
          ByteBuffer.wrap(input.readAllBytes()));
    }
  }
}
