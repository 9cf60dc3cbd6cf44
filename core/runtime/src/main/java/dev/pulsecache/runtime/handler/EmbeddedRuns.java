package dev.pulsecache.runtime.handler;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.CacheManager;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.ReadSet;
import dev.pulsecache.runtime.NodeDiagnostics;
import dev.pulsecache.runtime.call.Auditor;
import dev.pulsecache.runtime.call.CallPolicy;
import dev.pulsecache.runtime.call.CallScope;
import dev.pulsecache.runtime.call.ExecutionMode;
import dev.pulsecache.runtime.call.ExecutionMode.CacheUse;
import dev.pulsecache.runtime.integration.EmbeddedEndpoint;
import dev.pulsecache.runtime.integration.IntegrationContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Implements {@link EmbeddedEndpoint} on a hosted endpoint's counters and mode. */
public final class EmbeddedRuns implements EmbeddedEndpoint {
  private final HostedEndpoint endpoint;
  private final HandlerServices services;
  private final CacheManager manager;
  private final Clock clock;
  private final Auditor auditor;

  public EmbeddedRuns(
      HostedEndpoint endpoint,
      EmbeddedEndpoint.Options options,
      HandlerServices services,
      CacheManager manager,
      Clock clock) {
    this.endpoint = endpoint;
    this.services = services;
    this.manager = manager;
    this.clock = clock;
    this.auditor = services.caller().getAuditor();
    endpoint.embeddedOptions = options;
  }

  @Override
  public CacheMode getMode() {
    return endpoint.mode;
  }

  @Override
  public boolean hasFailedAudit() {
    return auditor.hasFailed(endpoint.getName());
  }

  @Override
  public byte @Nullable [] findResult(byte[] argument) {
    Outcome hit = endpoint.mode == CacheMode.OFF ? null : manager.findResult(createKey(argument));
    return hit == null ? null : hit.body();
  }

  @Override
  public boolean admitHit(byte[] argument) {
    var hit = manager.peekResult(createKey(argument));
    if (auditor.shouldSample(hit)) {
      return false;
    }
    endpoint.counters.recordHit(hit);
    return true;
  }

  @Override
  public Run startRun(byte[] argument, boolean isAudit, long timeoutNs) {
    CacheMode mode = endpoint.mode;
    CacheUse cacheUse = isAudit ? CacheUse.BYPASS : CacheUse.of(mode);
    CallKey key = createKey(argument);
    CachedResponse expected = isAudit || mode == CacheMode.SHADOW ? manager.peekResult(key) : null;
    var policy =
        new CallPolicy(
            ExecutionMode.createRead(cacheUse, expected), clock.getMonotonicNs() + timeoutNs, null);
    var scope = new CallScope(services.caller(), null, policy);
    scope.getTracing().setTracedCallTimeout(timeoutNs);
    return new ScopedRun(new HandlerContext(services, scope), key, expected, isAudit);
  }

  @Override
  public String describeReason(UnsavedReason reason) {
    return NodeDiagnostics.describeReason(reason);
  }

  private CallKey createKey(byte[] argument) {
    return new CallKey(endpoint.getName(), argument);
  }

  private final class ScopedRun implements Run {
    private final HandlerContext context;
    private final CallKey initialKey;
    private final @Nullable CachedResponse expected;
    private final boolean isAudit;
    private final long startNs = clock.getMonotonicNs();

    ScopedRun(
        HandlerContext context, CallKey key, @Nullable CachedResponse expected, boolean isAudit) {
      this.context = context;
      this.initialKey = key;
      this.expected = expected;
      this.isAudit = isAudit;
    }

    @Override
    public IntegrationContext getContext() {
      return context;
    }

    @Override
    public CompletableFuture<@Nullable UnsavedReason> finish(
        byte[] argument, byte[] output, @Nullable UnsavedReason reason) {
      ReadSet readSet = reason == null ? context.getScope().close() : null;
      return services
          .loop()
          .submit(
              () -> {
                Outcome outcome =
                    reason != null
                        ? new Outcome.Unsaved(Status.OK, output, reason)
                        : saveOutput(createKey(argument), output, requireNonNull(readSet));
                endpoint.handlerRunCount++;
                endpoint.recordMiss(outcome, startNs);
                return outcome instanceof Outcome.Unsaved unsaved ? unsaved.reason() : null;
              });
    }

    private Outcome saveOutput(CallKey key, byte[] output, ReadSet readSet) {
      if (expected != null && key.equals(initialKey)) {
        UnsavedReason reason = readSet.getUnsavedReason();
        auditor.compareResult(
            endpoint.getName(),
            expected,
            startNs,
            new Outcome.Unsaved(
                Status.OK, output, reason == null ? UnsavedReason.NOT_REQUESTED : reason),
            readSet);
      }
      if (hasFailedAudit()) {
        readSet.markUnsaved(UnsavedReason.UNTRACKED_INPUT);
      } else if (endpoint.mode == CacheMode.OFF) {
        readSet.markUnsaved(UnsavedReason.DISABLED);
      } else if (isAudit) {
        readSet.markUnsaved(UnsavedReason.NOT_REQUESTED);
      } else if (endpoint.mode == CacheMode.SHADOW) {
        readSet.expireAt(Expiry.NEVER_SERVABLE);
      }
      return manager.save(key, Status.OK, output, readSet);
    }
  }
}
