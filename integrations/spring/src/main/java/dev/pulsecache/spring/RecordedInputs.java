package dev.pulsecache.spring;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The key of one call, and the inputs that its run reads.
 *
 * <p>As with HTTP's {@code Vary}, a method has a list of the inputs that any of its runs has read.
 * A key is a digest of the arguments and of each listed input's value before the run. A run that
 * reads another input appends it, and saves under the longer key. A call with an equal key thus has
 * the same value for everything that the saved run read. Thread-safe, since tasks can read the
 * request.
 */
final class RecordedInputs {
  private static final int MAX_INPUT_COUNT = 256;

  /** No run that read such a value is saved, so it stands for any value in a key. */
  private static final String OPAQUE = "?";

  /** Tracers read these to restore them. */
  private static final Set<String> TRACING_MDC_NAMES = Set.of("traceId", "spanId");

  /** The append-only list of one method's inputs. Thread-safe. */
  static final class InputList {
    private volatile List<Input> inputs = List.of();

    List<Input> getInputs() {
      return inputs;
    }

    /** Returns the extended list, or null if it would be too long. */
    private synchronized @Nullable List<Input> addInputs(Set<Input> newInputs) {
      var all = new LinkedHashSet<>(inputs);
      all.addAll(newInputs);
      if (all.size() > MAX_INPUT_COUNT) {
        return null;
      }
      inputs = List.copyOf(all);
      return inputs;
    }
  }

  final Input.Source source;
  final InputList inputList;

  private final String encodedArguments;
  private final Map<Input, String> encodedValues = new HashMap<>();
  private final Set<Input> readInputs = new LinkedHashSet<>();
  private final byte[] initialKey;

  /** Those whose first use was a read are inputs; the others hold the run's own values. */
  private final Set<Object> usedVariables = Collections.newSetFromMap(new IdentityHashMap<>());

  private boolean hasNewInput;

  RecordedInputs(InputList inputList, Input.Source source, String encodedArguments) {
    this.inputList = inputList;
    this.source = source;
    this.encodedArguments = encodedArguments;
    List<Input> inputs = inputList.getInputs();
    inputs.forEach(input -> encodedValues.put(input, encodeInput(input)));
    initialKey = computeKey(inputs);
  }

  byte[] getInitialKey() {
    return initialKey;
  }

  /** Runs on the method's thread. */
  synchronized void recordEvent(Hook hook, @Nullable Object subject) {
    if (hook == Hook.THREAD_CREATION) {
      for (ThreadLocal<?> variable : source.thread().listInheritableVariables()) {
        if (usedVariables.add(variable)) {
          recordInput(ThreadLocalClassifier.findInheritedInput(variable));
        }
      }
    } else if (subject instanceof ThreadLocal<?> variable) {
      if (usedVariables.add(variable) && hook == Hook.THREAD_LOCAL_READ) {
        recordInput(ThreadLocalClassifier.findInput(variable));
      }
    } else if (subject instanceof ScopedValue<?> variable) {
      readInputs.add(new Input.Binding(variable)); // It is read after the run's own bindings end.
    }
  }

  /** A task may have a copy of the method's MDC, so the entry is read on the method's thread. */
  synchronized void recordMdcRead(@Nullable Object name) {
    if (name instanceof String text && !TRACING_MDC_NAMES.contains(text)) {
      if (source.thread().equals(ThreadState.find())) {
        recordInput(new Input.MdcEntry(text));
      } else {
        readInputs.add(new Input.MdcEntry(text));
      }
    }
  }

  /** Records that the run is about to read or overwrite {@code input}. */
  synchronized void recordInput(@Nullable Input input) {
    if (input != null) {
      readInputs.add(input);
      if (!encodedValues.containsKey(input)) {
        encodedValues.put(input, encodeInput(input));
        hasNewInput = true;
      }
    }
  }

  /** Returns whether {@code text} occurs in an argument, or in an input that the run has read. */
  synchronized boolean containsText(String text) {
    return encodedArguments.contains(text)
        || readInputs.stream()
            .anyMatch(input -> encodedValues.getOrDefault(input, "").contains(text));
  }

  synchronized boolean hasReadUser() {
    return readInputs.stream()
        .anyMatch(
            input ->
                input instanceof Input.User
                    || (input instanceof Input.RequestProperty property
                        && property.getter().getName().matches("getUserPrincipal|getRemoteUser")));
  }

  private String encodeInput(Input input) {
    try {
      String encoding = KeyEncoder.encodeValue(input.readValue(source));
      return encoding == null ? OPAQUE : encoding;
    } catch (RuntimeException _) {
      return OPAQUE; // The run gets this exception if it reads the input.
    }
  }

  /** Returns the key to save the run under, or else marks {@code scope} as uncacheable. */
  synchronized byte[] computeFinalKey(TrackingScope scope) {
    for (Input input : List.copyOf(readInputs)) {
      recordInput(input);
      if (OPAQUE.equals(encodedValues.get(input))) {
        scope.markUncacheable(
            MissCause.create(
                input instanceof Input.RequestProperty ? "request_state" : "thread_state",
                "it read " + input.getDescription() + ", whose value cannot be part of a key"));
      }
    }
    if (!hasNewInput || scope.findContext() == null) {
      return initialKey;
    }
    List<Input> inputs = inputList.addInputs(readInputs);
    if (inputs == null) {
      scope.markUncacheable(
          MissCause.create(
              "thread_state", "its runs have read more than " + MAX_INPUT_COUNT + " inputs"));
    } else if (encodedValues.keySet().containsAll(inputs)) {
      return computeKey(inputs);
    } else {
      scope.markUncacheable(MissCause.NEW_INPUT);
    }
    return initialKey;
  }

  /** A digest keeps keys small, and keeps credentials out of diagnostics. */
  private byte[] computeKey(List<Input> inputs) {
    var text = new StringBuilder(encodedArguments);
    inputs.forEach(input -> text.append(encodedValues.get(input)));
    // UTF-8 would map all unpaired surrogates to one character.
    ByteBuffer bytes = ByteBuffer.allocate(text.length() * Character.BYTES);
    bytes.asCharBuffer().put(text.toString());
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes.array());
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }
}
