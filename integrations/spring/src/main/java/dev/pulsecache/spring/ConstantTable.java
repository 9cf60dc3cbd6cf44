package dev.pulsecache.spring;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pulsecache.spring.ValueReplacement.Replacer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the constants of a return value into its copy, since callers may compare them by identity.
 * Each entry holds the index of a value in the order of decoding, and the id of its constant. An
 * instance serves one decoding.
 */
@SuppressWarnings("ReferenceEquality") // Preserving identity is its purpose.
final class ConstantTable implements Replacer {
  private static final int ENTRY_SIZE_BYTES = Integer.BYTES + Long.BYTES;
  private static final long INTERNED_STRING_ID = 0;

  private static final AtomicLong lastId = new AtomicLong(INTERNED_STRING_ID);
  private static final Cache<Object, Long> idsByConstant =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** Nothing can be compared with a collected constant, so a copy may replace it. */
  private static final Cache<Long, Object> constantsById =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  private final ByteBuffer entries;
  private int nextIndex;

  ConstantTable(ByteBuffer entries) {
    this.entries = entries;
  }

  /**
   * Returns the entries for the interned strings and the shared objects of {@code body}, or null if
   * {@code decoder} would still copy a constant other than a string.
   */
  static byte @Nullable [] encodeEntries(
      Object body, Predicate<Object> isShared, Function<Replacer, Object> decoder) {
    List<Object> parts = KeyEncoder.listParts(body);
    List<Integer> constantIndexes =
        IntStream.range(0, parts.size())
            .filter(index -> isConstant(parts.get(index), isShared))
            .boxed()
            .toList();
    if (constantIndexes.isEmpty()) {
      return new byte[0];
    }
    List<Integer> objectIndexes =
        constantIndexes.stream().filter(index -> !(parts.get(index) instanceof String)).toList();
    try {
      byte[] entries = locateConstants(parts, constantIndexes, decoder);
      Object copy = decoder.apply(new ConstantTable(ByteBuffer.wrap(entries)));
      List<Object> copiedParts = KeyEncoder.listParts(copy);
      if (hasSameContent(body, copy)
          && objectIndexes.stream().allMatch(index -> copiedParts.get(index) == parts.get(index))) {
        return entries;
      }
    } catch (RuntimeException _) {
      // A custom deserializer may not work with the wrappers of ValueReplacement.
    }
    return objectIndexes.isEmpty() ? new byte[0] : null;
  }

  private static byte[] locateConstants(
      List<Object> parts, List<Integer> constantIndexes, Function<Replacer, Object> decoder) {
    List<@Nullable Object> decodedValues = new ArrayList<>();
    Replacer recorder =
        value -> {
          decodedValues.add(value);
          return value;
        };
    List<Object> copiedParts = KeyEncoder.listParts(decoder.apply(recorder));
    IdentityHashMap<Object, Object> constantsByCopy = new IdentityHashMap<>();
    constantIndexes.forEach(index -> constantsByCopy.put(copiedParts.get(index), parts.get(index)));
    ByteBuffer entries = ByteBuffer.allocate(decodedValues.size() * ENTRY_SIZE_BYTES);
    for (int index = 0; index < decodedValues.size(); index++) {
      Object constant = constantsByCopy.get(decodedValues.get(index));
      if (constant != null) {
        entries.putInt(index).putLong(getId(constant));
      }
    }
    return Arrays.copyOf(entries.array(), entries.position());
  }

  private static boolean isConstant(Object part, Predicate<Object> isShared) {
    return switch (part) {
      case String _ -> isInterned(part) || isShared.test(part);
      case Enum<?> _, Object[] _, Collection<?> _, Map<?, ?> _ -> false;
      default -> !KeyEncoder.isJdkClass(part.getClass()) && isShared.test(part);
    };
  }

  private static boolean isInterned(Object value) {
    // Interning the string itself would add it to the pool.
    return value instanceof String text && new String(text).intern() == text;
  }

  private static long getId(Object constant) {
    if (isInterned(constant)) {
      return INTERNED_STRING_ID;
    }
    long id = idsByConstant.get(constant, _ -> lastId.incrementAndGet());
    constantsById.put(id, constant);
    return id;
  }

  private static boolean hasSameContent(Object original, @Nullable Object copy) {
    return original instanceof String
        ? original.equals(copy)
        : Objects.equals(KeyEncoder.encodeContent(original), KeyEncoder.encodeContent(copy));
  }

  @Override
  public @Nullable Object replaceValue(@Nullable Object value) {
    int index = nextIndex++;
    if (!entries.hasRemaining() || entries.getInt(entries.position()) != index) {
      return value;
    }
    long id = entries.position(entries.position() + Integer.BYTES).getLong();
    if (id == INTERNED_STRING_ID) {
      return value instanceof String text ? text.intern() : value;
    }
    Object constant = constantsById.getIfPresent(id);
    // A deserializer with state may decode its values in another order.
    return constant != null && hasSameContent(constant, value) ? constant : value;
  }
}
