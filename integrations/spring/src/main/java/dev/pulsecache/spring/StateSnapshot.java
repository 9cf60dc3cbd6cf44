package dev.pulsecache.spring;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;

/**
 * The value of a {@link SharedField}, with the content of each mutable object that a {@link
 * StateReader} reaches from it. Immutable once constructed.
 */
final class StateSnapshot {
  /** Every hit compares mutable content, so this bounds its cost. */
  static final int MAX_MUTABLE_PART_COUNT = 20_000;

  static final int MAX_PART_COUNT = 2_000_000;

  private static final int MIN_SUMMARIZED_PART_COUNT = 256;

  /** Empty unless the snapshot is complete. */
  private final IdentityHashMap<Object, List<@Nullable Object>> partsByMutableObject =
      new IdentityHashMap<>(4);

  private final @Nullable Object root;
  private final StateReader reader;
  private boolean isMutable;
  private boolean isPartial;
  private boolean hasLong;
  private boolean isComplete = true;

  /** Created on demand, since few methods need it. */
  private volatile @Nullable PartIndex partIndex;

  /** Throws if another thread modifies a collection meanwhile. */
  StateSnapshot(@Nullable Object root, StateReader reader) {
    this(root, reader, MAX_MUTABLE_PART_COUNT);
  }

  private StateSnapshot(@Nullable Object root, StateReader reader, int maxMutablePartCount) {
    this.root = root;
    this.reader = reader;
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>(4));
    Deque<Object> pending = new ArrayDeque<>(4);
    int partCount = 0;
    int mutablePartCount = 0;
    addPart(root, pending);
    while (isComplete && !pending.isEmpty()) {
      Object object = pending.pop();
      if (!visited.add(object)) {
        continue;
      }
      StateReader.Content content = reader.readContent(object);
      if (maxMutablePartCount > 0
          && !content.isMutable()
          && content.values().size() >= MIN_SUMMARIZED_PART_COUNT) {
        var constant = new StateSnapshot(object, reader, /* maxMutablePartCount= */ 0);
        content = constant.isComplete ? reader.summarizeCollection(object, constant) : content;
      }
      content.values().forEach(value -> addPart(value, pending));
      isPartial |= content.isPartial();
      partCount += content.values().size();
      if (content.isMutable()) {
        isMutable = true;
        mutablePartCount += content.values().size();
        partsByMutableObject.put(object, content.values());
      }
      isComplete = partCount <= MAX_PART_COUNT && mutablePartCount <= maxMutablePartCount;
    }
    if (!isComplete) {
      partsByMutableObject.clear();
    }
  }

  /** Returns whether the content can change without a write to the field. */
  boolean isMutable() {
    return isMutable;
  }

  /** Returns whether an object has state that the reader cannot see. */
  boolean isPartial() {
    return isPartial;
  }

  /** Returns whether a part can be an earlier result of {@link System#nanoTime}. */
  boolean hasLong() {
    return hasLong;
  }

  /** Returns false if the content is too large to compare. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns whether one of {@code objects} is the value, or a part of its mutable content. */
  boolean containsAny(Set<Object> objects) {
    return objects.contains(root)
        || objects.stream().anyMatch(partsByMutableObject::containsKey)
        || partsByMutableObject.values().stream().flatMap(List::stream).anyMatch(objects::contains);
  }

  /** Returns whether the value leads to {@code object}, through immutable objects too. */
  boolean containsPart(Object object) {
    PartIndex index = partIndex;
    if (index == null) {
      index = new PartIndex(root, this::listParts, reader::hasSummary);
      partIndex = index;
    }
    return index.contains(object);
  }

  private List<@Nullable Object> listParts(Object object) {
    List<@Nullable Object> parts = partsByMutableObject.get(object);
    try {
      return parts != null ? parts : reader.readContent(object, /* usesSummary= */ false).values();
    } catch (RuntimeException _) {
      return List
          .of(); // The fields of a bean that was destroyed since may lead to mutable content.
    }
  }

  boolean hasValue(@Nullable Object value) {
    return isSamePart(root, value);
  }

  boolean matches(@Nullable Object value) {
    if (!hasValue(value)) {
      return false;
    }
    for (var entry : partsByMutableObject.entrySet()) {
      if (!hasSameParts(entry.getValue(), reader.readContent(entry.getKey()).values())) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasSameParts(List<@Nullable Object> first, List<@Nullable Object> second) {
    boolean isSame = first.size() == second.size();
    for (int index = 0; isSame && index < first.size(); index++) {
      isSame = isSamePart(first.get(index), second.get(index));
    }
    return isSame;
  }

  /** Compares strings and boxed primitives by value, and other objects by identity. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isSamePart(@Nullable Object first, @Nullable Object second) {
    return first == second || (first != null && isScalar(first) && first.equals(second));
  }

  private static boolean isScalar(Object value) {
    return value instanceof String || ClassUtils.isPrimitiveWrapper(value.getClass());
  }

  private void addPart(@Nullable Object value, Deque<Object> pending) {
    hasLong |= value instanceof Long;
    if (value != null && !isScalar(value)) {
      pending.push(value);
    }
  }
}
