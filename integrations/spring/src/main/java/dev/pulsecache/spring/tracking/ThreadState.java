package dev.pulsecache.spring.tracking;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.spring.method.MethodRun;
import dev.pulsecache.spring.web.ForwardedRequest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one thread is working for. A thread without a state may be working for any method. Confined
 * to its thread.
 */
public final class ThreadState {
  private static final ThreadLocal<@Nullable ThreadState> CURRENT = new ThreadLocal<>();

  public TrackingScope scope = TrackingScope.DETACHED;

  /** Set while a method runs or its result is rendered. */
  public @Nullable RecordedInputs inputs;

  /** Set while a cacheable method runs inside another. */
  public @Nullable VolatileReads nestedReads;

  /** A run whose method has returned, and whose result Spring MVC is about to render. */
  public @Nullable MethodRun unrenderedRun;

  /** Whether the {@code ScopeFilter} will end a run that is never rendered. */
  public boolean isInFilterChain;

  /** The cached response that Spring MVC is about to write. */
  public @Nullable HttpMessage unwrittenHit;

  /** The request, if another service has sent it. */
  public @Nullable ForwardedRequest forwardedRequest;

  /** Reveals whether a data source passed a statement on to the tracked one. */
  public int trackedStatementCount;

  /** The task that the thread runs, if a thread with a state submitted it. */
  public final @Nullable ScopedTask task;

  /** What the request's earlier runs have left on this thread. */
  final List<SideEffects.Observation> observations = new ArrayList<>();

  /**
   * For each request that a client is executing in a run, innermost first, whether a link has
   * carried it. One that has thrown an exception stays.
   */
  final Deque<Boolean> clientRequests = new ArrayDeque<>(0);

  /** Set during an operation whose I/O, waits and exceptions its caller accounts for. */
  boolean isIoTracked;

  /** The timeout of the wait in progress, or 0, and the time at which it started. */
  long waitTimeoutNs;

  long waitStartNs;

  boolean ignoresEvents;

  /** Lasts from {@link #startScope} until {@link #close}. */
  private CheckedRun.@Nullable Activation activation;

  private boolean isInValve;
  private final List<Connection> connections = new ArrayList<>();
  private final boolean isRequest;
  private final @Nullable ThreadState previous = CURRENT.get();
  private final Set<ThreadLocal<?>> usedThreadLocals =
      Collections.newSetFromMap(new IdentityHashMap<>());

  /** The thread-locals whose values a forwarded request's run has set or checked. */
  private @Nullable Set<ThreadLocal<?>> checkedThreadLocals;

  private ThreadState(boolean isRequest, @Nullable ScopedTask task) {
    this.isRequest = isRequest;
    this.task = task;
  }

  /** Keeps a state that the {@code RequestValve} has started. */
  public static void startRequest(boolean isInValve) {
    ThreadState state = CURRENT.get();
    if (state == null || !state.isInValve) {
      finishRequest(); // An asynchronous request ends on another thread.
      state = new ThreadState(true, null);
      state.isInValve = isInValve;
      CURRENT.set(state);
    }
  }

  public static void finishRequest() {
    ThreadState state = CURRENT.get();
    if (state != null && state.isRequest) {
      state.close();
    }
  }

  static void startTask(ScopedTask task) {
    var state = new ThreadState(false, task);
    CURRENT.set(state);
    state.startScope(task.scope);
  }

  /** Attributes all further work of this state to {@code newScope}. */
  public void startScope(TrackingScope newScope) {
    scope = newScope;
    activation = newScope.enterRun();
  }

  /** Restores the state that the thread had before this one. */
  void close() {
    if (activation != null) {
      activation.close();
    }
    CURRENT.set(previous);
    for (SideEffects.Observation observation : observations) {
      observation.close();
    }
  }

  @SuppressWarnings("ReferenceEquality") // Thread-locals are compared by identity.
  static boolean isOwnVariable(@Nullable Object variable) {
    return variable == CURRENT;
  }

  public static @Nullable ThreadState find() {
    return CURRENT.get();
  }

  /** Runs {@code task} with the thread's state, or with a new one that lasts for this call. */
  public static <T extends @Nullable Object, X extends Throwable> T callWithState(
      StateTask<T, X> task) throws X {
    ThreadState state = CURRENT.get();
    if (state != null) {
      return task.call(state);
    }
    state = new ThreadState(false, null);
    CURRENT.set(state);
    try {
      return task.call(state);
    } finally {
      state.close();
    }
  }

  public interface StateTask<T extends @Nullable Object, X extends Throwable> {
    T call(ThreadState state) throws X;
  }

  /** Attributes everything that {@code task} does on this thread to {@code taskScope}. */
  public static <T extends @Nullable Object, X extends Throwable> T callInScope(
      TrackingScope taskScope, ScopedValue.CallableOp<T, X> task) throws X {
    return callWithState(
        state -> {
          TrackingScope previous = state.scope;
          state.scope = taskScope;
          try (var _ = taskScope.enterRun()) {
            return task.call();
          } finally {
            state.scope = previous;
          }
        });
  }

  /** Runs {@code task}, whose I/O and waits the caller accounts for. */
  public static <T extends @Nullable Object, X extends Throwable> T callTracked(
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
  public <T extends @Nullable Object, X extends Throwable> T callUnobserved(
      ScopedValue.CallableOp<T, X> task) throws X {
    boolean previous = ignoresEvents;
    ignoresEvents = true;
    try (var _ = CheckedRun.suspend()) {
      return task.call();
    } finally {
      ignoresEvents = previous;
    }
  }

  /** Discards a result that an exception or another return value handler has intercepted. */
  public void discardPendingResult() {
    unwrittenHit = null;
    if (unrenderedRun != null) {
      unrenderedRun.abort(MissCause.NOT_RENDERED);
      unrenderedRun = null;
    }
  }

  /** Runs the application's {@code task} from inside a listener. */
  void runObserved(Runnable task) {
    ignoresEvents = false;
    try {
      task.run();
    } finally {
      ignoresEvents = true;
    }
  }

  public void addConnection(Connection connection) {
    connections.removeIf(ThreadState::isClosed);
    connections.add(connection);
  }

  boolean hasOpenConnection() {
    connections.removeIf(ThreadState::isClosed);
    return !connections.isEmpty();
  }

  private static boolean isClosed(Connection connection) {
    try {
      return connection.isClosed();
    } catch (SQLException _) {
      return false;
    }
  }

  /** Returns whether the thread runs a task that has outlived its scope and may work for others. */
  boolean isUnattributed() {
    return task != null && !task.isExclusive && task.scope.equals(scope) && scope.isClosed();
  }

  /** Returns whether a task that is submitted now belongs to {@link #scope}. */
  boolean propagatesScope() {
    return !ignoresEvents && !isIoTracked && !scope.isClosed();
  }

  /** Returns whether this is the first use of {@code variable} by the request or task. */
  @CanIgnoreReturnValue
  boolean recordUse(ThreadLocal<?> variable) {
    return usedThreadLocals.add(variable);
  }

  /** Like {@link #recordUse}, but counts only the uses by a forwarded request's run. */
  boolean recordCheckedUse(ThreadLocal<?> variable) {
    if (checkedThreadLocals == null) {
      checkedThreadLocals = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    return checkedThreadLocals.add(variable);
  }

  /**
   * Returns false if the value of {@code variable} is left over from an earlier request. Only a
   * state that the {@code RequestValve} started has observed the whole request.
   */
  boolean mayHaveUsed(ThreadLocal<?> variable) {
    return !isInValve || usedThreadLocals.contains(variable);
  }

  /** Returns whether a new thread would inherit {@code value}. */
  @SuppressWarnings("ReferenceEquality") // Finds the variable that holds this object.
  public boolean isInherited(@Nullable Object value) {
    for (ThreadLocal<?> variable : List.copyOf(usedThreadLocals)) {
      if (variable instanceof InheritableThreadLocal && variable.get() == value) {
        return true;
      }
    }
    return false;
  }
}
