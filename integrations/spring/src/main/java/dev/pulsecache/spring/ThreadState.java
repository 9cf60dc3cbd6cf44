package dev.pulsecache.spring;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What one thread is working for, and the receiver of the {@link Agent}'s events. A thread without
 * a state may be working for any method. Confined to its thread.
 */
final class ThreadState {
  private static final ThreadLocal<@Nullable ThreadState> CURRENT = new ThreadLocal<>();

  /** A connection may be closed on another thread. */
  final AtomicInteger openConnectionCount = new AtomicInteger();

  TrackingScope scope = TrackingScope.DETACHED;

  /** Set while a method runs or its result is rendered. */
  @Nullable RecordedInputs inputs;

  /** A run whose method has returned, and whose result Spring MVC is about to render. */
  @Nullable MethodRun unrenderedRun;

  /** Whether the {@link ScopeFilter} will end a run that is never rendered. */
  boolean isInFilterChain;

  /** Whether the handler method has already written a cached response. */
  boolean hasWrittenHit;

  /** Reveals whether a data source passed a statement on to the tracked one. */
  int trackedStatementCount;

  /** The thread-locals that the request has used, or null if its start was not seen. */
  private final @Nullable Set<ThreadLocal<?>> usedThreadLocals;

  private boolean isIoTracked;
  private boolean ignoresEvents;

  private ThreadState(boolean isRequest) {
    usedThreadLocals = isRequest ? Collections.newSetFromMap(new IdentityHashMap<>()) : null;
  }

  static void startRequest() {
    CURRENT.set(new ThreadState(true));
  }

  static void finishRequest() {
    CURRENT.remove();
  }

  static @Nullable ThreadState find() {
    return CURRENT.get();
  }

  /** Runs {@code task} with the thread's state, or with a new one that lasts for this call. */
  static <T extends @Nullable Object, X extends Throwable> T callWithState(StateTask<T, X> task)
      throws X {
    ThreadState state = CURRENT.get();
    if (state != null) {
      return task.call(state);
    }
    state = new ThreadState(false);
    CURRENT.set(state);
    try {
      return task.call(state);
    } finally {
      CURRENT.remove();
    }
  }

  interface StateTask<T extends @Nullable Object, X extends Throwable> {
    T call(ThreadState state) throws X;
  }

  /** Attributes everything that {@code task} does on this thread to {@code taskScope}. */
  static <T extends @Nullable Object, X extends Throwable> T callInScope(
      TrackingScope taskScope, ScopedValue.CallableOp<T, X> task) throws X {
    return callWithState(
        state -> {
          TrackingScope previous = state.scope;
          state.scope = taskScope;
          try {
            return task.call();
          } finally {
            state.scope = previous;
          }
        });
  }

  /** Runs {@code task}, whose I/O and waits the caller accounts for. */
  static <T extends @Nullable Object, X extends Throwable> T callTracked(
      ScopedValue.CallableOp<T, X> task) throws X {
    ThreadState state = CURRENT.get();
    if (state == null || state.isIoTracked) {
      return task.call();
    }
    state.isIoTracked = true;
    try {
      return task.call();
    } finally {
      state.isIoTracked = false;
    }
  }

  /** Runs the starter's own {@code task}, whose reads are no inputs. */
  <T extends @Nullable Object, X extends Throwable> T callUnobserved(
      ScopedValue.CallableOp<T, X> task) throws X {
    boolean previous = ignoresEvents;
    ignoresEvents = true;
    try {
      return task.call();
    } finally {
      ignoresEvents = previous;
    }
  }

  /** Returns false if the value of {@code variable} is left over from an earlier request. */
  boolean mayHaveUsed(ThreadLocal<?> variable) {
    return usedThreadLocals == null || usedThreadLocals.contains(variable);
  }

  /** Returns the inheritable thread-locals that the request has used. */
  List<ThreadLocal<?>> listInheritableVariables() {
    return usedThreadLocals == null
        ? List.of()
        : usedThreadLocals.stream().filter(InheritableThreadLocal.class::isInstance).toList();
  }

  /** Returns whether a new thread would inherit {@code value}. */
  @SuppressWarnings("ReferenceEquality") // Finds the variable that holds this object.
  boolean isInherited(@Nullable Object value) {
    return listInheritableVariables().stream().anyMatch(variable -> variable.get() == value);
  }

  /** Runs inside JDK methods on any thread, so it must be fast and must not throw. */
  @SuppressWarnings("ReferenceEquality") // Ends the recursion through CURRENT.get().
  static void handleEvent(Hook hook, @Nullable Object subject) {
    if (subject == CURRENT) {
      return;
    }
    ThreadState state = CURRENT.get();
    if (state == null) {
      if (hook == Hook.NETWORK_IO && !ServerPorts.isServerConnection(subject) && !isNodeThread()) {
        TrackingScope.countUnattributedOperation();
      }
    } else if (!state.ignoresEvents) {
      state.ignoresEvents = true;
      try {
        state.recordEvent(hook, subject);
      } finally {
        state.ignoresEvents = false;
      }
    }
  }

  private static boolean isNodeThread() {
    Thread thread = Thread.currentThread();
    String name = thread.getName();
    return thread.getClass().getPackageName().equals("dev.pulsecache.transport")
        || name.equals("pulse-postgres-monitor")
        || name.equals("pulse-resolver")
        || name.startsWith("pulse-dns-");
  }

  private void recordEvent(Hook hook, @Nullable Object subject) {
    if (inputs != null) {
      inputs.recordEvent(hook, subject);
    } else if (usedThreadLocals != null && subject instanceof ThreadLocal<?> variable) {
      if (usedThreadLocals.add(variable) && variable instanceof InheritableThreadLocal) {
        var _ = ThreadLocalClassifier.findInput(variable); // Its owner is on the stack only now.
      }
    }
    if (scope.findContext() == null) {
      return;
    }
    switch (hook) {
      case NETWORK_IO -> {
        if (!isIoTracked && !ServerPorts.isServerConnection(subject)) {
          scope.markUncacheable(MissCause.EXTERNAL_CALL);
        }
      }
      case THREAD_EXCHANGE, THREAD_CREATION -> {
        if (!isIoTracked) {
          scope.recordThreadExchange();
        }
      }
      case MDC_READ -> {
        if (scope.inputs != null) {
          scope.inputs.recordMdcRead(subject);
        }
      }
      case BAGGAGE_READ -> scope.markUncacheable(MissCause.BAGGAGE);
      case CACHE_READ -> scope.markUncacheable(MissCause.OTHER_CACHE);
      case CALL_REFUSAL -> scope.markUncacheable(MissCause.REFUSED_CALL);
      default -> {}
    }
  }
}
