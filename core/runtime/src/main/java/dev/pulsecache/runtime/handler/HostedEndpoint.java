package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.admission.AdmissionController;
import dev.pulsecache.runtime.admission.EndpointQueue;
import dev.pulsecache.runtime.admission.QueueDelayMonitor;
import dev.pulsecache.runtime.call.CallCounters;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.call.LatencyHistogram;
import dev.pulsecache.runtime.call.ResponseBudget;
import dev.pulsecache.runtime.call.ReuseFilter;
import dev.pulsecache.runtime.integration.EmbeddedEndpoint;
import dev.pulsecache.runtime.scheduler.EndpointSchedule;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** An endpoint with its handler, as one instance serves it. Public methods are thread-safe. */
public final class HostedEndpoint {
  final EndpointBinding<?, ?> binding;
  final EndpointSchedule schedule = new EndpointSchedule();
  final CallCounters counters = new CallCounters();
  final ReuseFilter reuseFilter = new ReuseFilter(counters);

  final QueueDelayMonitor queueDelay;
  final ResponseBudget.Share memoryShare;

  // Written by the event loop.
  long handlerRunCount;
  int runningHandlerCount;
  int overdueHandlerCount;
  long nextOverdueLogNs = Long.MIN_VALUE;
  long nextRefusalLogNs = Long.MIN_VALUE;

  /** Limits the log to one stack trace a second. */
  volatile long lastLoggedSecond;

  volatile boolean hasLoggedLossyResponse;

  volatile CacheMode mode;

  /** Null unless this is an {@link EmbeddedEndpoint}. */
  volatile EmbeddedEndpoint.@Nullable Options embeddedOptions;

  private final AdmissionController admission;
  private final Clock clock;
  private final LongAdder applicationErrorCount = new LongAdder();
  private final LatencyHistogram missLatencies = new LatencyHistogram();

  HostedEndpoint(
      EndpointBinding<?, ?> binding,
      CacheMode mode,
      QueueDelayMonitor queueDelay,
      AdmissionController admission,
      ResponseBudget.Share memoryShare,
      Clock clock) {
    this.memoryShare = memoryShare;
    this.clock = clock;
    this.admission = admission;
    this.mode = mode;
    this.queueDelay = queueDelay;
    this.binding = binding;
  }

  public Endpoint<?, ?> getEndpoint() {
    return binding.endpoint();
  }

  public String getName() {
    return getEndpoint().getName();
  }

  public CacheMode getMode() {
    return mode;
  }

  public EmbeddedEndpoint.@Nullable Options getEmbeddedOptions() {
    return embeddedOptions;
  }

  public boolean isWrite() {
    return getEndpoint() instanceof WriteEndpoint;
  }

  /**
   * Returns the call that HTTP query parameters describe.
   *
   * @throws IllegalArgumentException with a message for the client
   */
  public CallKey createKey(Map<String, List<String>> parameters) {
    return new CallKey(getName(), binding.encodeParameters(parameters));
  }

  /**
   * Returns the call that an HTTP body in the request codec's format describes.
   *
   * @throws IllegalArgumentException with a message for the client
   */
  public CallKey createKey(byte[] body) {
    return new CallKey(getName(), binding.canonicalizeRequest(body));
  }

  /**
   * Returns the refusal of a local client's miss or write that admission would refuse anyway, or
   * null. It keeps the excess of an overload away from the main event loop.
   */
  public @Nullable Outcome findEarlyRefusal(ClientOptions options) {
    if (!getAdmissionQueue(options).checkFull()) {
      return null;
    }
    counters.recordEarlyRefusal();
    return Failures.SHED;
  }

  EndpointQueue getAdmissionQueue(ClientOptions options) {
    Criticality criticality = options.criticality();
    return admission.getQueue(
        getName(), criticality == null ? getEndpoint().getCriticality() : criticality);
  }

  public CallCounters getCounters() {
    return counters;
  }

  /** Counts an HTTP application's 5xx response, which the runtime passes on as a success. */
  public void recordApplicationStatus(int statusCode) {
    if (statusCode >= 500) {
      applicationErrorCount.increment();
    }
  }

  public long getApplicationErrorCount() {
    return applicationErrorCount.sum();
  }

  public long getHandlerRunCount() {
    return handlerRunCount;
  }

  /** Returns the number of handlers that have not returned a second after their deadline. */
  public int getOverdueHandlerCount() {
    return overdueHandlerCount;
  }

  /**
   * Returns the durations of the writes and misses with any outcome, so that a timeout counts as
   * slow.
   */
  public LatencyHistogram getMissLatencies() {
    return missLatencies;
  }

  /** Counts a request that arrived at {@code arrivalNs} and was no hit. Event loop only. */
  void recordMiss(Outcome outcome, long arrivalNs) {
    counters.recordMiss(outcome);
    missLatencies.recordDuration(clock.getMonotonicNs() - arrivalNs);
  }
}
