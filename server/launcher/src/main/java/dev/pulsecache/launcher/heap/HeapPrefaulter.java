package dev.pulsecache.launcher.heap;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Makes a range of addresses resident from both ends. It changes no content, so other threads may
 * use the range meanwhile. Not thread-safe.
 *
 * <p>The first access to a huge page takes 30 ms on a virtual machine whose host has yet to supply
 * the memory. {@code -XX:+AlwaysPreTouch} would pay that for the maximum heap, before the process
 * starts.
 */
final class HeapPrefaulter {
  /** A call blocks the process's {@code mmap} calls, so it covers only one huge page. */
  static final long PAGE_BYTES = 2 << 20;

  private static final int MADV_POPULATE_WRITE = 23;

  @SuppressWarnings("restricted") // The JDK has no API for this advice.
  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final long startAddress;
  private final long endAddress;

  // The bounds of the whole pages that have not been prefaulted.
  private long lowAddress;
  private long highAddress;

  HeapPrefaulter(long startAddress, long endAddress) {
    this.startAddress = startAddress;
    this.endAddress = endAddress;
    this.lowAddress = Math.ceilDiv(startAddress, PAGE_BYTES) * PAGE_BYTES;
    this.highAddress = endAddress / PAGE_BYTES * PAGE_BYTES;
  }

  void prefaultFirstBytes(long byteCount) {
    for (; lowAddress < Math.min(highAddress, startAddress + byteCount); lowAddress += PAGE_BYTES) {
      prefaultPage(lowAddress);
    }
  }

  void prefaultLastBytes(long byteCount) {
    for (; highAddress > Math.max(lowAddress, endAddress - byteCount); highAddress -= PAGE_BYTES) {
      prefaultPage(highAddress - PAGE_BYTES);
    }
  }

  /** Has no effect on memory that the JVM has not committed, or before Linux 5.14. */
  private static void prefaultPage(long address) {
    try {
      MADVISE.invokeExact(address, PAGE_BYTES, MADV_POPULATE_WRITE);
    } catch (Throwable e) {
      throw new IllegalStateException("madvise failed", e);
    }
  }
}
