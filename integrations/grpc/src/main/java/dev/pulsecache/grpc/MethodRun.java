package dev.pulsecache.grpc;

import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.IntegrationContext;
import org.jspecify.annotations.Nullable;

/** One run of a cacheable method, to which the calls of its threads belong. Thread-safe. */
final class MethodRun {
  private static final ScopedValue<MethodRun> CURRENT = ScopedValue.newInstance();

  final IntegrationContext context;
  private final CheckedRun checks;
  private final Thread handlerThread = Thread.currentThread();
  private volatile boolean isFinished;

  /** Called on the handler's thread. */
  MethodRun(IntegrationContext context, CheckedRun checks) {
    this.context = context;
    this.checks = checks;
  }

  static @Nullable MethodRun findCurrent() {
    return CURRENT.isBound() && !CURRENT.get().isFinished ? CURRENT.get() : null;
  }

  /** Runs the application's code, on any thread, with the checks of this run. */
  void runChecked(Runnable code) {
    try (var _ = checks.enter()) {
      ScopedValue.where(CURRENT, this).run(code);
    }
  }

  /** Prevents the save of the response, unless the method has responded already. */
  synchronized void markUnsaved(UnsavedReason reason, String detail) {
    if (!isFinished) {
      context.markUnsaved(reason, detail);
    }
  }

  boolean isHandlerThread() {
    return handlerThread.equals(Thread.currentThread());
  }

  synchronized void finish() {
    isFinished = true;
  }
}
