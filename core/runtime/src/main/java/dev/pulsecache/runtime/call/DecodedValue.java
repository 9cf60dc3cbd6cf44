package dev.pulsecache.runtime.call;

import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * The decoded form of a cached body, shared by its hits. The memory budget counts only the body, so
 * the reference is soft: the collector drops decoded values before the heap runs out.
 */
final class DecodedValue extends SoftReference<Object> {
  private final ResponseDecoder<?> decoder;

  <R> DecodedValue(ResponseDecoder<R> decoder, R value) {
    super(value);
    this.decoder = decoder;
  }

  /** Returns the value in {@code attachment} if an equal decoder produced it. */
  @SuppressWarnings("unchecked") // Equal decoders have the same result type.
  static <R> @Nullable R find(@Nullable Object attachment, ResponseDecoder<R> decoder) {
    return attachment instanceof DecodedValue decoded && decoder.equals(decoded.decoder)
        ? (R) decoded.get()
        : null;
  }
}
