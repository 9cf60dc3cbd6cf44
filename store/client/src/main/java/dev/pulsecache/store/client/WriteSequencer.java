package dev.pulsecache.store.client;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Key;
import dev.pulsecache.runtime.call.CallScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a handler's later writes of a row from overtaking a {@link RetriedCommit}.
 *
 * <p>A write that shares a key with such a commit, or with a queued write, is queued. If the key's
 * row can decide either write, it waits for the earlier one's outcome. Otherwise it waits only
 * until the earlier one's last attempt is sent. A queued commit with such a successor reads its
 * rows first, so that it needs one attempt, and any number of batches that put one shared key take
 * a constant number of round trips. Two expectations of a key, or two updates, keep only the order
 * of their first attempts.
 *
 * <p>Writes advance in {@link CallFuture#join} and when the handler returns. Thread-safe: this
 * object's lock guards the entries, and no thread waits while it holds the lock.
 */
final class WriteSequencer {
  private enum Stage {
    FIRST_ATTEMPT,
    LAST_ATTEMPT,
    OUTCOME
  }

  /** How a write uses one key. {@code type} is {@link Batch.Put} for a mix of operations too. */
  private record Access(Class<?> type, boolean testsRow) {
    Access combineWith(Access other) {
      return new Access(type == other.type ? type : Batch.Put.class, testsRow || other.testsRow);
    }
  }

  private record KeyUse(Entry<?> entry, Access access) {}

  /** Delays the first attempt until {@code entry} has reached {@code stage}. */
  private record Dependency(Entry<?> entry, Stage stage, boolean delaysReads) {
    boolean isSatisfied() {
      return switch (stage) {
        case FIRST_ATTEMPT -> !entry.write.isQueued();
        case LAST_ATTEMPT -> entry.write.isLastAttemptSent();
        case OUTCOME -> entry.write.hasOutcome();
      };
    }
  }

  private final ScopedStore store;
  private final CallScope scope;

  /** For each key, its last put, or its last run of expectations or of updates. */
  private final Map<Key<?>, List<KeyUse>> lastUsesByKey = new HashMap<>();

  /** In the order of their start. */
  private final List<Entry<?>> unfinishedEntries = new ArrayList<>();

  /** The writes that needed no entry. Like {@link #hasEntries}, it needs no lock. */
  private final Map<Key<?>, CallFuture<?>> lastDirectWritesByKey = new ConcurrentHashMap<>();

  private volatile boolean hasEntries;

  WriteSequencer(ScopedStore store, CallScope scope) {
    this.store = store;
    this.scope = scope;
  }

  /** Starts a write that {@code sender} sends: once if {@code commit} is null. Never waits. */
  <R> CallFuture<R> startWrite(
      List<Batch.Operation> operations,
      Supplier<CallFuture<R>> sender,
      @Nullable RetriedCommit commit) {
    if (commit == null && !hasEntries) {
      return sendDirectly(operations, sender);
    }
    scope.checkOpen();
    Map<Key<?>, Access> accesses = new HashMap<>();
    for (Batch.Operation operation : operations) {
      boolean testsRow = operation instanceof Batch.Expect || RetriedCommit.testsRow(operation);
      accesses.merge(
          operation.key(), new Access(operation.getClass(), testsRow), Access::combineWith);
    }
    synchronized (this) {
      var entry = new Entry<>(new SequencedWrite<>(store, scope, sender, commit));
      accesses.forEach(entry::addDependencies);
      if (entry.dependencies.isEmpty()) {
        if (commit == null) {
          return sendDirectly(operations, sender);
        }
        entry.write.sendAttempt();
      } else if (commit != null) {
        commit.listKeys().stream()
            .map(lastDirectWritesByKey::get)
            .filter(Objects::nonNull)
            .forEach(entry.write.earlierWrites::add);
      }
      accesses.forEach(entry::recordUse);
      unfinishedEntries.add(entry);
      hasEntries = true;
      scope.getEffects().addDeferredCall(entry::finish);
      return entry;
    }
  }

  private <R> CallFuture<R> sendDirectly(
      List<Batch.Operation> operations, Supplier<CallFuture<R>> sender) {
    CallFuture<R> write = sender.get();
    operations.forEach(operation -> lastDirectWritesByKey.put(operation.key(), write));
    return write;
  }

  private static boolean continuesRun(List<KeyUse> uses, Access access) {
    return access.type != Batch.Put.class
        && !uses.isEmpty()
        && uses.getLast().access.type == access.type;
  }

  /** Returns the calls to wait for, or null once {@code entry} has an outcome. */
  private synchronized @Nullable List<CallFuture<?>> advanceUntilWait(Entry<?> entry) {
    boolean hasAdvanced = entry.tryAdvance();
    if (!entry.write.hasOutcome() && (hasAdvanced || entry.write.isQueued())) {
      // Otherwise parallel writes would take their steps one at a time.
      unfinishedEntries.forEach(Entry::tryAdvance);
      unfinishedEntries.removeIf(other -> other.write.hasOutcome());
    }
    if (entry.write.hasOutcome()) {
      return null;
    }
    List<CallFuture<?>> calls = new ArrayList<>(entry.write.listCalls());
    for (Entry<?> blocked = entry; !blocked.dependencies.isEmpty(); ) {
      blocked = blocked.dependencies.getLast().entry;
      calls.addAll(blocked.write.listCalls());
    }
    return calls;
  }

  private final class Entry<R> implements CallFuture<R> {
    final SequencedWrite<R> write;
    final List<Dependency> dependencies = new ArrayList<>();
    private volatile boolean isJoined;

    Entry(SequencedWrite<R> write) {
      this.write = write;
    }

    void addDependencies(Key<?> key, Access access) {
      List<KeyUse> uses = lastUsesByKey.getOrDefault(key, List.of());
      if (continuesRun(uses, access)) {
        // The first write of the run waits for all writes before it.
        addDependency(new Dependency(uses.getFirst().entry, Stage.FIRST_ATTEMPT, access.testsRow));
        addDependency(new Dependency(uses.getLast().entry, Stage.FIRST_ATTEMPT, false));
        return;
      }
      for (KeyUse use : uses) {
        boolean testsRow = access.testsRow || use.access.testsRow;
        addDependency(
            new Dependency(use.entry, testsRow ? Stage.OUTCOME : Stage.LAST_ATTEMPT, testsRow));
      }
    }

    private void addDependency(Dependency dependency) {
      if (!dependency.isSatisfied()) {
        dependencies.add(dependency);
        dependency.entry.write.hasPipelinedSuccessor |= dependency.stage == Stage.LAST_ATTEMPT;
      }
    }

    void recordUse(Key<?> key, Access access) {
      List<KeyUse> uses = lastUsesByKey.computeIfAbsent(key, _ -> new ArrayList<>(1));
      if (!continuesRun(uses, access)) {
        uses.clear();
      }
      uses.add(new KeyUse(this, access));
    }

    /** Takes every step that needs no wait, and returns whether there was one. */
    @CanIgnoreReturnValue
    boolean tryAdvance() {
      dependencies.removeIf(Dependency::isSatisfied);
      boolean hasAdvanced = false;
      if (dependencies.stream().noneMatch(Dependency::delaysReads)) {
        while (write.tryAdvance(/* maySend= */ dependencies.isEmpty())) {
          hasAdvanced = true;
        }
      }
      return hasAdvanced;
    }

    /** Completes the write if the handler did not, and throws its failure. */
    void finish() {
      if (!isJoined) {
        join();
      }
    }

    @Override
    public R join() {
      for (List<CallFuture<?>> calls; (calls = advanceUntilWait(this)) != null; ) {
        scope.awaitAll(calls);
      }
      try {
        return requireNonNull(write.getOutcome()).join();
      } finally {
        isJoined = true; // Until then, the handler must wait for a join on another thread.
      }
    }
  }
}
