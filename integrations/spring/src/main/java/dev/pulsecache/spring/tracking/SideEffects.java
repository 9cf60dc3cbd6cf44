package dev.pulsecache.spring.tracking;

import dev.pulsecache.spring.keys.KeyEncoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether one method changes the state of its request or thread, which a hit would not
 * do. Thread-safe.
 *
 * <p>Arguments and inputs are compared before and after each run. That is impossible for a buffer
 * in a thread-local, and too strict for the MDC, which mostly only loggers read. Those are observed
 * until the request ends instead: a read of one ends the caching of the method.
 */
public final class SideEffects {
  /** The descriptions of state that a whole request has left unread. */
  private final Set<String> unreadDescriptions = ConcurrentHashMap.newKeySet();

  private volatile @Nullable MissCause cause;

  /** Returns why the method must bypass the cache, or null. */
  public @Nullable MissCause findCause() {
    return cause;
  }

  /** Lasts from the start of one run to the end of its request. Confined to their thread. */
  public final class Observation {
    private final RecordedInputs inputs;
    private final @Nullable Object[] arguments;
    private final @Nullable String initialArguments;
    private final @Nullable String initialSessionSettings;
    private final Map<String, @Nullable String> initialMdc;

    /** The keys are thread-locals and the inputs of the MDC. */
    private final Map<Object, String> descriptionsByState = new HashMap<>();

    public Observation(RecordedInputs inputs, @Nullable Object[] arguments) {
      this.inputs = inputs;
      this.arguments = arguments;
      initialArguments = KeyEncoder.encodeValue(arguments);
      initialSessionSettings = PersistenceState.encodeSettings();
      initialMdc = inputs.source.thread().callUnobserved(Input.MdcMap::copyEntries);
    }

    /**
     * Marks {@code scope} unless its run, which has just ended, is known to have no side effect.
     */
    public void checkRun(TrackingScope scope) {
      Input changedInput = inputs.findChangedInput();
      if (changedInput != null) {
        scope.markUncacheable(MissCause.createSideEffect(changedInput.getDescription()));
      } else if (!Objects.equals(initialArguments, KeyEncoder.encodeValue(arguments))) {
        scope.markUncacheable(MissCause.createSideEffect("an argument"));
      } else if (!Objects.equals(initialSessionSettings, PersistenceState.encodeSettings())) {
        scope.markUncacheable(
            MissCause.createSideEffect("a filter or a setting of the JPA session"));
      }
      for (Input.Variable buffer : inputs.listBuffers()) {
        descriptionsByState.put(buffer.variable(), buffer.getDescription());
      }
      Map<String, @Nullable String> mdc = Input.MdcMap.copyEntries();
      if (!mdc.equals(initialMdc)) {
        descriptionsByState.put(new Input.MdcMap(), "the MDC");
        Stream.concat(mdc.keySet().stream(), initialMdc.keySet().stream())
            .filter(name -> !Objects.equals(mdc.get(name), initialMdc.get(name)))
            .forEach(name -> descriptionsByState.put(new Input.MdcEntry(name), "the MDC"));
      }
      if (!descriptionsByState.isEmpty()) {
        inputs.source.thread().observations.add(this);
        if (!unreadDescriptions.containsAll(descriptionsByState.values())) {
          scope.markUncacheable(MissCause.UNOBSERVED_STATE);
        }
      }
    }

    void recordRead(Object state) {
      String description = descriptionsByState.get(state);
      if (description != null) {
        cause = MissCause.createSideEffect(description + " for a later reader");
      }
    }

    void close() {
      if (cause == null) {
        unreadDescriptions.addAll(descriptionsByState.values());
      }
    }
  }
}
