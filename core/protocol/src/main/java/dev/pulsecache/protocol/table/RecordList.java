package dev.pulsecache.protocol.table;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

/** Doubly linked lists of the records of {@code members}, one per record of {@code owners}. */
public record RecordList(
    RecordTable owners, int firstField, RecordTable members, int previousField, int nextField) {

  public int getFirst(int owner) {
    return owners.get(owner, firstField);
  }

  public int getNext(int member) {
    return members.get(member, nextField);
  }

  public boolean isEmpty(int owner) {
    return getFirst(owner) == NONE;
  }

  /** Returns the length of the list, or {@code limit} if it is longer. */
  public int count(int owner, int limit) {
    int count = 0;
    for (int member = getFirst(owner); member != NONE && count < limit; member = getNext(member)) {
      count++;
    }
    return count;
  }

  public void addFirst(int owner, int member) {
    int first = getFirst(owner);
    members.set(member, previousField, NONE);
    members.set(member, nextField, first);
    if (first != NONE) {
      members.set(first, previousField, member);
    }
    owners.set(owner, firstField, member);
  }

  public void remove(int owner, int member) {
    int previous = members.get(member, previousField);
    int next = getNext(member);
    if (previous == NONE) {
      owners.set(owner, firstField, next);
    } else {
      members.set(previous, nextField, next);
    }
    if (next != NONE) {
      members.set(next, previousField, previous);
    }
  }
}
