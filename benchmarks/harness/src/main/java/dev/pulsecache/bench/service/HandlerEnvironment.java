package dev.pulsecache.bench.service;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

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
      };

  void consumeCpu(long durationNs);

  void sleep(long durationNs) throws InterruptedException;

  long drawRandom();
}
