package dev.pulsecache.bench.service;

import dev.pulsecache.checker.history.Witness;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The time and randomness of workload handlers, which a simulation replaces. */
public interface HandlerEnvironment {
  HandlerEnvironment SYSTEM =
      new HandlerEnvironment() {
        @Override
        public void consumeCpu(long durationNs) {
          CpuWork.consumeCpu(durationNs);
        }

        @Override
        public void sleep(long durationNs) throws InterruptedException {
          TimeUnit.NANOSECONDS.sleep(durationNs);
        }

        @Override
        public long drawRandom() {
          return ThreadLocalRandom.current().nextLong();
        }

        @Override
        public Consumer<Witness.Put> startPut() {
          long startNs = System.nanoTime();
          return put -> PutLog.INSTANCE.addPut(put, startNs);
        }
      };

  void consumeCpu(long durationNs);

  void sleep(long durationNs) throws InterruptedException;

  long drawRandom();

  /** Call it before a put is sent. The result takes that put once it is acknowledged. */
  default Consumer<Witness.Put> startPut() {
    return _ -> {};
  }
}
