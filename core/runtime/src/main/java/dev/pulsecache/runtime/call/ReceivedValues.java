package dev.pulsecache.runtime.call;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.internal.JsonCodec;
import dev.pulsecache.determinism.CheckedRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cached values that one handler run has received, with their bytes. If the handler returns one
 * of them, its response shares those bytes. That requires them to be what encoding would give, so
 * the response never depends on whether they were shared: a field that only the callee's version
 * knows is dropped as usual. A {@link DecodedValue} is encoded and compared only once. Thread-safe.
 * See journal/compiled-json.md.
 */
final class ReceivedValues {
  /** Encoding a shorter value costs no more than recording it. */
  private static final int MIN_BODY_BYTES = 256;

  @SuppressWarnings("ArrayRecordComponent") // Never modified.
  private record Source(@Nullable Object value, byte[] body, @Nullable DecodedValue shared) {}

  @GuardedBy("this")
  private @Nullable List<Source> sources;

  /** Records the value of {@code body}. {@code shared} is null unless hits share that value. */
  void addValue(@Nullable Object value, byte[] body, @Nullable DecodedValue shared) {
    if (body.length >= MIN_BODY_BYTES) {
      // The store returns a row in an Optional.
      Object content = value instanceof Optional<?> optional ? optional.orElse(null) : value;
      synchronized (this) {
        if (sources == null) {
          sources = new ArrayList<>();
        }
        sources.add(new Source(content, body, shared));
      }
    }
  }

  synchronized void clear() {
    sources = null;
  }

  /** Returns what {@code codec.encode(value)} returns. */
  <R> byte[] encodeValue(Codec<R> codec, R value) {
    Source source =
        value != null && JsonCodec.isPlainCodecOf(codec, value) ? findSource(value) : null;
    if (source == null) {
      return codec.encode(value);
    }
    DecodedValue shared = source.shared;
    if (shared == null || !shared.isExact) {
      byte[] bytes = codec.encode(value);
      if (!Arrays.equals(bytes, source.body)) {
        return bytes;
      }
      // Later runs execute no accessor, and so no check in it.
      if (shared != null && CheckedRun.hasPassedChecks()) {
        shared.isExact = true;
      }
    }
    return source.body;
  }

  @SuppressWarnings("ReferenceEquality") // A record's own equals may ignore a component.
  private synchronized @Nullable Source findSource(Object value) {
    if (sources != null) {
      for (Source source : sources) {
        if (source.value == value) {
          return source;
        }
      }
    }
    return null;
  }
}
