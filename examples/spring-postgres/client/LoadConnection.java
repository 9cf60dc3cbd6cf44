import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;

/** A minimal HTTP/1.1 client, so that the load generator takes little of the servers' CPU time. */
final class LoadConnection implements AutoCloseable {
  record Response(String body, boolean isHit) {}

  private final Socket socket;
  private final BufferedReader input;

  LoadConnection(String host, int port) throws IOException {
    socket = new Socket(host, port);
    socket.setTcpNoDelay(true);
    input = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
  }

  /** Throws unless the status is 200. */
  Response sendRequest(String method, String target, String json) throws IOException {
    String request =
        method + " " + target + " HTTP/1.1\r\nHost: localhost\r\nAccept: application/json\r\n"
            + "Authorization: Bearer example-admin-token\r\n"
            + (json.isEmpty() ? "" : "Content-Type: application/json\r\n")
            + "Content-Length: " + json.length() + "\r\n\r\n" + json;
    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
    String statusLine = readLine();
    int contentLength = -1;
    boolean isHit = false;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      isHit |= line.equals("Cache-Status: pulse; hit");
      if (line.regionMatches(true, 0, "Content-Length: ", 0, 16)) {
        contentLength = Integer.parseInt(line.substring(16));
      }
    }
    String body = contentLength >= 0 ? readText(contentLength) : readChunks();
    if (!statusLine.startsWith("HTTP/1.1 200")) {
      throw new IOException(method + " " + target + " got " + statusLine + " " + body);
    }
    return new Response(body, isHit);
  }

  private String readChunks() throws IOException {
    var body = new StringBuilder();
    int length;
    do {
      length = Integer.parseInt(readLine(), 16);
      body.append(readText(length));
      readLine();
    } while (length > 0);
    return body.toString();
  }

  private String readText(int length) throws IOException {
    char[] text = new char[length];
    for (int offset = 0; offset < length; ) {
      int count = input.read(text, offset, length - offset);
      if (count < 0) {
        throw new EOFException("the server closed the connection within a body");
      }
      offset += count;
    }
    return new String(text);
  }

  private String readLine() throws IOException {
    String line = input.readLine();
    if (line == null) {
      throw new EOFException("the server closed the connection");
    }
    return line;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
