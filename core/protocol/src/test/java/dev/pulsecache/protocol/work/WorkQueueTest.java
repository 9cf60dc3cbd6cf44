package dev.pulsecache.protocol.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WorkQueueTest {
  private static final int STEP_LIMIT = 10;

  private final WorkQueue queue = new WorkQueue();
  private final AtomicInteger urgentStepCount = new AtomicInteger();
  private final AtomicInteger otherStepCount = new AtomicInteger();

  private record UrgentTask(WorkQueue.Task task) implements WorkQueue.Task {
    @Override
    public WorkQueue.Priority getPriority() {
      return WorkQueue.Priority.URGENT;
    }

    @Override
    public int run(int stepLimit) {
      return task.run(stepLimit);
    }
  }

  private WorkQueue.Task createUrgentTask(int stepCount) {
    return new UrgentTask(WorkQueue.createScan(stepCount, _ -> urgentStepCount.incrementAndGet()));
  }

  private WorkQueue.Task createOtherTask(int stepCount) {
    return WorkQueue.createScan(stepCount, _ -> otherStepCount.incrementAndGet());
  }

  @Test
  void urgentTaskFinishesInOneSliceBehindAnyBacklog() {
    var sequence = new TaskSequence(queue);
    for (int index = 0; index < 100; index++) {
      sequence.add(createOtherTask(1000));
    }
    sequence.add(createUrgentTask(3));

    queue.runSlice(STEP_LIMIT);

    assertThat(urgentStepCount).hasValue(3);
  }

  @Test
  void urgentBacklogLeavesOtherTasksTheirSteps() {
    queue.add(createUrgentTask(1000));
    queue.add(createOtherTask(1000));

    queue.runSlice(STEP_LIMIT);

    assertThat(otherStepCount).hasValue(STEP_LIMIT);
  }

  @Test
  void actionWaitsForEarlierTasksOfBothKinds() {
    var sequence = new TaskSequence(queue);
    var precedingStepCount = new AtomicInteger();
    sequence.add(createOtherTask(35));
    sequence.add(createUrgentTask(55));
    sequence.runAfterEarlierTasks(
        () -> precedingStepCount.set(otherStepCount.get() + urgentStepCount.get()));

    while (!queue.isEmpty()) {
      queue.runSlice(STEP_LIMIT);
    }

    assertThat(precedingStepCount).hasValue(90);
  }
}
