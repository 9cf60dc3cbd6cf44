package dev.pulsecache.testkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.Application;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.Identity;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.handler.Authenticator;
import dev.pulsecache.runtime.handler.CheckedHandler;
import dev.pulsecache.runtime.handler.EndpointBinding;
import dev.pulsecache.runtime.handler.HandlerContext;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs an {@link Application} inside a unit test, on the real runtime and store but with no socket,
 * file or JVM option. The wall clock moves only when the test advances it. Not thread-safe;
 * separate kits are independent, so tests may run in parallel.
 *
 * {@snippet :
 * try (TestKit kit = TestKit.start(new Shop())) {
 *   kit.put(PRICES.getKey("milk"), 120L);
 *   kit.assertInvalidated(GET_TOTAL, basket, () -> kit.call(SET_PRICE, change));
 * }
 * }
 */
public final class TestKit extends TestClient implements AutoCloseable {
  /** The service in which the test's own store operations run. */
  private static final String SERVICE = "pulse_testkit";

  private static final WriteEndpoint<Boolean, Boolean> RUN_TASK =
      WriteEndpoint.of(SERVICE + ".run_task", Boolean.class, Boolean.class);

  /** Collects the options of a kit. */
  public static final class Builder {
    private final Application application;
    private final Map<String, String> settings = new LinkedHashMap<>();
    private final Map<String, EndpointBinding<?, ?>> stubs = new LinkedHashMap<>();
    private final List<String> trustedCalls = new ArrayList<>();
    private Instant time = Instant.parse("2030-01-01T00:00:00Z");
    private Duration timeout = Duration.ofMinutes(1);

    private Builder(Application application) {
      this.application = application;
    }

    /** Sets one field of {@code application.settings}. */
    @CanIgnoreReturnValue
    public Builder withSetting(String name, Object value) {
      settings.put(name, value.toString());
      return this;
    }

    /** Adds to {@code application.trusted_calls}, the further members that cached code may use. */
    @CanIgnoreReturnValue
    public Builder withTrustedCalls(String... members) {
      trustedCalls.addAll(List.of(members));
      return this;
    }

    /** Sets the initial wall-clock time. The default is 2030-01-01T00:00:00Z. */
    @CanIgnoreReturnValue
    public Builder withTime(Instant time) {
      this.time = time;
      return this;
    }

    /** Sets the real time after which a call fails the test. The default is one minute. */
    @CanIgnoreReturnValue
    public Builder withTimeout(Duration timeout) {
      this.timeout = timeout;
      return this;
    }

    /**
     * Serves {@code endpoint} with {@code handler}, whether or not the application registers it.
     */
    @CanIgnoreReturnValue
    public <Q, R> Builder withStub(
        ReadEndpoint<Q, R> endpoint, Handler<ReadContext, Q, R> handler) {
      stubs.put(endpoint.getName(), new EndpointBinding<>(endpoint, handler, true));
      return this;
    }

    /**
     * Serves {@code endpoint} with {@code handler}, whether or not the application registers it.
     */
    @CanIgnoreReturnValue
    public <Q, R> Builder withStub(
        WriteEndpoint<Q, R> endpoint, Handler<WriteContext, Q, R> handler) {
      stubs.put(endpoint.getName(), new EndpointBinding<>(endpoint, handler));
      return this;
    }

    public TestKit start() {
      return new TestKit(this);
    }
  }

  private final AtomicLong wallClockMs;
  private final AtomicReference<@Nullable Consumer<StoreWriter>> task;
  private final @Nullable ReadEndpoint<String, Identity> authenticator;

  private TestKit(Builder builder) {
    var failures = new ConcurrentLinkedQueue<Throwable>();
    var timeMs = new AtomicLong(builder.time.toEpochMilli());
    var currentTask = new AtomicReference<@Nullable Consumer<StoreWriter>>();
    var registry =
        ApplicationRegistry.loadChecked(
            builder.application, builder.settings, builder.trustedCalls);
    Map<String, EndpointBinding<?, ?>> bindings = new LinkedHashMap<>();
    registry.listServices().stream()
        .flatMap(service -> registry.getBindings(service).stream())
        .forEach(binding -> bindings.put(binding.endpoint().getName(), binding));
    bindings.putAll(builder.stubs);
    bindings.put(
        RUN_TASK.getName(),
        new EndpointBinding<>(
            RUN_TASK,
            (context, _) -> {
              Objects.requireNonNull(currentTask.get()).accept(context.getStore());
              return true;
            }));
    Authenticator registered = registry.getAuthenticator();
    EndpointBinding<String, Identity> authentication =
        registered == null ? null : registered.createBinding(SERVICE);
    if (authentication != null) {
      bindings.put(authentication.endpoint().getName(), authentication);
    }
    bindings.replaceAll((_, binding) -> recordFailures(binding, failures));
    super(
        new InMemoryCluster(registry, bindings.values(), timeMs::get, builder.timeout),
        failures,
        null);
    this.wallClockMs = timeMs;
    this.task = currentTask;
    this.authenticator =
        authentication == null ? null : (ReadEndpoint<String, Identity>) authentication.endpoint();
  }

  /** Starts {@code application} with an empty store and the default options. */
  public static TestKit start(Application application) {
    return builder(application).start();
  }

  public static Builder builder(Application application) {
    return new Builder(application);
  }

  /** Returns a client whose calls carry {@code identity}. */
  public TestClient createClient(Identity identity) {
    return new TestClient(cluster, handlerFailures, identity);
  }

  /**
   * Runs the application's authenticator on a header value, through its cache, as a gateway does.
   */
  public Identity authenticate(String credentials) {
    if (authenticator == null) {
      throw new IllegalStateException("the application does not call Registry.setAuthenticator");
    }
    return call(authenticator, credentials);
  }

  /** Runs {@code action} on the store as a write handler would, and throws its exception. */
  public void runWithStore(Consumer<StoreWriter> action) {
    task.set(action);
    try {
      call(RUN_TASK, true);
    } catch (ServiceException e) {
      switch (handlerFailures.peek()) {
        case RuntimeException failure -> throw failure;
        case Error failure -> throw failure;
        case null, default -> throw e;
      }
    }
  }

  public <V> void put(Key<V> key, V value) {
    runWithStore(store -> store.put(key, value));
  }

  public void delete(Key<?> key) {
    runWithStore(store -> store.delete(key));
  }

  public <V> Optional<V> get(Key<V> key) {
    List<Optional<V>> value = new ArrayList<>();
    runWithStore(store -> value.add(store.get(key)));
    return value.getFirst();
  }

  /** Returns how often the handler of {@code endpoint} has run, for any caller. */
  public long getRunCount(Endpoint<?, ?> endpoint) {
    return cluster.getEndpoint(endpoint.getName()).getHandlerRunCount();
  }

  public Instant getTime() {
    return Instant.ofEpochMilli(wallClockMs.get());
  }

  /** Advances the wall clock of every handler, and expires the results that are due. */
  public void advanceTime(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("duration must not be negative: " + duration);
    }
    wallClockMs.addAndGet(duration.toMillis());
  }

  @Override
  public void close() {
    cluster.close();
  }

  private static <Q, R> EndpointBinding<Q, R> recordFailures(
      EndpointBinding<Q, R> binding, Queue<Throwable> failures) {
    return new EndpointBinding<>(
        binding.endpoint(),
        CheckedHandler.<HandlerContext, Q, R>copyChecks(
            binding.handler(),
            (context, request) -> {
              try {
                return binding.handler().handle(context, request);
              } catch (ServiceException e) {
                throw e;
              } catch (Exception | Error e) {
                failures.add(e);
                throw e;
              }
            }),
        binding.isRerunnable());
  }
}
