package dev.pulsecache.runtime.handler;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.protocol.CacheManager;
import dev.pulsecache.protocol.CachedResponse;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.ReadSet;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.call.Auditor;
import dev.pulsecache.runtime.call.CallPolicy;
import dev.pulsecache.runtime.call.ExecutionMode;
import dev.pulsecache.runtime.call.ExecutionMode.CacheUse;
import dev.pulsecache.runtime.integration.IntegrationContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A read endpoint whose handler a framework runs on its own thread, such as a controller method.
 * The node saves, invalidates, counts and audits its results, but neither schedules, coalesces nor
 * sheds its runs. Thread-safe.
 */
public final class EmbeddedEndpoint {
  /**
   * What the node needs to know about the framework.
   *
   * @param enclosingEndpoint an endpoint whose results may contain this one's, and are therefore
   *     revoked when the mode of this one changes
   * @param missExplainer says why the call with a given argument is not cached
   */
  public record Options(String enclosingEndpoint, Function<byte[], String> missExplainer) {}

  private final HostedEndpoint endpoint;
  private final HandlerServices services;
  private final CacheManager manager;
  private final Clock clock;
  private final Auditor auditor;

  public EmbeddedEndpoint(
      HostedEndpoint endpoint,
      Options options,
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

  public CacheMode getMode() {
    return endpoint.mode;
  }

  public boolean hasFailedAudit() {
    return auditor.hasFailed(endpoint.getName());
  }

  /** Returns the saved output for {@code argument}, which must not be modified, or null. */
  public byte @Nullable [] findResult(byte[] argument) {
    Outcome hit = endpoint.mode == CacheMode.OFF ? null : manager.findResult(createKey(argument));
    return hit == null ? null : hit.body();
  }

  /** Counts a hit and returns true, or returns false if an audit run must replace that hit. */
  public boolean admitHit() {
    if (auditor.shouldSample()) {
      return false;
    }
    endpoint.counters.recordHit();
    return true;
  }

  /** Starts a run, whose calls must complete within {@code timeoutNs}. */
  public Run startRun(
      byte[] argument, boolean isAudit, long timeoutNs, @Nullable String traceContext) {
    CacheMode mode = endpoint.mode;
    CacheUse cacheUse = isAudit ? CacheUse.BYPASS : CacheUse.of(mode);
    var policy =
        new CallPolicy(
            new ExecutionMode.ReadOnly(cacheUse), clock.getMonotonicNs() + timeoutNs, traceContext);
    CallKey key = createKey(argument);
    CachedResponse expected = isAudit || mode == CacheMode.SHADOW ? manager.peekResult(key) : null;
    return new Run(services.createDetachedContext(policy), key, expected, isAudit);
  }

  private CallKey createKey(byte[] argument) {
    return new CallKey(endpoint.getName(), argument);
  }

  /** One execution of the handler. */
  public final class Run {
    private final HandlerContext context;
    private final CallKey initialKey;
    private final @Nullable CachedResponse expected;
    private final boolean isAudit;

    private Run(
        HandlerContext context, CallKey key, @Nullable CachedResponse expected, boolean isAudit) {
      this.context = context;
      this.initialKey = key;
      this.expected = expected;
      this.isAudit = isAudit;
    }

    public IntegrationContext getContext() {
      return context;
    }

    /**
     * Saves {@code output} unless the context prevents it. With a {@code reason}, the context stays
     * usable for tasks that outlive the run.
     *
     * @param argument may differ from the initial one, if the run found further inputs
     * @param reason why the caller prohibits the save, or null
     */
    public CompletableFuture<Outcome> finish(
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
                endpoint.counters.recordMiss(outcome);
                return outcome;
              });
    }

    private Outcome saveOutput(CallKey key, byte[] output, ReadSet readSet) {
      if (expected != null && key.equals(initialKey)) {
        UnsavedReason reason = readSet.getUnsavedReason();
        auditor.compareOutcome(
            endpoint.getName(),
            expected,
            new Outcome.Unsaved(
                Status.OK, output, reason == null ? UnsavedReason.NOT_REQUESTED : reason));
      }
      if (hasFailedAudit()) {
        readSet.markUnsaved(UnsavedReason.UNTRACKED_INPUT);
      } else if (endpoint.mode == CacheMode.OFF) {
        readSet.markUnsaved(UnsavedReason.DISABLED);
      } else if (isAudit || !endpoint.reuseFilter.admitMiss(key)) {
        readSet.markUnsaved(UnsavedReason.NOT_REQUESTED);
      } else if (endpoint.mode == CacheMode.SHADOW) {
        readSet.expireAt(Expiry.NEVER_SERVABLE);
      }
      return manager.save(key, Status.OK, output, readSet);
    }
  }
}
