package dev.pulsecache.runtime.call;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.Rerun;
import dev.pulsecache.runtime.call.ExecutionMode.CacheUse;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Answers a read of a {@link CallScope} on the calling thread, if its execution mode permits. */
final class CacheLookup {
  private record CompletedCall<R>(R value) implements CallFuture<R> {
    @Override
    public R join() {
      return value;
    }
  }

  private CacheLookup() {}

  /** Implements {@link CallScope#findHit}. */
  static <R> @Nullable CallFuture<R> findHit(
      CallScope scope,
      Callee callee,
      CallKey key,
      LongSupplier routingHash,
      ResponseDecoder<R> decoder) {
    ExecutionMode mode = scope.policy.mode();
    if (mode instanceof ExecutionMode.EarlyCutoff(Rerun rerun)) {
      return answerFromProbe(
          scope, callee, scope.isOverdue() ? null : rerun.findAnswer(key), decoder);
    }
    return mode.cacheUse() == CacheUse.ON || mode instanceof ExecutionMode.Audit
        ? findEntry(scope, callee, key, routingHash, decoder)
        : null;
  }

  private static <R> @Nullable CallFuture<R> findEntry(
      CallScope scope,
      Callee callee,
      CallKey key,
      LongSupplier routingHash,
      ResponseDecoder<R> decoder) {
    Caller caller = scope.caller;
    AuditReads auditReads = scope.auditReads;
    CachedResponse entry = caller.manager.findEntry(key);
    if (entry == null
        || scope.isOverdue()
        || (auditReads != null && auditReads.shouldAudit(entry))) {
      return null;
    }
    DecodedValue decoded = entry.getAttachment() instanceof DecodedValue value ? value : null;
    R shared = decoded == null ? null : decoded.findValue(decoder);
    scope.recordHit(callee, key, entry, shared == null ? null : decoded);
    if (auditReads == null && caller.auditor.shouldSample(entry)) {
      var call =
          new Call<>(
              scope, callee, key, routingHash.getAsLong(), RequestKind.READ_UNCACHED, decoder);
      caller.loop.execute(() -> caller.auditHit(call, entry));
    }
    if (decoded == null || shared == null) {
      return new EncodedHit<>(scope, callee, entry, decoder);
    }
    scope.receivedValues.addValue(shared, entry.body(), decoded);
    return new CompletedCall<>(shared);
  }

  private static <R> CallFuture<R> answerFromProbe(
      CallScope scope, Callee callee, @Nullable Outcome answer, ResponseDecoder<R> decoder) {
    if (answer == null) {
      scope.markUnsaved(UnsavedReason.ERROR);
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE, "a re-run cannot call " + callee.name);
    }
    return () -> Call.decode(callee, answer, decoder);
  }
}
