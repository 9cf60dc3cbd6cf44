package dev.pulsecache.sidecar.http2;

import dev.pulsecache.bridge.ApplicationClient;
import dev.pulsecache.config.HeapShare;
import dev.pulsecache.http.server.ByteBudget;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects a message on the heap, within the limit of a link and a budget of all such buffers. */
final class BodyBuffer {
  private static final long MAX_TOTAL_BYTES =
      Math.max(2L * ApplicationClient.MAX_BODY_BYTES, HeapShare.HTTP2_MESSAGES.getBytes());
  private static final int SMALL_BYTES = 64 << 10;

  private final ByteBudget budget;
  private byte[] bytes = new byte[0];
  private int length;
  private int reservedBytes;

  BodyBuffer(ByteBudget budget) {
    this.budget = budget;
  }

  /** Copies {@code data} without consuming it, or returns false if it does not fit. */
  boolean tryAppend(ByteBuf data) {
    int byteCount = data.readableBytes();
    if (byteCount > ApplicationClient.MAX_BODY_BYTES - length || !tryReserve(byteCount)) {
      return false;
    }
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + byteCount, 2 * bytes.length));
    }
    data.getBytes(data.readerIndex(), bytes, length, byteCount);
    length += byteCount;
    return true;
  }

  /** Counts {@code byteCount} until {@link #release}, or returns false if the budget is used up. */
  boolean tryReserve(int byteCount) {
    // Large messages are refused first, so ordinary calls continue.
    boolean isSmall = reservedBytes + byteCount <= SMALL_BYTES;
    boolean fits =
        budget.tryReserve(byteCount, isSmall ? MAX_TOTAL_BYTES * 3 / 2 : MAX_TOTAL_BYTES);
    reservedBytes += fits ? byteCount : 0;
    return fits;
  }

  boolean isEmpty() {
    return length == 0;
  }

  byte[] getBytes() {
    if (bytes.length != length) {
      bytes = Arrays.copyOf(bytes, length);
    }
    return bytes;
  }

  /** Returns the buffer's share of the budget. Idempotent. */
  void release() {
    budget.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }
}
