package dev.pulsecache.simulator;

import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Coalescer;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.simulator.environment.SimulatedProcess;
import dev.pulsecache.simulator.model.CallNode;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Drives a {@link Coalescer}, and checks every outcome that it delivers (R11). */
final class CheckedCoalescer {
  /** One read in this many has a higher rank. */
  private static final int HIGH_RANK_PERIOD = 8;

  private record Read(CallNode call, long sequence, int startVersion, Consumer<Outcome> listener) {}

  /** An execution whose outcome is being delivered. */
  private static final class Completion {
    long startSequence;
    int deliveryCount;
  }

  private final class Driver implements Coalescer.Driver<Read> {
    /** A stack, because a delivery may start an execution that completes at once. */
    private final ArrayDeque<Completion> completions = new ArrayDeque<>();

    @Override
    public void start(Coalescer.Execution<Read> execution) {
      CallNode call = execution.getReads().getFirst().call();
      var completion = new Completion();
      completion.startSequence = nextSequence++;
      executor.accept(
          call,
          outcome -> {
            switch (outcome) {
              case CachedResponse saved -> cluster.freshness.trackResponse(process, call, saved);
              case Outcome.Unsaved unsaved -> cluster.coverage.increment(unsaved.reason());
            }
            completions.push(completion);
            coalescer.complete(execution, outcome);
            completions.pop();
          });
    }

    @Override
    public int getRank(Read read) {
      return read.sequence() % HIGH_RANK_PERIOD == 0 ? 1 : 0;
    }

    @Override
    public void deliver(Read read, Outcome outcome) {
      Completion completion = completions.element();
      if (++completion.deliveryCount > 1
          && outcome instanceof Outcome.Unsaved unsaved
          && unsaved.reason() == UnsavedReason.NONDETERMINISTIC) {
        throw new InvariantViolation(
            InvariantViolation.Kind.NONDETERMINISM,
            "%s shared a nondeterministic outcome of %s",
            process,
            read.call().key());
      }
      if (read.sequence() > completion.startSequence) {
        cluster.coverage.increment(Coverage.Path.COALESCED_READ);
        cluster.freshness.checkAnswer(process, read.call(), outcome, read.startVersion());
      }
      read.listener().accept(outcome);
    }
  }

  private final Cluster cluster;
  private final SimulatedProcess process;
  private final BiConsumer<CallNode, Consumer<Outcome>> executor;
  private final Coalescer<Read> coalescer;
  private long nextSequence;

  /** Creates a coalescer whose {@code executor} runs a call and reports its outcome once. */
  CheckedCoalescer(
      Cluster cluster, SimulatedProcess process, BiConsumer<CallNode, Consumer<Outcome>> executor) {
    this.cluster = cluster;
    this.process = process;
    this.executor = executor;
    this.coalescer = new Coalescer<>(process.getClock(), new Driver());
  }

  void submitRead(CallNode call, Consumer<Outcome> listener) {
    coalescer.submit(
        call.key(), new Read(call, nextSequence++, cluster.freshness.getVersion(), listener));
  }

  void tick() {
    coalescer.tick();
  }
}
