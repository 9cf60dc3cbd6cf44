package dev.pulsecache.protocol.manager;

import org.jspecify.annotations.Nullable;

/** An intrusive FIFO queue of handles, with constant-time removal. */
final class ResponseQueue {
  private @Nullable CallRecord first;
  private @Nullable CallRecord last;
  private int size;

  @Nullable CallRecord peek() {
    return first;
  }

  int size() {
    return size;
  }

  void add(CallRecord response) {
    response.queue = this;
    response.previous = last;
    if (last == null) {
      first = response;
    } else {
      last.next = response;
    }
    last = response;
    size++;
  }

  /** Removes {@code response} from the queue that holds it, if any. */
  static void unlink(CallRecord response) {
    ResponseQueue queue = response.queue;
    if (queue == null) {
      return;
    }
    if (response.previous == null) {
      queue.first = response.next;
    } else {
      response.previous.next = response.next;
    }
    if (response.next == null) {
      queue.last = response.previous;
    } else {
      response.next.previous = response.previous;
    }
    queue.size--;
    response.queue = null;
    response.previous = null;
    response.next = null;
  }
}
