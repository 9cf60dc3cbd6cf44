package dev.pulsecache.store.client;

import dev.pulsecache.api.InvalidRequestException;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Page;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.Scan;
import dev.pulsecache.protocol.origin.KeyRange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Converts a scan to the request for each shard, and their answers to a page. A cursor is the
 * CRC-32C of the last key, and that key without the prefix. So no cursor leads outside the prefix,
 * and a damaged one, or one of another prefix, is detected.
 */
final class Scans {
  private static final String CURSOR_VERSION = "2";

  private Scans() {}

  static ScanRequest createRequest(Key<?> prefix) {
    byte[] bytes = prefix.toBytes();
    StoreLimits.checkKey(bytes);
    return new ScanRequest(KeyRange.ofPrefix(bytes), ScanRequest.NO_LIMIT, false);
  }

  static ScanRequest createRequest(Scan<?> scan) {
    if (scan.limit() < 1 || scan.limit() > Scan.MAX_LIMIT) {
      throw new InvalidRequestException(
          "limit is %d, expected 1 to %d".formatted(scan.limit(), Scan.MAX_LIMIT));
    }
    KeyRange range = createRequest(scan.prefix()).range();
    if (scan.start() != null) {
      range = range.startAt(encodeBound(scan, scan.start()));
    }
    if (scan.end() != null) {
      range = range.endBefore(encodeBound(scan, scan.end()));
    }
    if (scan.cursor() != null && !scan.cursor().isEmpty()) {
      byte[] lastKey = decodeCursor(scan.prefix().toBytes(), scan.cursor());
      range = scan.isDescending() ? range.endBefore(lastKey) : range.startAfter(lastKey);
    }
    return new ScanRequest(range, scan.limit(), scan.isDescending());
  }

  static <V> Page<V> mergeAnswers(
      Key<V> prefix,
      ScanRequest request,
      List<ScanAnswer> answers,
      Function<KeyValue, Row<V>> rowDecoder) {
    Comparator<KeyValue> ascending = Comparator.comparing(KeyValue::key, Arrays::compareUnsigned);
    Comparator<KeyValue> order = request.isDescending() ? ascending.reversed() : ascending;
    // Beyond the first row at which any shard stopped, that shard's rows are unknown.
    KeyValue lastKnown =
        answers.stream()
            .filter(ScanAnswer::isTruncated)
            .map(answer -> answer.rows().getLast())
            .min(order)
            .orElse(null);
    List<KeyValue> rows =
        answers.stream()
            .flatMap(answer -> answer.rows().stream())
            .filter(row -> lastKnown == null || order.compare(row, lastKnown) <= 0)
            .sorted(order)
            .toList();
    boolean hasMore = lastKnown != null || rows.size() > request.limit();
    rows = rows.subList(0, Math.min(rows.size(), request.limit()));
    return new Page<>(
        rows.stream().map(rowDecoder).toList(),
        hasMore ? encodeCursor(prefix.toBytes(), rows.getLast().key()) : null);
  }

  private static byte[] encodeBound(Scan<?> scan, Key<?> bound) {
    if (!bound.getTable().getName().equals(scan.prefix().getTable().getName())) {
      throw new IllegalArgumentException(
          "scan bound %s is not in the table of prefix %s".formatted(bound, scan.prefix()));
    }
    byte[] bytes = bound.toBytes();
    StoreLimits.checkKey(bytes);
    return bytes;
  }

  private static String encodeCursor(byte[] prefix, byte[] lastKey) {
    int suffixLength = lastKey.length - prefix.length;
    ByteBuffer fields =
        ByteBuffer.allocate(Integer.BYTES + suffixLength)
            .putInt(computeChecksum(lastKey))
            .put(lastKey, prefix.length, suffixLength);
    return CURSOR_VERSION + Base64.getUrlEncoder().withoutPadding().encodeToString(fields.array());
  }

  private static byte[] decodeCursor(byte[] prefix, String cursor) {
    try {
      byte[] fields = Base64.getUrlDecoder().decode(cursor.substring(CURSOR_VERSION.length()));
      byte[] suffix =
          Arrays.copyOfRange(fields, Math.min(Integer.BYTES, fields.length), fields.length);
      byte[] key =
          ByteBuffer.allocate(prefix.length + suffix.length).put(prefix).put(suffix).array();
      if (key.length > StoreLimits.MAX_KEY_BYTES || !encodeCursor(prefix, key).equals(cursor)) {
        throw createCursorFailure();
      }
      return key;
    } catch (IllegalArgumentException e) {
      throw createCursorFailure();
    }
  }

  private static int computeChecksum(byte[] key) {
    var checksum = new CRC32C();
    checksum.update(key);
    return (int) checksum.getValue();
  }

  private static InvalidRequestException createCursorFailure() {
    return new InvalidRequestException("cursor is not the nextCursor of a page with this prefix");
  }
}
