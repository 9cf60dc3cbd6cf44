package dev.pulsecache.simulator;

import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.ReadSet;
import dev.pulsecache.simulator.environment.SimulatedClock;
import dev.pulsecache.simulator.model.Body;
import dev.pulsecache.simulator.model.CallNode;
import dev.pulsecache.simulator.model.ServiceCall;
import dev.pulsecache.simulator.model.ServiceCall.Trait;
import java.util.List;
import java.util.function.Consumer;

/** One run of the handler that a {@link ServiceCall} describes, up to its save. */
final class SimulatedHandlerRun {
  private static final long EXPIRY_PERIOD_MS = 1500;

  private final ServiceInstance instance;
  private final ServiceCall call;
  private final Consumer<Outcome> listener;
  private final ReadSet readSet;
  private long sum;
  private long expiryNs = Body.NO_EXPIRY;
  private boolean hasFailedInput;
  private boolean hasFallbackInput;
  private int pendingInputCount;

  SimulatedHandlerRun(ServiceInstance instance, ServiceCall call, Consumer<Outcome> listener) {
    this.instance = instance;
    this.call = call;
    this.listener = listener;
    this.readSet = instance.manager.newReadSet();
  }

  void start() {
    if (call.traits().contains(Trait.NONDETERMINISTIC)) {
      readSet.markUnsaved(UnsavedReason.NONDETERMINISTIC);
    }
    if (call.traits().contains(Trait.EXPIRES)) {
      SimulatedClock clock = instance.process.getClock();
      long epochMs = (clock.getEpochMs() / EXPIRY_PERIOD_MS + 1) * EXPIRY_PERIOD_MS;
      readSet.expireAt(Expiry.at(epochMs, clock));
      expiryNs = clock.getTrueTimeNs(epochMs);
    }
    callInputs(call.inputs(), () -> callInputs(call.getConditionalInputs(sum), this::saveOutput));
  }

  private void callInputs(List<CallNode> inputs, Runnable nextStep) {
    if (inputs.isEmpty()) {
      nextStep.run();
      return;
    }
    pendingInputCount = inputs.size();
    for (CallNode input : inputs) {
      instance.callDependency(
          input,
          outcome -> {
            consumeInput(input, outcome);
            if (--pendingInputCount == 0) {
              instance.scheduleHandlerStep(nextStep);
            }
          });
    }
  }

  private void consumeInput(CallNode input, Outcome outcome) {
    readSet.add(outcome);
    if (Body.isExternal(outcome)) {
      instance.cluster.coverage.increment(Coverage.Path.EXTERNAL_READ);
      sum += instance.cluster.freshness.getCommittedState().getValue(input);
    } else if (outcome.status().isCacheable()) {
      Body body = Body.decode(outcome.body());
      sum += body.value();
      expiryNs = Math.min(expiryNs, body.expiryNs());
      hasFallbackInput |= body.value() == Body.FALLBACK;
    } else {
      hasFailedInput = true;
    }
  }

  private void saveOutput() {
    boolean isFailed = hasFailedInput && !call.traits().contains(Trait.CATCHES_ERRORS);
    instance.cluster.coverage.incrementIf(hasFailedInput && !isFailed, Coverage.Path.CAUGHT_ERROR);
    long value = hasFailedInput || hasFallbackInput ? Body.FALLBACK : call.getOutput(sum);
    byte[] body = new Body(value, expiryNs).encode(call);
    listener.accept(
        instance.manager.save(call.key(), isFailed ? Status.FAILED : Status.OK, body, readSet));
  }
}
