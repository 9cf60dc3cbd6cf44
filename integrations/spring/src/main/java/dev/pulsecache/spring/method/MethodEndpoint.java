package dev.pulsecache.spring.method;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.EmbeddedEndpoint;
import dev.pulsecache.sidecar.api.HttpService;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.tracking.MissCause;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The endpoint {@code SERVICE.METHOD}, which methods of the same name share. Thread-safe. */
public final class MethodEndpoint {
  private static final Logger logger = LoggerFactory.getLogger(MethodEndpoint.class);

  /** Beyond this, only the first cause with each tag is logged. */
  private static final int MAX_LOGGED_CAUSE_COUNT = 100;

  private static final long MAX_COALESCING_WAIT_MS = 1000;

  final String name;
  final EmbeddedEndpoint results;
  final RecentCalls recentCalls = new RecentCalls();
  final TrackingBudget budget = new TrackingBudget();

  private final List<MeterRegistry> registries;
  private final Set<String> loggedTags = ConcurrentHashMap.newKeySet();
  private final Set<MissCause> loggedCauses = ConcurrentHashMap.newKeySet();
  private final Map<ByteBuffer, CountDownLatch> runsByKey = new ConcurrentHashMap<>();

  /** Waiting for another run pays only if its result is saved. */
  private volatile boolean wasLastRunSaved = true;

  public MethodEndpoint(EmbeddedNode node, String methodName, List<MeterRegistry> registries) {
    this.registries = registries;
    name = node.instance.service() + "." + methodName;
    results =
        node.serviceNode.addEmbeddedEndpoint(
            ReadEndpoint.of(name, recentCalls, Codec.bytes()),
            new EmbeddedEndpoint.Options(
                HttpService.of(node.instance.service()).readEndpoint().getName(),
                key -> recentCalls.decode(key).state()));
  }

  /**
   * Registers {@code completion} as that of the run for {@code key}. If there is one already, waits
   * for it instead and returns true: the caller may then use only a servable result (R11).
   */
  boolean awaitOtherRun(byte[] key, CountDownLatch completion) {
    CountDownLatch other =
        wasLastRunSaved && results.getMode() == CacheMode.ON
            ? runsByKey.putIfAbsent(ByteBuffer.wrap(key), completion)
            : null;
    if (other == null) {
      return false;
    }
    try {
      if (!other.await(MAX_COALESCING_WAIT_MS, TimeUnit.MILLISECONDS)) {
        runsByKey.remove(ByteBuffer.wrap(key), other);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return true;
  }

  void completeRun(byte[] key, CountDownLatch completion, boolean isSaved) {
    wasLastRunSaved = isSaved;
    runsByKey.remove(ByteBuffer.wrap(key), completion);
    completion.countDown();
  }

  /** Reports a call whose result belongs to a forwarded request, and so has no key of its own. */
  void reportForwardedCall(Map<String, String> arguments, @Nullable MissCause cause) {
    String state = "answered for another service, which may cache it; explain that service's call";
    if (cause != null) {
      reportCause(cause);
      state = "not cached: " + cause.description();
    }
    recentCalls.addCall(arguments.toString().getBytes(UTF_8), arguments, List.of(), state);
  }

  /** Logs why the code before the method keeps its results from callers. */
  void reportFilterCause(MissCause cause) {
    if (loggedCauses.size() < MAX_LOGGED_CAUSE_COUNT && loggedCauses.add(cause)) {
      logger.warn(
          "Callers do not cache a result of {}, because of a filter or an interceptor: {}",
          name,
          cause.description());
    }
  }

  /** Counts {@code cause}, and logs it once if it needs a change of the application. */
  void reportCause(MissCause cause) {
    for (MeterRegistry registry : registries) {
      registry
          .counter("pulse.spring.uncacheable", "endpoint", name, "reason", cause.tag())
          .increment();
    }
    boolean isNewTag = loggedTags.add(cause.tag());
    boolean isNewCause = loggedCauses.size() < MAX_LOGGED_CAUSE_COUNT && loggedCauses.add(cause);
    if (cause.reason() != UnsavedReason.NOT_REQUESTED && (isNewTag || isNewCause)) {
      logger.warn("A result of {} is not cached: {}", name, cause.description());
    }
  }
}
