package dev.pulsecache.protocol.table;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

/**
 * Doubly linked lists of the records of {@code members}, one per record of {@code owners}. The
 * first member's previous one is the last.
 */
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
    members.set(member, nextField, first);
    members.set(member, previousField, first == NONE ? member : members.get(first, previousField));
    if (first != NONE) {
      members.set(first, previousField, member);
    }
    owners.set(owner, firstField, member);
  }

  public void addLast(int owner, int member) {
    int first = getFirst(owner);
    if (first == NONE) {
      addFirst(owner, member);
      return;
    }
    int last = members.get(first, previousField);
    members.set(member, nextField, NONE);
    members.set(member, previousField, last);
    members.set(last, nextField, member);
    members.set(first, previousField, member);
  }

  public void remove(int owner, int member) {
    int first = getFirst(owner);
    int previous = members.get(member, previousField);
    int next = getNext(member);
    if (member == first) {
      owners.set(owner, firstField, next);
    } else {
      members.set(previous, nextField, next);
    }
    members.set(next == NONE ? first : next, previousField, previous);
  }
}
