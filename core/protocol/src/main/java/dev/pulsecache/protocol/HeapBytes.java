package dev.pulsecache.protocol;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Converts the length of an array to the heap that it occupies, which is what every memory budget
 * counts. G1 divides the heap into regions. An array of more than half a region gets whole regions
 * of its own, and no smaller one spans two, so an array can occupy twice its length.
 *
 * <p>The result depends on the JVM, so it must not influence replicated state.
 */
public final class HeapBytes {
  private static final int ARRAY_HEADER_BYTES = 16;

  /** G1's smallest region, which also approximates the regions of other collectors. */
  private static final long MIN_REGION_BYTES = 1 << 20;

  /** Arrays below this length leave less than 1/16 of a region unused. */
  private static final long MIN_ROUNDED_LENGTH = MIN_REGION_BYTES / 16;

  private HeapBytes() {}

  /** Returns the heap bytes of a {@code byte[length]}. A small one counts without its header. */
  public static long getArrayBytes(int length) {
    return length < MIN_ROUNDED_LENGTH || !Region.EXISTS
        ? length
        : getArrayBytes(length, Region.BYTES);
  }

  static long getArrayBytes(int length, long regionBytes) {
    long arrayBytes = (long) length + ARRAY_HEADER_BYTES;
    return arrayBytes > regionBytes
        ? Math.ceilDiv(arrayBytes, regionBytes) * regionBytes
        : regionBytes / (regionBytes / arrayBytes);
  }

  /** Defers the loading of the management classes until the first large array. */
  private static final class Region {
    static final boolean EXISTS =
        getOption("UseSerialGC").equals("false") && getOption("UseParallelGC").equals("false");
    static final long BYTES =
        Math.max(MIN_REGION_BYTES, Long.parseLong(getOption("G1HeapRegionSize")));

    private static String getOption(String name) {
      return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .getVMOption(name)
          .getValue();
    }
  }
}
