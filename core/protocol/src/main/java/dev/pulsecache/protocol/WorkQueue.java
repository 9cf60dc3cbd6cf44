package dev.pulsecache.protocol;

import java.util.ArrayDeque;
import java.util.function.IntConsumer;

/**
 * Work that is done in slices. Tasks take turns, so a large fan-out does not delay a small one, and
 * the next level starts on the first slice while this one continues.
 */
final class WorkQueue {
  interface Task {
    /** Returns the steps taken. A task that takes fewer than {@code stepLimit} is finished. */
    int run(int stepLimit);
  }

  private record NumberedTask(long sequence, Task task) {}

  private record Fence(long sequence, Runnable action) {}

  private final ArrayDeque<NumberedTask> tasks = new ArrayDeque<>();
  private final ArrayDeque<Fence> fences = new ArrayDeque<>();
  private long nextSequence;

  boolean isEmpty() {
    return tasks.isEmpty() && fences.isEmpty();
  }

  void add(Task task) {
    tasks.add(new NumberedTask(nextSequence++, task));
  }

  /**
   * Adds an action that cannot be split, and counts as {@code stepCount} steps. Such actions run in
   * order.
   */
  void addAction(int stepCount, Runnable action) {
    add(
        new Task() {
          private boolean hasRun;

          @Override
          public int run(int stepLimit) {
            if (hasRun) {
              return 0;
            }
            hasRun = true;
            action.run();
            return Math.min(stepCount, stepLimit);
          }
        });
  }

  /** Adds a task that passes each slot below {@code slotLimit} to {@code visitor}. */
  void addScan(int slotLimit, IntConsumer visitor) {
    add(
        new Task() {
          private int nextSlot;

          @Override
          public int run(int stepLimit) {
            int stepCount = Math.min(stepLimit, slotLimit - nextSlot);
            for (int step = 0; step < stepCount; step++) {
              visitor.accept(nextSlot++);
            }
            return stepCount;
          }
        });
  }

  /** Runs {@code action} once all earlier tasks and actions have finished, possibly at once. */
  void runAfterEarlierTasks(Runnable action) {
    if (isEmpty()) {
      action.run();
    } else {
      fences.add(new Fence(nextSequence++, action));
    }
  }

  void runSlice(int stepLimit) {
    int remainingSteps = stepLimit;
    while (remainingSteps > 0 && !tasks.isEmpty()) {
      remainingSteps -= tasks.element().task().run(remainingSteps);
      NumberedTask task = tasks.remove();
      if (remainingSteps <= 0) {
        tasks.add(task);
      }
    }
    while (!fences.isEmpty() && !hasTaskBefore(fences.element().sequence())) {
      fences.remove().action().run();
    }
  }

  private boolean hasTaskBefore(long sequence) {
    for (NumberedTask task : tasks) {
      if (task.sequence() < sequence) {
        return true;
      }
    }
    return false;
  }
}
