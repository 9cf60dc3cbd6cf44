package dev.pulsecache.api.internal;

/** The approximate sizes of decoded objects, in bytes, with compressed references. */
public final class HeapSizes {
  public static final int HEADER_BYTES = 16;
  public static final int REFERENCE_BYTES = 4;
  public static final int COLLECTION_BYTES = 48;

  /** An element of a set, a map or a linked list. */
  public static final int NODE_BYTES = 40;

  private HeapSizes() {}

  public static long measureString(String text) {
    return 3L * HEADER_BYTES + text.length();
  }

  public static int measureField(Class<?> type) {
    if (type == long.class || type == double.class) {
      return Long.BYTES;
    }
    if (type == short.class || type == char.class) {
      return Short.BYTES;
    }
    return type == byte.class || type == boolean.class ? Byte.BYTES : REFERENCE_BYTES;
  }
}
