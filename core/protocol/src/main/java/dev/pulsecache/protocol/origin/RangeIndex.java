package dev.pulsecache.protocol.origin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A set of key ranges that finds those containing a key in logarithmic time per match. It is a
 * treap ordered by start, in which each node knows the latest end in its subtree.
 */
public final class RangeIndex {
  /** The seed is fixed for the simulator. Priorities do not depend on keys, which users choose. */
  private final SplittableRandom random = new SplittableRandom(0);

  private @Nullable Node root;

  /** A range, and the lowest of the searched keys that it contains. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Match(KeyRange range, byte[] key) {}

  private static final class Node {
    final KeyRange range;
    final int priority;
    KeyRange latestEnding;
    @Nullable Node left;
    @Nullable Node right;

    Node(KeyRange range, int priority) {
      this.range = range;
      this.priority = priority;
      this.latestEnding = range;
    }

    Node setChildren(@Nullable Node newLeft, @Nullable Node newRight) {
      left = newLeft;
      right = newRight;
      latestEnding = selectLater(selectLater(range, left), right);
      return this;
    }

    private static KeyRange selectLater(KeyRange range, @Nullable Node node) {
      return node != null && node.latestEnding.compareEnd(range) > 0 ? node.latestEnding : range;
    }
  }

  /** Adds a range that is not in the set. */
  public void addRange(KeyRange range) {
    root = insertNode(root, new Node(range, random.nextInt()));
  }

  public void removeRange(KeyRange range) {
    root = removeNode(root, range);
  }

  /** Returns each range that contains one of the {@code keys} once. */
  public List<Match> findRanges(List<byte[]> keys) {
    if (root == null) {
      return List.of();
    }
    List<Match> matches = new ArrayList<>();
    byte[] previousKey = null;
    for (byte[] key : keys.stream().sorted(Arrays::compareUnsigned).toList()) {
      collectRanges(root, previousKey, key, matches);
      previousKey = key;
    }
    return matches;
  }

  /** Collects the ranges that contain {@code key} and start after {@code previousKey}. */
  private static void collectRanges(
      @Nullable Node node, byte @Nullable [] previousKey, byte[] key, List<Match> matches) {
    if (node == null || !node.latestEnding.endsAfter(key)) {
      return;
    }
    if (previousKey == null || node.range.startsAfter(previousKey)) {
      collectRanges(node.left, previousKey, key, matches);
      if (node.range.contains(key)) {
        matches.add(new Match(node.range, key));
      }
    }
    if (!node.range.startsAfter(key)) {
      collectRanges(node.right, previousKey, key, matches);
    }
  }

  private static Node insertNode(@Nullable Node node, Node added) {
    if (node == null) {
      return added;
    }
    if (compareRanges(added.range, node.range) < 0) {
      Node child = insertNode(node.left, added);
      return child.priority > node.priority
          ? child.setChildren(child.left, node.setChildren(child.right, node.right))
          : node.setChildren(child, node.right);
    }
    Node child = insertNode(node.right, added);
    return child.priority > node.priority
        ? child.setChildren(node.setChildren(node.left, child.left), child.right)
        : node.setChildren(node.left, child);
  }

  private static @Nullable Node removeNode(@Nullable Node node, KeyRange range) {
    if (node == null) {
      return null;
    }
    int order = compareRanges(range, node.range);
    if (order == 0) {
      return mergeTrees(node.left, node.right);
    }
    return order < 0
        ? node.setChildren(removeNode(node.left, range), node.right)
        : node.setChildren(node.left, removeNode(node.right, range));
  }

  private static @Nullable Node mergeTrees(@Nullable Node lower, @Nullable Node upper) {
    if (lower == null || upper == null) {
      return lower == null ? upper : lower;
    }
    return lower.priority > upper.priority
        ? lower.setChildren(lower.left, mergeTrees(lower.right, upper))
        : upper.setChildren(mergeTrees(lower, upper.left), upper.right);
  }

  private static int compareRanges(KeyRange first, KeyRange second) {
    int order = first.compareStart(second);
    return order != 0 ? order : first.compareEnd(second);
  }
}
