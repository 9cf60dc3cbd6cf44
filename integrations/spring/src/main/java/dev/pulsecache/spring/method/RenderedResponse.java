package dev.pulsecache.spring.method;

import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.spring.tracking.Input;
import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.RecordedInputs;
import dev.pulsecache.spring.tracking.TrackingScope;
import dev.pulsecache.spring.web.SpringHeaders;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;

/**
 * The response into which a message converter renders a result. Headers pass through and the body
 * is buffered. The earlier value of each header that is read or written is an {@link Input}.
 */
final class RenderedResponse extends HttpServletResponseWrapper {
  /** In a message, says that rendering wrote {@code Content-Length}, which no message can hold. */
  private static final String LENGTH_MARKER = "Pulse-Has-Content-Length";

  private final HttpServletResponse response;
  private final RecordedInputs inputs;
  private final TrackingScope scope;
  private final Set<String> writtenNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  RenderedResponse(HttpServletResponse response, RecordedInputs inputs, TrackingScope scope) {
    super(response);
    this.response = response;
    this.inputs = inputs;
    this.scope = scope;
  }

  /** Writes a cached {@code message}, all of whose headers replace those of {@code response}. */
  static void writeMessage(HttpMessage message, HttpServletResponse response) throws IOException {
    response.setStatus(message.getStatusCode());
    Set<String> names = new HashSet<>();
    boolean hasLength = false;
    for (Map.Entry<String, String> header : message.getHeaders()) {
      if (header.getKey().equals(LENGTH_MARKER)) {
        hasLength = true;
      } else if (names.add(header.getKey())) {
        response.setHeader(header.getKey(), header.getValue());
      } else {
        response.addHeader(header.getKey(), header.getValue());
      }
    }
    SpringHeaders.prohibitDownstreamCaching(response);
    byte[] bytes = HttpMessage.CODEC.encode(message);
    int length = bytes.length - message.getBodyOffset();
    // A length would commit a body that fits in the buffer, and so drop the headers of later code.
    if (hasLength && length > response.getBufferSize()) {
      response.setContentLength(length);
    }
    if (length > 0) {
      response.getOutputStream().write(bytes, message.getBodyOffset(), length);
    }
  }

  /**
   * Returns the status, the headers that rendering wrote, and the body, or null if a hit could not
   * repeat them.
   */
  @Nullable HttpMessage createMessage() {
    String length = response.getHeader(HttpHeaders.CONTENT_LENGTH);
    if (length != null && !length.equals(Integer.toString(body.size()))) {
      return null; // A response to HEAD can state the length of a body that it lacks.
    }
    List<Map.Entry<String, String>> headers = new ArrayList<>();
    for (String name : writtenNames) {
      if (name.equalsIgnoreCase(HttpHeaders.CONTENT_LENGTH)) {
        headers.add(Map.entry(LENGTH_MARKER, "true"));
      } else if (!name.equalsIgnoreCase(HttpHeaders.CONTENT_TYPE)) {
        response.getHeaders(name).forEach(value -> headers.add(Map.entry(name, value)));
      } else if (response.getContentType() != null) {
        headers.add(Map.entry(name, response.getContentType()));
      }
    }
    return SpringHeaders.createResponse(getStatus(), headers, ByteBuffer.wrap(body.toByteArray()));
  }

  /** Sends the buffered body. */
  void writeBody() throws IOException {
    if (body.size() > 0) {
      body.writeTo(response.getOutputStream());
    }
  }

  private void recordRead(String name) {
    inputs.recordInput(new Input.ResponseHeader(name.toLowerCase(Locale.ROOT)));
  }

  private void recordWrite(String name) {
    recordRead(name);
    writtenNames.add(name);
  }

  @Override
  public @Nullable String getHeader(String name) {
    recordRead(name);
    return super.getHeader(name);
  }

  @Override
  public Collection<String> getHeaders(String name) {
    recordRead(name);
    return super.getHeaders(name);
  }

  @Override
  public boolean containsHeader(String name) {
    recordRead(name);
    return super.containsHeader(name);
  }

  @Override
  public @Nullable String getContentType() {
    recordRead(HttpHeaders.CONTENT_TYPE);
    return super.getContentType();
  }

  @Override
  public void setHeader(String name, @Nullable String value) {
    recordWrite(name);
    super.setHeader(name, value);
  }

  @Override
  public void addHeader(String name, @Nullable String value) {
    recordWrite(name);
    super.addHeader(name, value);
  }

  @Override
  public void setDateHeader(String name, long epochMs) {
    recordWrite(name);
    super.setDateHeader(name, epochMs);
  }

  @Override
  public void setContentType(@Nullable String type) {
    recordWrite(HttpHeaders.CONTENT_TYPE);
    super.setContentType(type);
  }

  @Override
  public void setContentLengthLong(long length) {
    recordWrite(HttpHeaders.CONTENT_LENGTH);
    super.setContentLengthLong(length);
  }

  @Override
  public void addCookie(Cookie cookie) {
    recordWrite(HttpHeaders.SET_COOKIE);
    super.addCookie(cookie);
  }

  /** The headers must not be committed before {@code Cache-Status} is known. */
  @Override
  public void flushBuffer() {}

  @Override
  public PrintWriter getWriter() throws IOException {
    scope.markUncacheable(MissCause.NOT_RENDERED);
    return super.getWriter();
  }

  @Override
  public ServletOutputStream getOutputStream() {
    return new ServletOutputStream() {
      @Override
      public void write(int value) {
        body.write(value);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        body.write(bytes, offset, length);
      }

      @Override
      public boolean isReady() {
        return true;
      }

      @Override
      public void setWriteListener(WriteListener listener) {
        throw new IllegalStateException("the request is not asynchronous");
      }
    };
  }
}
