package dev.pulsecache.spring.tracking;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.spring.instrumentation.Hook;
import dev.pulsecache.spring.instrumentation.Plugins;
import dev.pulsecache.spring.shared.SharedFields;
import dev.pulsecache.spring.shared.SharedSettings;
import dev.pulsecache.spring.web.ServerPorts;
import java.lang.reflect.Field;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.springframework.core.env.Environment;

/**
 * Decides what each {@link Hook} means for the current thread's result. The listeners run inside
 * JDK methods on any thread, so they must be fast and must not throw.
 */
final class HookListeners {
  /** The states of a future that has a result, and of a circuit breaker that permits all calls. */
  private static final Set<String> AVAILABLE_STATE_NAMES =
      Set.of("SUCCESS", "CLOSED", "DISABLED", "METRICS_ONLY");

  private static final long TIMEOUT_TOLERANCE_NS = 1_000_000;

  private HookListeners() {}

  static BiConsumer<@Nullable Object, @Nullable Object> createListener(Hook hook) {
    return switch (hook) {
      case TASK_SUBMISSION -> ScopedTask::handleSubmission;
      case TASK_START -> ScopedTask::handleStart;
      case TASK_END -> ScopedTask::handleEnd;
      case FUTURE_COMPLETION -> (future, _) -> FutureOwners.handleCompletion(future);
      case LAMBDA_DEFINITION -> (_, type) -> Plugins.recordClass((Class<?>) type);
      case CLIENT_CHANGE -> (client, _) -> SharedFields.handleClientChange(client);
      case FIELD_WRITE ->
          (field, owner) -> {
            if (field != null) {
              ApplicationCode.reportReflectiveAssignment((Field) field, owner);
            }
          };
      case THREAD_LOCAL_READ -> (variable, _) -> handleVariable(variable, /* isRead= */ true);
      case THREAD_LOCAL_WRITE -> (variable, _) -> handleVariable(variable, /* isRead= */ false);
      case STATUS_CHECK ->
          (receiver, status) -> {
            if (isRefusal(status)) {
              handleEvent(hook, receiver, status);
            }
          };
      default -> (receiver, argument) -> handleEvent(hook, receiver, argument);
    };
  }

  private static boolean isRefusal(@Nullable Object status) {
    if (status instanceof Enum<?> state) {
      return !AVAILABLE_STATE_NAMES.contains(state.name());
    }
    return status == null || (status instanceof Boolean isAvailable && !isAvailable);
  }

  private static void handleEvent(Hook hook, @Nullable Object receiver, @Nullable Object argument) {
    ThreadState state = ThreadState.find();
    if (hook == Hook.NETWORK_IO
        && mayWorkForOthers(state)
        && !ServerPorts.isServerConnection(receiver)) {
      TrackingScope.countUnattributedOperation();
    }
    if (state == null || state.ignoresEvents) {
      return;
    }
    state.ignoresEvents = true;
    try {
      if (hook == Hook.MDC_READ) {
        recordMdcRead(state, (String) argument);
      } else if (state.scope.findContext() != null) {
        recordContextRead(state.scope, hook, receiver, argument);
        if (!state.isIoTracked) {
          recordTimedWait(state, hook, receiver, argument);
          recordOperation(state.scope, hook, receiver, argument);
        }
      }
    } finally {
      state.ignoresEvents = false;
    }
  }

  private static boolean mayWorkForOthers(@Nullable ThreadState state) {
    if (state != null) {
      return !state.isIoTracked && state.task != null && !state.task.isExclusive;
    }
    Thread thread = Thread.currentThread();
    String name = thread.getName();
    return !(thread.getClass().getPackageName().equals("dev.pulsecache.transport")
        || name.equals("pulse-postgres-monitor")
        || name.equals("pulse-resolver")
        || name.startsWith("pulse-dns-"));
  }

  /** The most frequent event, so it has a listener of its own. */
  private static void handleVariable(@Nullable Object receiver, boolean isRead) {
    // The first test ends the recursion through ThreadState.find().
    if (!ThreadState.isOwnVariable(receiver) && !CallerClassifier.isIgnoredVariable(receiver)) {
      ThreadState state = ThreadState.find();
      if (state != null && !state.ignoresEvents && receiver instanceof ThreadLocal<?> variable) {
        state.ignoresEvents = true;
        try {
          recordVariable(state, variable, isRead);
        } finally {
          state.ignoresEvents = false;
        }
      }
    }
  }

  private static void recordVariable(ThreadState state, ThreadLocal<?> variable, boolean isRead) {
    if (!state.observations.isEmpty() && isRead && !state.isIoTracked) {
      state.observations.forEach(observation -> observation.recordRead(variable));
    }
    if (isRead && state.scope.findContext() != null) {
      checkInitializer(state.scope, variable);
    }
    if (state.scope.inputs == null
        && state.scope.findContext() != null
        && state.recordCheckedUse(variable)
        && isRead) {
      checkUnkeyedValue(state.scope, variable);
    }
    if (state.inputs != null) {
      state.inputs.recordVariable(variable, isRead);
    } else if (state.recordUse(variable) && isRead && state.task != null) {
      RecordedInputs inputs = state.scope.inputs;
      if (inputs != null && state.scope.findContext() != null) {
        inputs.recordTaskVariable(variable);
      }
    }
  }

  /**
   * A caller's key has no thread-local. So a value that the run has not set itself is a shared
   * object, which an earlier request or unchecked code has left on the thread.
   */
  private static void checkUnkeyedValue(TrackingScope scope, ThreadLocal<?> variable) {
    Object value = ThreadLocals.isUninitialized(variable) ? null : variable.get();
    if (value != null
        && !Input.Variable.isBuffer(value)
        && CallerClassifier.findInput(variable) instanceof Input.Variable input
        && !CallerClassifier.isFrameworkVariable(variable)) {
      scope.getChecker().checkPart(value, input.getDescription());
    }
  }

  /** A method reference has no instrumented code that would report what it reads. */
  private static void checkInitializer(TrackingScope scope, ThreadLocal<?> variable) {
    Object supplier = ThreadLocals.findPendingSupplier(variable);
    if (supplier != null && ApplicationCode.contains(supplier.getClass())) {
      scope.getChecker().checkPart(supplier, "the initializer of a thread-local");
    }
  }

  /** A null {@code name} stands for all entries, which loggers read too. */
  private static void recordMdcRead(ThreadState state, @Nullable String name) {
    RecordedInputs inputs = state.scope.findContext() == null ? null : state.scope.inputs;
    if (name != null && Input.MdcMap.TRACING_NAMES.contains(name)) {
      if (state.scope.isInMethod && CallerClassifier.isCalledByApplication()) {
        state.scope.markUncacheable(MissCause.TRACING_ID);
      }
      return;
    }
    if ((inputs == null && state.observations.isEmpty())
        || (name == null && !CallerClassifier.isCalledByApplication())) {
      return;
    }
    Input input = name == null ? new Input.MdcMap() : new Input.MdcEntry(name);
    state.observations.forEach(observation -> observation.recordRead(input));
    if (state.inputs != null) {
      state.inputs.recordInput(input);
    } else if (inputs != null) {
      inputs.deferInput(input); // A task has a copy of the method's MDC.
    }
  }

  /** These count inside a tracked operation too, where they may select a tenant's data source. */
  private static void recordContextRead(
      TrackingScope scope, Hook hook, @Nullable Object receiver, @Nullable Object argument) {
    RecordedInputs inputs = scope.inputs;
    if (inputs != null && receiver instanceof ScopedValue<?> variable) {
      inputs.recordBinding(new Input.Binding(variable));
    }

    if (hook == Hook.SETTING_READ && argument instanceof String name) {
      SharedSettings.recordRead(scope, (Environment) receiver, name);
    }
    boolean isBaggage =
        switch (hook) {
          case BAGGAGE_READ -> true;
          case SHARED_BAGGAGE_READ -> // Span attributes have the same superclass.
              (receiver == null || receiver.getClass().getName().contains("Baggage"))
                  && CallerClassifier.isCalledByApplication();
          case TRACE_CONTEXT_READ ->
              argument != null && CallerClassifier.isApplicationKey(argument);
          case TRACE_ATTRIBUTE_READ -> CallerClassifier.isCalledDirectlyByApplication();
          case DIAGNOSTIC_CONTEXT_READ ->
              scope.isInMethod && CallerClassifier.isCalledDirectlyByApplication();
          default -> false;
        };
    if (isBaggage) {
      scope.markUncacheable(MissCause.BAGGAGE);
    } else if (hook == Hook.LOGIN_TIME_READ && scope.isInMethod) {
      scope.markUncacheable(
          MissCause.create("thread_state", "it read the time of the authentication"));
    } else if (hook == Hook.OBSERVED_REQUEST_ACCESS) {
      // Without inputs, the request is a ForwardedRequest, and is the caller's key.
      if (inputs != null
          && CallerClassifier.isCalledDirectlyByApplication()
          && !CallerClassifier.isInTelemetryCallback()) {
        scope.markUncacheable(
            RecordingRequest.createCause("the request or the response of an observation"));
      }
    } else if (receiver instanceof RecordingAttributes attributes) {
      attributes.recordRequestAccess();
    }
  }

  /** A wait that lasts for its whole timeout has failed, whichever class reports that. */
  private static void recordTimedWait(
      ThreadState state, Hook hook, @Nullable Object monitor, @Nullable Object argument) {
    if (hook == Hook.TIMED_WAIT_START && argument instanceof Long timeout) {
      state.waitStartNs = System.nanoTime();
      state.waitTimeoutNs = monitor == null ? timeout : TimeUnit.MILLISECONDS.toNanos(timeout);
    } else if (hook == Hook.TIMED_WAIT_END && state.waitTimeoutNs > 0) {
      // The caller computed its deadline slightly before the wait started.
      if (System.nanoTime() - state.waitStartNs >= state.waitTimeoutNs - TIMEOUT_TOLERANCE_NS) {
        state.scope.markUncacheable(MissCause.createFallback("waited until a timeout"));
      }
      state.waitTimeoutNs = 0;
    }
  }

  private static void checkOwnership(TrackingScope scope, @Nullable Object future) {
    if (!FutureOwners.isOwner(scope, future)) {
      scope.markUncacheable(MissCause.UNTRACKED_THREAD);
    }
  }

  private static void recordOperation(
      TrackingScope scope, Hook hook, @Nullable Object receiver, @Nullable Object argument) {
    switch (hook) {
      case NETWORK_IO -> {
        if (!ServerPorts.isServerConnection(receiver) && !CallerClassifier.isCatalogLookup()) {
          scope.markUncacheable(MissCause.EXTERNAL_CALL);
        }
      }
      case MESSAGE_SEND -> {
        if (!ScopedTask.isQueued(argument) && CallerClassifier.isCalledByApplication()) {
          scope.markUncacheable(MissCause.UNTRACKED_THREAD);
        }
      }
      case RESULT_WAIT -> {
        checkOwnership(scope, receiver);
        scope.recordResultWait();
      }
      case FUTURE_CREATION -> {
        if (!(receiver instanceof ScheduledFuture && CallerClassifier.isCalledByPrometheus())) {
          scope.addFuture(requireNonNull(receiver));
        }
      }
      case FUTURE_CHAINING -> {
        for (Object source :
            argument instanceof Object[] sources ? sources : new Object[] {receiver}) {
          checkOwnership(scope, source);
        }
      }
      case THREAD_EXCHANGE -> scope.recordThreadExchange();
      case THREAD_SIGNAL -> {
        if (CallerClassifier.isCalledOutsideFrameworks()) {
          scope.recordResultWait();
        }
      }
      case STATUS_CHECK, FUTURE_POLL -> {
        if (receiver != null
            && !(hook == Hook.FUTURE_POLL && ((Future<?>) receiver).isDone())
            && CallerClassifier.isCalledDirectlyByApplication()) {
          scope.markUncacheable(
              MissCause.createFallback(
                  "found a " + receiver.getClass().getName() + " unavailable"));
        }
      }
      case ID_CREATION -> {
        if (!scope.isInMethod) {
          scope.filterIds.add(TracingIds.abbreviateId(String.valueOf(argument)));
        }
      }
      case PLUGIN_CALL -> scope.getChecker().checkPlugin(requireNonNull(receiver).getClass());
      case MAPPER_USE -> scope.getChecker().checkMapperContext(requireNonNull(receiver));
      case FIELD_READ ->
          ApplicationCode.checkReflectiveRead((Field) requireNonNull(receiver), argument);
      case BODY_CONVERSION ->
          scope.getChecker().checkConverter(requireNonNull(receiver).getClass());
      case EXPRESSION_EVALUATION -> scope.getChecker().checkExpression(requireNonNull(receiver));
      case CLIENT_REQUEST -> scope.recordClientRequest(requireNonNull(ThreadState.find()));
      case CLIENT_RESPONSE -> requireNonNull(ThreadState.find()).clientRequests.poll();
      case VALUE_RESOLUTION -> {
        if (!scope.isInMethod
            && argument instanceof String text
            && (text.contains("${") || text.contains("#{"))) {
          scope.recordUnlistedInput(MissCause.createPlaceholder(text));
        }
      }
      case BEAN_LOOKUP -> scope.getChecker().checkPart(argument, "the bean factory");
      case BEAN_CREATION -> scope.recordVolatileInput(MissCause.createBeanCreation(argument));
      case DECLARED_CODE ->
          scope.getChecker().checkDeclaredCode(requireNonNull(receiver).getClass());
      case CACHE_READ -> scope.markUncacheable(MissCause.OTHER_CACHE);
      case EXCEPTION_CREATION -> {
        if (receiver != null && DeterministicExceptions.mayBeTransient(receiver.getClass())) {
          scope.markUncacheable(
              MissCause.createError(
                  "error", "it threw or caught " + receiver.getClass().getName()));
        }
      }
      default -> {}
    }
  }
}
