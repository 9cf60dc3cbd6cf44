package dev.pulsecache.api.internal;

import org.jspecify.annotations.Nullable;

/**
 * A JSON pointer without array indexes. Paths are compared by {@link #hash}, because the texts of
 * all paths of a document can be thousands of times its size.
 */
final class FieldPath {
  static final FieldPath ROOT = new FieldPath(null, "", 0);

  /** Even and not negative. Part of the format of a {@link RowSchema}. */
  final long hash;

  final String name;
  private final @Nullable FieldPath parent;

  private FieldPath(@Nullable FieldPath parent, String name, long hash) {
    this.parent = parent;
    this.name = name;
    this.hash = hash;
  }

  FieldPath appendName(String childName) {
    long childHash = mixBits(hash + 1);
    for (int index = 0; index < childName.length(); index++) {
      childHash = mixBits(childHash + childName.charAt(index));
    }
    return new FieldPath(this, childName, (childHash >>> 2) << 1);
  }

  /** Stands for all members of the objects at this path. No path has an odd hash. */
  long getWildcardHash() {
    return hash + 1;
  }

  private static long mixBits(long value) {
    long product = value * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> Integer.SIZE);
  }

  @Override
  public String toString() {
    return parent == null ? "" : JsonTrees.appendName(parent.toString(), name);
  }
}
