package dev.pulsecache.runtime.call;

import static org.awaitility.Awaitility.await;

import dev.pulsecache.protocol.manager.Outcome;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class DeadlineListTest {
  private static final class TestOperation implements DeadlineList.Operation {
    boolean isDone;

    @Override
    public long getDeadlineNs() {
      return 5_000_000_000L;
    }

    @Override
    public boolean isDone() {
      return isDone;
    }

    @Override
    public void complete(Outcome outcome) {
      isDone = true;
    }
  }

  private final DeadlineList list = new DeadlineList();

  @Test
  void releasesAFinishedOperationOfABurstBeforeItsDeadline() {
    var reference = addOperation();
    for (int index = 0; index < 100; index++) {
      var _ = addOperation();
    }
    list.expireOverdue(0);
    reference.get().isDone = true;

    list.expireOverdue(20_000_000);

    await()
        .until(
            () -> {
              System.gc();
              return reference.refersTo(null);
            });
  }

  private WeakReference<TestOperation> addOperation() {
    var operation = new TestOperation();
    list.add(operation);
    return new WeakReference<>(operation);
  }
}
