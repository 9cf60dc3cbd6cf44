package dev.pulsecache.spring.tracking;

import dev.pulsecache.spring.keys.KeyEncoder;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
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
public final class RecordedInputs {
  private static final int MAX_INPUT_COUNT = 256;

  /** No run that read such a value is saved, so it stands for any value in a key. */
  private static final String OPAQUE = "?";

  /** The append-only list of one method's inputs. Thread-safe. */
  public static final class InputList {
    private volatile List<Input> inputs = List.of();

    public List<Input> getInputs() {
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

  public final Input.Source source;
  public final InputList inputList;

  private final String encodedArguments;
  private final Map<Input, String> encodedValues = new HashMap<>();
  private final Set<Input> readInputs = new LinkedHashSet<>();
  private final byte[] initialKey;

  /** A write makes a thread-local an input too, since it may replace the request's value. */
  private final Set<Object> usedVariables = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The values that tasks found in thread-locals, which must equal those of the method. */
  private final Set<Map.Entry<Input, String>> taskValues = new HashSet<>();

  /** What the initializers of thread-locals returned. Confined to the method's thread. */
  private final Map<Input, String> initializedValues = new HashMap<>();

  /** The values that the key has for scoped values, whichever ones the run binds to them. */
  private final Map<Input, @Nullable Object> initialBindings = new HashMap<>();

  /** Set before a run. It receives the value of each input that the run reads. */
  public Consumer<@Nullable Object> keyObjectListener = _ -> {};

  private boolean hasNewInput;

  public RecordedInputs(InputList inputList, Input.Source source, String encodedArguments) {
    this.inputList = inputList;
    this.source = source;
    this.encodedArguments = encodedArguments;
    List<Input> inputs = inputList.getInputs();
    for (Input input : inputs) {
      encodedValues.put(input, encodeInput(input));
      if (input instanceof Input.Binding) {
        initialBindings.put(input, input.readValue(source));
      }
    }
    initialKey = computeKey(inputs);
  }

  public byte[] getInitialKey() {
    return initialKey;
  }

  /** Runs on the method's thread, before each read or write of {@code variable}. */
  void recordVariable(ThreadLocal<?> variable, boolean isRead) {
    if (!usedVariables.add(variable)) {
      return;
    }
    Input input = CallerClassifier.findInput(variable);
    recordInput(input);
    if (isRead && input instanceof Input.Variable && ThreadLocals.isUninitialized(variable)) {
      source.thread().runObserved(variable::get);
      initializedValues.put(input, encodeInput(input));
    }
  }

  /** Runs in a task that reads {@code variable} without having set it. */
  synchronized void recordTaskVariable(ThreadLocal<?> variable) {
    Input input = CallerClassifier.findInput(variable);
    if (input == null) {
      return;
    }
    boolean isInheritable = variable instanceof InheritableThreadLocal;
    if (isInheritable) {
      readInputs.add(input);
    }
    Object value = ThreadLocals.isUninitialized(variable) ? null : variable.get();
    if (value != null
        && (isInheritable
            || !(input instanceof Input.Variable && Input.Variable.isBuffer(value)))) {
      readInputs.add(input);
      addKeyObjects(input);
      taskValues.add(Map.entry(input, encodeInput(input)));
    }
  }

  /** Records an input whose value can be read only on the method's thread, before a run. */
  public synchronized void deferInput(Input input) {
    readInputs.add(input);
  }

  /** Records a read of a scoped value, which the run may have bound to a shared object itself. */
  synchronized void recordBinding(Input.Binding input) {
    readInputs.add(input);
    // A run with a new binding is not saved. It only has to pass the checks, to extend the key.
    keyObjectListener.accept(
        initialBindings.containsKey(input) ? initialBindings.get(input) : input.readValue(source));
  }

  /** Records that the run is about to read or overwrite {@code input}. */
  public synchronized void recordInput(@Nullable Input input) {
    if (input != null) {
      if (readInputs.add(input)) {
        addKeyObjects(input);
      }
      if (!encodedValues.containsKey(input)) {
        encodedValues.put(input, encodeInput(input));
        hasNewInput = true;
      }
    }
  }

  /** Permits the run to read the fields of the objects that the key contains for {@code input}. */
  private void addKeyObjects(Input input) {
    try {
      keyObjectListener.accept(input.readValue(source));
    } catch (RuntimeException _) {
      // The run gets this exception too.
    }
  }

  /** Returns false if {@code text} is in no argument and in no input that the run has read. */
  public synchronized boolean mayContainText(String text) {
    return encodedArguments.contains(text)
        || readInputs.stream()
            .map(input -> encodedValues.getOrDefault(input, OPAQUE))
            .anyMatch(value -> value.equals(OPAQUE) || value.contains(text));
  }

  public synchronized boolean hasRead(Input input) {
    return readInputs.contains(input);
  }

  public synchronized boolean hasReadUser() {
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

  /** Returns an input whose value the run has changed, or null. */
  synchronized @Nullable Input findChangedInput() {
    for (Input input : readInputs) {
      String initialValue = input.isMutable() ? encodedValues.get(input) : null;
      if (initialValue != null) {
        String value = encodeInput(input);
        if (!value.equals(initialValue) && !value.equals(initializedValues.get(input))) {
          return input;
        }
      }
    }
    return null;
  }

  /** Returns the thread-locals that the run has used, and whose changes cannot be seen. */
  synchronized List<Input.Variable> listBuffers() {
    List<Input.Variable> buffers = new ArrayList<>();
    for (Input input : readInputs) {
      if (input instanceof Input.Variable variable && variable.holdsBuffer(source)) {
        buffers.add(variable);
      }
    }
    return buffers;
  }

  /** Returns the key to save the run under, or else marks {@code scope} as uncacheable. */
  public synchronized byte[] computeFinalKey(TrackingScope scope) {
    for (Input input : readInputs) {
      hasNewInput |= !encodedValues.containsKey(input);
      if (OPAQUE.equals(encodedValues.get(input)) || OPAQUE.equals(initializedValues.get(input))) {
        scope.markUncacheable(
            MissCause.create(
                input instanceof Input.RequestProperty ? "request_state" : "thread_state",
                "it read " + input.getDescription() + ", whose value cannot be part of a key"));
      }
    }
    for (Map.Entry<Input, String> entry : taskValues) {
      if (!entry.getValue().equals(encodedValues.getOrDefault(entry.getKey(), entry.getValue()))) {
        scope.markUncacheable(
            MissCause.create(
                "thread_state",
                "its task read "
                    + entry.getKey().getDescription()
                    + ", with another value than the method's thread has"));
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
