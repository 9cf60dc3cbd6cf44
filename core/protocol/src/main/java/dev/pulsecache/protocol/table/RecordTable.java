package dev.pulsecache.protocol.table;

import java.util.Arrays;

/**
 * Fixed-width records of {@code int} fields, addressed by slot. Pages never move, so growth copies
 * no records and the garbage collector has no references to trace. Freed slots are reused.
 */
public class RecordTable {
  public static final int NONE = -1;

  private static final int PAGE_SHIFT = 10;
  static final int PAGE_SLOT_COUNT = 1 << PAGE_SHIFT;
  private static final int PAGE_MASK = PAGE_SLOT_COUNT - 1;
  private static final int[] NO_PAGE = {};

  private final int width;
  private int[][] pages = new int[4][];
  private int slotLimit;
  private int recordCount;
  private int pageCount;

  /** The head of the free list, which is linked through each record's last field. */
  private int firstFreeSlot = NONE;

  public RecordTable(int width) {
    this.width = width;
  }

  /** Returns a slot whose fields the caller must initialize. */
  public final int allocate() {
    recordCount++;
    return takeSlot();
  }

  int takeSlot() {
    if (firstFreeSlot != NONE) {
      int slot = firstFreeSlot;
      firstFreeSlot = get(slot, width - 1);
      return slot;
    }
    if ((slotLimit & PAGE_MASK) == 0) {
      addPage(slotLimit >> PAGE_SHIFT);
    }
    return slotLimit++;
  }

  final void addPage(int pageIndex) {
    if (pageIndex == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageIndex);
    }
    pages[pageIndex] = new int[width << PAGE_SHIFT];
    pageCount++;
  }

  final void removePage(int pageIndex) {
    pages[pageIndex] = NO_PAGE;
    pageCount--;
  }

  final long getFreeSlotCount() {
    return (long) pageCount * PAGE_SLOT_COUNT - recordCount;
  }

  /** Returns the memory of the slots that hold no record. */
  public final long getFreeBytes() {
    return getFreeSlotCount() * width * Integer.BYTES;
  }

  public void free(int slot) {
    retire();
    set(slot, width - 1, firstFreeSlot);
    firstFreeSlot = slot;
  }

  /** Counts one record as removed without reusing its slot. */
  public final void retire() {
    recordCount--;
  }

  public final int get(int slot, int field) {
    return getPage(slot)[getOffset(slot) + field];
  }

  public final void set(int slot, int field, int value) {
    getPage(slot)[getOffset(slot) + field] = value;
  }

  /** Returns the value of {@code field} and the field after it. */
  public final long getLong(int slot, int field) {
    return ((long) get(slot, field) << Integer.SIZE) | Integer.toUnsignedLong(get(slot, field + 1));
  }

  public final void setLong(int slot, int field, long value) {
    set(slot, field, (int) (value >>> Integer.SIZE));
    set(slot, field + 1, (int) value);
  }

  public final void add(int slot, int field, int delta) {
    getPage(slot)[getOffset(slot) + field] += delta;
  }

  public final int[] getPage(int slot) {
    return pages[slot >> PAGE_SHIFT];
  }

  public final int getOffset(int slot) {
    return (slot & PAGE_MASK) * width;
  }

  /** Returns one more than the highest slot ever allocated, unless the table shrinks. */
  public final int getSlotLimit() {
    return slotLimit;
  }

  public final int getRecordCount() {
    return recordCount;
  }
}
