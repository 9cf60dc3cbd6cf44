package dev.pulsecache.protocol.work;

import java.util.ArrayDeque;

/**
 * Orders some tasks of a {@link WorkQueue}, such as those of one link. A task that waits for
 * earlier ones waits only for those of its own sequence, so a large fan-out on one link does not
 * delay the leases of the others.
 */
public final class TaskSequence {
  private final class Element implements WorkQueue.Task {
    final WorkQueue.Task task;

    /** Whether the task takes no steps, so that it runs without entering the queue. */
    final boolean isAction;

    boolean isStarted;
    boolean isFinished;

    Element(WorkQueue.Task task, boolean isAction) {
      this.task = task;
      this.isAction = isAction;
    }

    void start() {
      isStarted = true;
      queue.add(this);
    }

    @Override
    public WorkQueue.Priority getPriority() {
      return task.getPriority();
    }

    @Override
    public int run(int stepLimit) {
      int stepCount = task.run(stepLimit);
      isFinished = stepCount < stepLimit;
      advance();
      return stepCount;
    }
  }

  private final WorkQueue queue;
  private final ArrayDeque<Element> elements = new ArrayDeque<>(0);

  public TaskSequence(WorkQueue queue) {
    this.queue = queue;
  }

  /** Starts {@code task} without waiting for earlier ones. */
  public void add(WorkQueue.Task task) {
    elements.add(new Element(task, false));
    elements.getLast().start();
  }

  /** Starts {@code task} once all earlier tasks and actions have finished. */
  public void addAfterEarlierTasks(WorkQueue.Task task) {
    elements.add(new Element(task, false));
    advance();
  }

  /** Runs {@code action} once all earlier tasks and actions have finished, possibly at once. */
  public void runAfterEarlierTasks(Runnable action) {
    elements.add(
        new Element(
            _ -> {
              action.run();
              return 0;
            },
            true));
    advance();
  }

  private void advance() {
    while (!elements.isEmpty()) {
      Element first = elements.element();
      if (first.isAction) {
        elements.remove().task.run(0);
      } else if (first.isFinished) {
        elements.remove();
      } else if (first.isStarted) {
        return;
      } else {
        first.start();
      }
    }
  }
}
