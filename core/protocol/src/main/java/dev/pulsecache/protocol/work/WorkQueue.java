package dev.pulsecache.protocol.work;

import java.util.ArrayDeque;
import java.util.function.IntConsumer;

/**
 * Work that is done in slices. Tasks take turns, so a large fan-out does not delay a small one, and
 * the next level starts on the first slice while this one continues.
 *
 * <p>Tasks take turns only with those of their priority, which has its own steps in every slice.
 * Any task may be overtaken between two steps, so a required order needs a {@link TaskSequence}.
 */
public final class WorkQueue {
  public enum Priority {
    /** A write waits for the task. */
    URGENT,
    NORMAL,
    /** No lease and no read waits for the task, so it gets no extra steps. */
    BACKGROUND
  }

  public interface Task {
    /** Returns the steps taken. A task that takes fewer than {@code stepLimit} is finished. */
    int run(int stepLimit);

    default Priority getPriority() {
      return Priority.NORMAL;
    }
  }

  private final ArrayDeque<Task> urgentTasks = new ArrayDeque<>();
  private final ArrayDeque<Task> normalTasks = new ArrayDeque<>();
  private final ArrayDeque<Task> backgroundTasks = new ArrayDeque<>();

  public boolean isEmpty() {
    return !hasForegroundTasks() && backgroundTasks.isEmpty();
  }

  public boolean hasForegroundTasks() {
    return !urgentTasks.isEmpty() || !normalTasks.isEmpty();
  }

  public void add(Task task) {
    ArrayDeque<Task> tasks =
        switch (task.getPriority()) {
          case URGENT -> urgentTasks;
          case NORMAL -> normalTasks;
          case BACKGROUND -> backgroundTasks;
        };
    tasks.add(task);
  }

  /**
   * Adds an action that cannot be split, and counts as {@code stepCount} steps. Such actions run in
   * order.
   */
  public void addAction(int stepCount, Runnable action) {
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

  /** Returns a task that passes each slot below {@code slotLimit} to {@code visitor}. */
  public static Task createScan(int slotLimit, IntConsumer visitor) {
    return new Task() {
      private int nextSlot;

      @Override
      public int run(int stepLimit) {
        int stepCount = Math.min(stepLimit, slotLimit - nextSlot);
        for (int step = 0; step < stepCount; step++) {
          visitor.accept(nextSlot++);
        }
        return stepCount;
      }
    };
  }

  public void runSlice(int stepLimit) {
    runSlice(stepLimit, 0);
  }

  /** Gives each foreground priority {@code extraStepCount} steps beyond {@code stepLimit}. */
  public void runSlice(int stepLimit, int extraStepCount) {
    runTasks(urgentTasks, stepLimit + extraStepCount);
    runTasks(normalTasks, stepLimit + extraStepCount);
    runTasks(backgroundTasks, stepLimit);
  }

  private static void runTasks(ArrayDeque<Task> tasks, int stepLimit) {
    int remainingSteps = stepLimit;
    while (remainingSteps > 0 && !tasks.isEmpty()) {
      remainingSteps -= tasks.element().run(remainingSteps);
      Task task = tasks.remove();
      if (remainingSteps <= 0) {
        tasks.add(task);
      }
    }
  }
}
