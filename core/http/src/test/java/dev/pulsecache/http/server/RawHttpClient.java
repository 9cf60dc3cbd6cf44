package dev.pulsecache.http.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One blocking connection that sends arbitrary text, for pipelined and malformed requests. */
public final class RawHttpClient implements AutoCloseable {
  private static final Pattern CONTENT_LENGTH = Pattern.compile("Content-Length: (\\d+)");

  private final Socket socket;
  private final InputStream input;

  /** The status line with the headers, and the body. */
  public record Response(String head, String body) {
    public int getStatusCode() {
      return Integer.parseInt(head.substring(9, 12));
    }
  }

  public RawHttpClient(InetSocketAddress address) throws IOException {
    this(new Socket(address.getAddress(), address.getPort()));
  }

  public RawHttpClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(60_000);
    input = new BufferedInputStream(socket.getInputStream());
  }

  /** Sends {@code text} on a new connection and returns the first response. */
  public static Response fetchResponse(InetSocketAddress address, String text) throws IOException {
    try (var client = new RawHttpClient(address)) {
      client.sendText(text);
      return client.readResponse();
    }
  }

  /** Returns an HTTP/1.1 request head for {@code methodAndTarget}. */
  public static String formatRequest(String methodAndTarget, String... headers) {
    return methodAndTarget
        + " HTTP/1.1\r\n"
        + String.join("\r\n", headers)
        + (headers.length == 0 ? "\r\n" : "\r\n\r\n");
  }

  /** Waits for the next byte of a response. */
  public void readByte() throws IOException {
    var _ = input.read();
  }

  public void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
  }

  public Response readResponse() throws IOException {
    String head = readHead();
    Matcher length = CONTENT_LENGTH.matcher(head);
    return new Response(
        head,
        new String(input.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0), UTF_8));
  }

  String readHead() throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = input.read();
      if (next < 0) {
        throw new EOFException("Connection closed after: " + head);
      }
      head.append((char) next);
    }
    return head.toString();
  }

  boolean isAtEndOfStream() throws IOException {
    return input.read() < 0;
  }

  public void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
