package dev.pulsecache.protocol.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * A table that frees its empty pages, so a freed slot must never be read. It allocates from the
 * lowest page with room, which lets the highest ones empty.
 */
public class ShrinkingRecordTable extends RecordTable {
  // Indexed by page. A free list is linked through each record's first field.
  private final IntArrayList firstFreeSlots = new IntArrayList();
  private final IntArrayList usedCounts = new IntArrayList();
  private final BitSet fullPages = new BitSet();

  /** The lowest page that is not full. */
  private int openPage;

  public ShrinkingRecordTable(int width) {
    super(width);
  }

  @Override
  final int takeSlot() {
    if (openPage == usedCounts.size()) {
      usedCounts.add(0);
      firstFreeSlots.add(NONE);
    }
    int slot = firstFreeSlots.getInt(openPage);
    if (slot == NONE) {
      slot = initializePage(openPage);
    }
    firstFreeSlots.set(openPage, get(slot, 0));
    usedCounts.set(openPage, usedCounts.getInt(openPage) + 1);
    if (usedCounts.getInt(openPage) == PAGE_SLOT_COUNT) {
      fullPages.set(openPage);
      openPage = fullPages.nextClearBit(openPage);
    }
    return slot;
  }

  /** Returns the first of the page's slots, which form a free list. */
  private int initializePage(int page) {
    addPage(page);
    int firstSlot = page * PAGE_SLOT_COUNT;
    for (int index = 0; index < PAGE_SLOT_COUNT; index++) {
      set(firstSlot + index, 0, index + 1 < PAGE_SLOT_COUNT ? firstSlot + index + 1 : NONE);
    }
    return firstSlot;
  }

  @Override
  public final void free(int slot) {
    retire();
    int page = slot / PAGE_SLOT_COUNT;
    set(slot, 0, firstFreeSlots.set(page, slot));
    usedCounts.set(page, usedCounts.getInt(page) - 1);
    fullPages.clear(page);
    openPage = Math.min(openPage, page);
    // A page of spare slots keeps a table at a page boundary from allocating for each record.
    if (usedCounts.getInt(page) == 0 && getFreeSlotCount() >= 2 * PAGE_SLOT_COUNT) {
      removePage(page);
      firstFreeSlots.set(page, NONE);
    }
  }
}
