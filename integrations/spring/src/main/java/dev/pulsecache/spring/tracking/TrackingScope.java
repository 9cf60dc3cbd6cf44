package dev.pulsecache.spring.tracking;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.determinism.CodePolicy;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.spring.shared.FieldReads;
import dev.pulsecache.spring.shared.RunChecker;
import dev.pulsecache.spring.shared.SharedField;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The result to which the queries, calls and I/O of one or more threads are attributed.
 * Thread-safe.
 *
 * <p>A thread without a scope may be working for any result. Each of its operations increments a
 * counter. A result is not saved if it involved another thread and that counter changed.
 */
public final class TrackingScope {
  /** A task ends shortly after it has delivered its result, and the waiter may preempt it. */
  private static final long TASK_END_TIMEOUT_NS = 5_000_000;

  private static final AtomicLong unattributedOperationCount = new AtomicLong();

  /** The number of scopes that have used an unknown executor, and of those that have closed. */
  private static final AtomicLong sharingScopeCount = new AtomicLong();

  private static final AtomicLong closedSharingScopeCount = new AtomicLong();

  /** The scope of work that is known to belong to no cached result. */
  public static final TrackingScope DETACHED = new TrackingScope();

  static {
    DETACHED.close();
  }

  private final long startNs = System.nanoTime();

  /** Whether the result may be saved. For a forwarded request, its controller method decides. */
  public volatile boolean isCacheable;

  /** Whether the method or its rendering runs, rather than the filters of a forwarded request. */
  public volatile boolean isInMethod;

  /** The arguments of a forwarded request's method, if they have an encoding. */
  public volatile @Nullable String encodedArguments;

  /** Null unless the scope is that of a method with its own key. */
  public volatile @Nullable RecordedInputs inputs;

  /**
   * Set by the method that makes a forwarded request cacheable. It gets {@link #close}'s result.
   */
  public volatile Consumer<@Nullable MissCause> causeListener = _ -> {};

  /**
   * What the code around a forwarded request's method has read, and the ids that it has created.
   */
  public final VolatileReads filterReads = new VolatileReads(this);

  public final List<String> filterIds = new CopyOnWriteArrayList<>();

  public final FieldReads fieldReads = new FieldReads();

  /** Null if the scope never had a context. */
  private final @Nullable RunChecker checker;

  /** Set by the method that makes a forwarded request cacheable. It runs after the response. */
  public volatile Runnable finalCheck = () -> {};

  private final long initialOperationCount = unattributedOperationCount.get();
  private final long initialClosedSharingCount = closedSharingScopeCount.get();
  private final AtomicReference<@Nullable MissCause> cause = new AtomicReference<>();
  private volatile @Nullable IntegrationContext context;
  private final VolatileReads volatileReads = new VolatileReads(this);
  private volatile boolean usesOtherThread;
  private volatile boolean hasAwaitedResult;
  private volatile boolean hasVolatileInput;
  private volatile boolean isClosed;

  @GuardedBy("this")
  private boolean usesUnknownExecutor;

  @GuardedBy("this")
  private final List<Object> futures = new ArrayList<>();

  /** The requests that HTTP clients have started, and that no link has carried yet. */
  @GuardedBy("this")
  private int unroutedRequestCount;

  /** Null until a task is submitted. */
  @GuardedBy("this")
  private @Nullable Set<ScopedTask> unfinishedTasks;

  /** The time from {@link #startNs} until the first of the run's timers is due. */
  @GuardedBy("this")
  private long timerOffsetNs = Long.MAX_VALUE;

  /** Creates the scope of work whose result is not saved. */
  public TrackingScope() {
    checker = null;
  }

  public TrackingScope(IntegrationContext context, CodePolicy policy, boolean isCacheable) {
    checker = new RunChecker(this, policy);
    this.context = context;
    this.isCacheable = isCacheable;
    this.isInMethod = isCacheable;
  }

  static void countUnattributedOperation() {
    unattributedOperationCount.incrementAndGet();
  }

  /** Returns the scope of an operation that the current thread is about to start. */
  public static TrackingScope attributeOperation() {
    ThreadState state = ThreadState.find();
    if (state == null || state.isUnattributed()) {
      countUnattributedOperation();
      return DETACHED;
    }
    return state.scope;
  }

  /** Returns false if the scope has closed. */
  @CanIgnoreReturnValue
  synchronized boolean addTask(ScopedTask task) {
    if (isClosed) {
      return false;
    } else if (unfinishedTasks == null) {
      unfinishedTasks = new HashSet<>();
    }
    usesOtherThread = true;
    return unfinishedTasks.add(task);
  }

  synchronized void removeTask(ScopedTask task) {
    if (unfinishedTasks != null && unfinishedTasks.remove(task)) {
      notifyAll();
    }
  }

  /** Such an executor may run the queued tasks of other scopes inside a task of this one. */
  synchronized void recordUnknownExecutor() {
    if (!isClosed && !usesUnknownExecutor) {
      usesUnknownExecutor = true;
      sharingScopeCount.incrementAndGet();
    }
  }

  /** Makes this scope the owner of a new future or latch. */
  synchronized void addFuture(Object future) {
    if (!isClosed) {
      futures.add(future);
      FutureOwners.addFuture(future, this);
    }
  }

  /** Records that a thread outside this scope has completed one of its futures. */
  synchronized void recordForeignCompletion() {
    checkTimers();
    markUncacheable(MissCause.UNTRACKED_THREAD);
  }

  @GuardedBy("this")
  private void checkTimers() {
    if (System.nanoTime() - startNs >= timerOffsetNs) {
      markUncacheable(MissCause.createFallback("outlasted one of its timers"));
    }
  }

  /** A scope without tasks can only be waiting for work that it does not track. */
  synchronized void recordResultWait() {
    if (unfinishedTasks == null) {
      markUncacheable(MissCause.UNTRACKED_THREAD);
    }
    hasAwaitedResult = true;
  }

  /** A timer that is due before the scope closes may have replaced a result by a fallback. */
  synchronized void recordTimer(long nowNs, long delayNs) {
    long elapsedNs = nowNs - startNs;
    timerOffsetNs = elapsedNs + Math.min(timerOffsetNs - elapsedNs, delayNs);
  }

  /** Prevents the save unless {@link #recordLinkRequest} follows, whether or not I/O does. */
  synchronized void recordClientRequest(ThreadState thread) {
    unroutedRequestCount++;
    thread.clientRequests.push(false);
  }

  /**
   * Records that a link carries the request that an HTTP client is executing on this thread. A
   * retry may repeat this call, which then accounts for no other request.
   */
  public synchronized void recordLinkRequest() {
    ThreadState thread = ThreadState.find();
    if (thread != null && Boolean.FALSE.equals(thread.clientRequests.peek())) {
      thread.clientRequests.pop();
      thread.clientRequests.push(true);
      unroutedRequestCount--;
    }
  }

  private synchronized boolean hasUnroutedRequest() {
    return unroutedRequestCount > 0;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns null once the result is complete, or known not to be saved. */
  public @Nullable IntegrationContext findContext() {
    return cause.get() == null ? context : null;
  }

  /** Returns why the code before a forwarded request's method prevents a save, or null. */
  public @Nullable MissCause findFilterCause() {
    MissCause firstCause = cause.get();
    if (firstCause != null) {
      return firstCause;
    }
    return hasUnroutedRequest() ? MissCause.EXTERNAL_CALL : filterReads.findCause();
  }

  /** Returns the context for calls, which also applies the cache mode, until the scope closes. */
  public @Nullable IntegrationContext findCallContext() {
    return context;
  }

  /** Prevents the save. The first cause is the one reported. */
  public void markUncacheable(MissCause newCause) {
    if (context != null) {
      cause.compareAndSet(null, newCause);
      getChecker().stopChecks();
    }
  }

  /** The scope must have had a context. */
  public RunChecker getChecker() {
    return requireNonNull(checker);
  }

  /** Checks the application's code on the current thread until the result is closed. */
  CheckedRun.Activation enterRun() {
    return checker == null ? CheckedRun.suspend() : checker.enterRun();
  }

  /** Makes the enclosing method account for the inputs of a nested one that set no expiry. */
  public void recordNestedReads(VolatileReads reads) {
    MissCause inputCause = reads.findCause();
    if (inputCause != null) {
      recordVolatileInput(inputCause);
    }
  }

  /** Prevents the save if a field that the run has read has changed since. */
  public void checkFields() {
    SharedField changedField = findContext() == null ? null : fieldReads.findChangedField();
    if (changedField != null) {
      markUncacheable(MissCause.createChangedState(changedField.getName()));
    }
  }

  void recordThreadExchange() {
    usesOtherThread = true;
  }

  /** Prevents the save unless the application sets an expiry, which accounts for that input. */
  public void recordVolatileInput(MissCause inputCause) {
    hasVolatileInput = true;
    getVolatileReads().addCause(inputCause);
  }

  /** Prevents the save whatever the expiry, but lets the checks find the run's further causes. */
  public void recordUnlistedInput(MissCause inputCause) {
    (isInMethod ? volatileReads : filterReads).addUnlistedCause(inputCause);
  }

  private VolatileReads getVolatileReads() {
    ThreadState thread = ThreadState.find();
    VolatileReads nested = thread == null ? null : thread.nestedReads;
    if (nested != null && nested.scope.equals(this)) {
      return nested;
    }
    return isInMethod ? volatileReads : filterReads;
  }

  /** Applies {@code PulseCache.expireAt}, which also accounts for the volatile inputs. */
  public void expireAt(Instant instant) {
    getVolatileReads().hasDeclaredExpiry = true;
    limitLifetime(instant);
  }

  /** Applies a lifetime that permits nothing, such as that of a response header. */
  public synchronized void limitLifetime(Instant instant) {
    if (context != null) {
      context.expireAt(instant);
    }
  }

  /** Applies a precautionary lifetime, during which the audit still compares the result. */
  public synchronized void limitLifetime(Duration lifetime) {
    if (context != null) {
      context.limitLifetime(lifetime);
    }
  }

  @GuardedBy("this")
  private boolean awaitTasks(Set<ScopedTask> tasks) {
    long deadlineNs = System.nanoTime() + (hasAwaitedResult ? TASK_END_TIMEOUT_NS : 0);
    while (tasks.stream().anyMatch(ScopedTask::isUnfinished)) {
      long remainingNs = deadlineNs - System.nanoTime();
      if (remainingNs <= 0) {
        return false;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNs);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return false;
      }
    }
    return true;
  }

  /** Returns why the result must not be saved, or null. */
  @CanIgnoreReturnValue
  public synchronized @Nullable MissCause close() {
    checkTimers();
    if (Agent.getFailure() != null) {
      markUncacheable(MissCause.createAgentFailure()); // A class may have loaded during the run.
    }
    if (unfinishedTasks != null) {
      if (findContext() != null && !awaitTasks(unfinishedTasks)) {
        markUncacheable(MissCause.UNFINISHED_TASK);
      }
      unfinishedTasks.forEach(ScopedTask::unregister);
    }
    if (hasUnroutedRequest()) {
      markUncacheable(MissCause.EXTERNAL_CALL);
    }
    if (usesOtherThread && unattributedOperationCount.get() != initialOperationCount) {
      markUncacheable(MissCause.OTHER_THREAD);
    }
    int ownCount = usesUnknownExecutor ? 1 : 0;
    if (usesOtherThread && sharingScopeCount.get() - initialClosedSharingCount > ownCount) {
      markUncacheable(MissCause.SHARED_EXECUTOR);
    }
    for (VolatileReads reads : List.of(volatileReads, filterReads)) {
      MissCause inputCause = reads.findCause();
      if (inputCause != null) {
        markUncacheable(inputCause);
      }
    }
    IntegrationContext openContext = findContext();
    if (hasVolatileInput && openContext != null && !openContext.usesCache()) {
      openContext.markUnsaved(UnsavedReason.ERROR); // An audit must not compare such an output.
    }
    if (usesUnknownExecutor && !isClosed) {
      closedSharingScopeCount.incrementAndGet();
    }
    futures.forEach(FutureOwners::removeFuture);
    if (checker != null) {
      checker.stopChecks();
    }
    isClosed = true;
    context = null;
    return cause.get();
  }
}
