package dev.pulsecache.spring;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All objects of a {@link StateSnapshot}, by identity. Immutable once constructed. */
final class PartIndex {
  /** Successive snapshots share the index of a large constant. */
  private static final Cache<Object, PartIndex> indexesByConstant =
      Caffeine.newBuilder().weakKeys().weakValues().executor(Runnable::run).build();

  private final Set<Object> parts = Collections.newSetFromMap(new IdentityHashMap<>(4));
  private final List<PartIndex> constantIndexes = new ArrayList<>();

  PartIndex(
      @Nullable Object root,
      Function<Object, List<@Nullable Object>> partReader,
      Predicate<Object> isLargeConstant) {
    Deque<Object> pending = new ArrayDeque<>();
    addPart(root, pending);
    while (!pending.isEmpty()) {
      Object object = pending.pop();
      if (isLargeConstant.test(object)) {
        constantIndexes.add(
            indexesByConstant.get(object, _ -> new PartIndex(object, partReader, _ -> false)));
      } else {
        partReader.apply(object).forEach(part -> addPart(part, pending));
      }
    }
  }

  private void addPart(@Nullable Object part, Deque<Object> pending) {
    if (part != null && parts.add(part)) {
      pending.push(part);
    }
  }

  boolean contains(Object object) {
    for (PartIndex index : constantIndexes) {
      if (index.contains(object)) {
        return true;
      }
    }
    return parts.contains(object);
  }
}
