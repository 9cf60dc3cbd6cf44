package dev.pulsecache.runtime.integration;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.protocol.CallKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What an integration needs from its instance to track reads of another database. Thread-safe. */
public interface ExternalReads {
  long getMonotonicNs();

  long getLeaseDurationNs();

  /** Returns whether the instance has stopped. */
  boolean isClosed();

  /** Returns a future that completes when all of {@code futures}, each a single call, are done. */
  CompletableFuture<@Nullable Void> observeCalls(List<? extends CallFuture<?>> futures);

  /** Joins a read and returns true, unless it was a hit, whose value would replace its label. */
  boolean joinMiss(CallFuture<?> future);

  /** Revokes every result derived from the reads that match {@code filter}, without waiting. */
  void revokeReads(Predicate<CallKey> filter);

  /** Names a completed read for {@code pulse explain}, for as long as its grant is held. */
  void labelRead(CallFuture<?> future, Supplier<String> label);
}
