package dev.pulsecache.http.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to send a request through a {@link ConnectionPool}. Unless it is cancelled, exactly
 * one of the two handlers runs. Confined to the pool's event loop.
 */
public abstract class PooledRequest {
  @Nullable ClientConnection connection;
  boolean isDone;
  long waitSequence;

  /** Returns the whole message. Called just before it is written. */
  protected abstract ByteBuf encodeMessage(ByteBufAllocator allocator);

  /** While the request waits for a connection, it overtakes those of a lower priority. */
  protected int getPriority() {
    return 0;
  }

  protected boolean isHead() {
    return false;
  }

  /** Returns whether the connection may carry another request after {@code response}. */
  protected boolean permitsConnectionReuse(HttpResponse response) {
    return true;
  }

  /** Receives the size of the response's body so far, after each of its parts. */
  protected void handleBodySize(int bodyBytes) {}

  /**
   * Receives the final response, whose buffer is released when this method returns.
   *
   * @param isFramingExact false if the body may be truncated: only the end of the connection ended
   *     it, or further bytes followed it
   */
  protected abstract void handleResponse(FullHttpResponse response, boolean isFramingExact);

  /**
   * Receives a {@link java.net.ProtocolException} if the response is malformed or too large, and
   * otherwise the failure of the connection.
   */
  protected abstract void handleFailure(Throwable cause);

  /** Returns whether the server may have received the request. */
  public final boolean wasSent() {
    return connection != null;
  }

  /** Returns whether an earlier exchange on the connection may have caused a failure. */
  public final boolean wasConnectionReused() {
    return connection != null && connection.requestCount > 1;
  }

  /** Suspends or resumes the reading of an incomplete response. */
  public final void setReading(boolean isReading) {
    if (!isDone && connection != null) {
      connection.setReading(isReading);
    }
  }

  /** Abandons the request, and closes its connection if it has one. */
  public final void cancel() {
    if (!isDone) {
      isDone = true;
      if (connection != null) {
        connection.close();
      }
    }
  }

  final void fail(Throwable cause) {
    if (!isDone) {
      isDone = true;
      handleFailure(cause);
    }
  }
}
