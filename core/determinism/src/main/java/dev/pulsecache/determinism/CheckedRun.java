package dev.pulsecache.determinism;

import dev.pulsecache.determinism.ValueInspector.Inspection;
import dev.pulsecache.determinism.allowlist.Profile;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One execution of cached code. The {@link Hooks} check a thread while it has entered a run.
 * Thread-safe, so several threads may enter the same run.
 */
public final class CheckedRun {
  /** Bounds the memory of a run that allocates many temporary objects. */
  static final int MAX_OWNED_COUNT = 1_000_000;

  private static final Violation TOO_MANY_OBJECTS =
      new Violation(
          Violation.Kind.UNCHECKED_CODE,
          "allocation",
          "It created more than %d objects of the application's classes other than records."
              .formatted(MAX_OWNED_COUNT));

  private static final Violation FAILED_INITIALIZER =
      new Violation(
          Violation.Kind.UNCHECKED_CODE, "<clinit>", "A static initializer threw an exception.");

  /** If the library creates such an object, it outlives the run, so it is shared from the start. */
  private static final ClassValue<Boolean> IS_RETAINED_BY_LIBRARY =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return JacksonTypes.isExtension(type);
        }
      };

  private static final ThreadLocal<@Nullable Activation> activations = new ThreadLocal<>();

  /** The period in which a thread is in a run, or in none. Confined to that thread. */
  public static final class Activation implements AutoCloseable {
    private static final int RECENT_OBJECT_COUNT = 8;

    private final @Nullable CheckedRun run;
    private final @Nullable Activation previous;

    /** Some objects that the run owns, which it does for good. Finding one takes no lock. */
    private final @Nullable Object[] recentObjects = new Object[RECENT_OBJECT_COUNT];

    private int nextRecentIndex;

    /** The number of static initializers in progress, whose objects outlive the run. */
    private int initializerDepth;

    private Activation(@Nullable CheckedRun run) {
      this.run = run;
      this.previous = activations.get();
    }

    /** Returns the run whose checks apply to the thread now, or null. */
    @Nullable CheckedRun findRun() {
      return initializerDepth > 0 || run == null || run.isStopped ? null : run;
    }

    @SuppressWarnings("ReferenceEquality") // Ownership is by identity.
    boolean isRecentlyOwned(Object object) {
      for (Object recent : recentObjects) {
        if (recent == object) {
          return true;
        }
      }
      return false;
    }

    boolean ownsObject(Object object) {
      Origin origin = run == null ? null : run.findOrigin(object);
      if (origin != Origin.ALLOCATED && origin != Origin.GIVEN) {
        return false;
      }
      recentObjects[nextRecentIndex] = object;
      nextRecentIndex = (nextRecentIndex + 1) % RECENT_OBJECT_COUNT;
      return true;
    }

    @Override
    public void close() {
      activations.set(previous);
      if (initializerDepth > 0 && run != null) {
        run.reportViolation(FAILED_INITIALIZER); // The code after it was not checked.
      }
    }
  }

  /** How the run came to have an object. */
  private enum Origin {
    ALLOCATED,
    GIVEN,

    /** One of its lambdas captured the object, which may be shared. */
    CAPTURED
  }

  final CodePolicy policy;
  private final RunListener listener;
  private final AllocatedObjects allocatedObjects = new AllocatedObjects();

  private @Nullable AllocatedObjects capturedObjects;

  /** They are reachable from the request or its thread in any case. */
  private @Nullable Set<Object> givenObjects;

  private @Nullable Set<Object> codecOwners;
  private volatile @Nullable Violation firstViolation;
  private volatile boolean isStopped;

  /** Set while the run's own code, and not Jackson, constructs an extension of Jackson. */
  volatile @Nullable Class<?> createdExtensionClass;

  private volatile boolean hasLogStatement;
  private volatile @Nullable String mutatingOverride;
  private volatile boolean hasMapper;
  private volatile @Nullable Class<?> sharedMutableClass;
  volatile boolean recordsAllAllocations;

  public CheckedRun(CodePolicy policy, RunListener listener) {
    this.policy = policy;
    this.listener = listener;
  }

  /** Creates a run whose checks end at its first violation. */
  CheckedRun(CodePolicy policy) {
    this.policy = policy;
    this.listener = _ -> stopChecks();
  }

  /** Checks the current thread until the result is closed. Activations nest. */
  public Activation enter() {
    return activate(this);
  }

  /** Leaves the current thread unchecked until the result is closed. */
  public static Activation suspend() {
    return activate(null);
  }

  private static Activation activate(@Nullable CheckedRun run) {
    var activation = new Activation(run);
    activations.set(activation);
    return activation;
  }

  static @Nullable CheckedRun findCurrent() {
    Activation activation = activations.get();
    return activation == null ? null : activation.findRun();
  }

  static @Nullable Activation findActivation() {
    return activations.get();
  }

  static void addInitializerDepth(int difference) {
    Activation activation = activations.get();
    if (activation != null) {
      activation.initializerDepth += difference;
    }
  }

  /**
   * Reports to the current thread's run, if any, that it uses a cache or a client which records no
   * dependency in it. No declaration permits that.
   *
   * @param description a noun phrase that names the cache or the client
   */
  public static void reportUntrackedClient(String description) {
    CheckedRun run = findCurrent();
    if (run != null) {
      String message =
          "It uses %s, whose reads are not tracked for this result.".formatted(description);
      run.reportViolation(new Violation(Violation.Kind.UNCHECKED_CODE, description, message));
    }
  }

  /**
   * Returns whether the current thread is checked, and its run has had no violation. Only then may
   * other runs reuse what the application's code has just computed, because they skip its checks.
   */
  public static boolean hasPassedChecks() {
    CheckedRun run = findCurrent();
    return run != null && run.firstViolation == null && run.policy.impliesReadChecks;
  }

  /**
   * Returns whether {@code decoder} and all parts of its immutable result pass the checks of a Java
   * handler without any declaration. It is for a thread that has not {@link #hasPassedChecks}.
   */
  public static boolean checkDecoder(Supplier<?> decoder) {
    CodePolicy policy = CodePolicy.getDefault(Profile.JAVA_HANDLER);
    var run = new CheckedRun(policy);
    Object value;
    try (var _ = run.enter()) {
      value = decoder.get();
    }
    // The constructor of another library's record has no hook.
    return run.firstViolation == null
        && new ValueInspector(policy, _ -> false, /* isDeclared= */ true)
                .inspectValue(Optional.ofNullable(value))
                .defect()
            == null;
  }

  /** Ends all checks of a run that will not be cached. */
  public void stopChecks() {
    isStopped = true;
  }

  /** Returns the first violation, or null. */
  public @Nullable Violation getViolation() {
    return firstViolation;
  }

  /** Checks the handler or bean through which a framework starts the run. */
  public void checkEntryPoint(Object entryPoint) {
    applyEntryPoint(entryPoint, policy.inspectEntryPoint(entryPoint, listener::isTracked));
  }

  /** Checks a framework's object that holds the application's handler and its interceptors. */
  public void checkFrameworkHandler(Object handler) {
    CodePolicy.Defect defect = checkValue(handler);
    if (defect == null) {
      return;
    }
    String name = ApplicationCode.getSourceClassName(defect.type());
    String message =
        "Its service or one of its interceptors is or %s. %s"
            .formatted(defect.describe(), policy.profile.describeDeclaration(name + ".*"));
    reportViolation(
        defect.call() != null
            ? defect.call()
            : new Violation(Violation.Kind.UNCHECKED_CODE, name, message, defect.type()));
  }

  void applyEntryPoint(Object entryPoint, Inspection inspection) {
    CodePolicy.Defect defect = applyInspection(inspection);
    if (defect != null) {
      String name = ApplicationCode.getSourceClassName(entryPoint.getClass());
      reportViolation(CodePolicy.describeCapture(name, defect));
    }
  }

  /** Lets the run read the fields of an object whose content is a part of its cache key. */
  public void addGivenObject(Object object) {
    addObject(object, Origin.GIVEN);
    recordLoggableObject(object.getClass());
    // A key has only the class of a method reference, and not what its target reads.
    Violation call =
        object.getClass().isHidden()
            ? ValueInspector.findUnlistedReference(object.getClass(), policy)
            : null;
    if (call != null) {
      reportViolation(call);
    }
  }

  void addAllocatedObject(Object object) {
    if (!IS_RETAINED_BY_LIBRARY.get(object.getClass())) {
      addObject(object, Origin.ALLOCATED);
    } else if (object.getClass() == createdExtensionClass) {
      createdExtensionClass = null;
      addObject(object, Origin.ALLOCATED);
    }
  }

  /** Like {@link #addAllocatedObject}, for an object that is no extension of Jackson. */
  void addOrdinaryObject(Object object) {
    addObject(object, Origin.ALLOCATED);
  }

  void addCapturedObject(Object object) {
    addObject(object, Origin.CAPTURED);
  }

  private void addObject(Object object, Origin origin) {
    if (!tryAddObject(object, origin)) {
      reportViolation(TOO_MANY_OBJECTS);
    }
  }

  private synchronized boolean tryAddObject(Object object, Origin origin) {
    if (allocatedObjects.getCount() + (capturedObjects == null ? 0 : capturedObjects.getCount())
        >= MAX_OWNED_COUNT) {
      return false;
    }
    switch (origin) {
      case ALLOCATED -> allocatedObjects.addObject(object);
      case GIVEN -> {
        if (givenObjects == null) {
          givenObjects = Collections.newSetFromMap(new IdentityHashMap<>());
        }
        givenObjects.add(object);
      }
      case CAPTURED -> {
        if (capturedObjects == null) {
          capturedObjects = new AllocatedObjects();
        }
        capturedObjects.addIfAbsent(object);
      }
    }
    return true;
  }

  private synchronized @Nullable Origin findOrigin(Object object) {
    if (allocatedObjects.containsObject(object)) {
      return Origin.ALLOCATED;
    } else if (givenObjects != null && givenObjects.contains(object)) {
      return Origin.GIVEN;
    }
    return capturedObjects != null && capturedObjects.containsObject(object)
        ? Origin.CAPTURED
        : null;
  }

  /**
   * Extends {@link #isAllocated} to the classes without a checked field, such as plain records. It
   * requires {@link ApplicationCode#enableCaptureChecks}.
   */
  public void recordAllAllocations() {
    recordsAllAllocations = true;
  }

  /** Returns whether the run has allocated {@code object}, whose class has a checked field. */
  public boolean isAllocated(Object object) {
    return findOrigin(object) == Origin.ALLOCATED;
  }

  /** Checks a value that the lambda at {@code location} has captured, possibly before this run. */
  void checkCapturedValue(Location location, Object value) {
    CodePolicy.Defect defect = findOrigin(value) == null ? checkValue(value) : null;
    if (defect != null && !policy.trustsLocation(location)) {
      reportViolation(CodePolicy.describeCapture(location.getMemberName(), defect));
    }
  }

  /** Returns the class of a mutable and untracked object that {@code value} leads to, or null. */
  public @Nullable Class<?> findMutableClass(Object value) {
    CodePolicy.Defect defect = checkValue(value);
    return defect == null ? null : defect.type();
  }

  CodePolicy.@Nullable Defect checkValue(Object value) {
    return checkValue(value, /* isDeclared= */ false);
  }

  CodePolicy.@Nullable Defect checkValue(Object value, boolean isDeclared) {
    return applyInspection(policy.inspectValue(value, listener::isTracked, isDeclared));
  }

  /** No hook sees the fields that a mapper reads, so a run may not have both kinds of value. */
  private CodePolicy.@Nullable Defect applyInspection(Inspection inspection) {
    if (inspection.defect() != null || inspection.isUnrestricted()) {
      return inspection.defect();
    }
    if (inspection.hasMapper()) {
      hasMapper = true;
    }
    if (inspection.mutableClass() != null) {
      sharedMutableClass = inspection.mutableClass();
    }
    Class<?> type = sharedMutableClass;
    if (!hasMapper || type == null) {
      return null;
    }
    String message =
        ("It uses a shared Jackson mapper, which may read any field by reflection, and a shared"
                + " object that is or holds a %s, which is not known to be immutable. If that cannot"
                + " change the result, annotate the mutable field with @PulseConstant.")
            .formatted(type.getTypeName());
    return new CodePolicy.Defect(
        type, new Violation(Violation.Kind.SHARED_STATE, type.getTypeName(), message, type));
  }

  /**
   * Checks the configuration of a mapper that a framework calls in this run.
   *
   * @param context Jackson's context of one serialization or deserialization
   */
  public void checkMapperContext(Object context) {
    try (var _ = suspend()) {
      for (Object root : MapperConfiguration.listRoots(context)) {
        CodePolicy.Defect defect = policy.inspectMapperRoot(root).defect();
        if (defect != null) {
          reportViolation(CodePolicy.describeCapture("a module of Jackson", defect));
        }
      }
    }
  }

  /** Records a log statement, whose level decides whether its arguments' methods run. */
  void recordLogStatement() {
    hasLogStatement = true;
    checkLogging();
  }

  /** Records that the run has an object of {@code type}, which it may pass to a logger. */
  void recordLoggableObject(Class<?> type) {
    String member = LogStatements.findMutatingOverride(type);
    if (member != null && !policy.trustsMember(member)) {
      mutatingOverride = member;
      checkLogging();
    }
  }

  private void checkLogging() {
    String member = mutatingOverride;
    if (hasLogStatement && member != null) {
      String message =
          ("It logs, so a level may decide whether %s runs, which is not known to leave all objects"
                  + " unchanged. %s")
              .formatted(member, policy.profile.describeDeclaration(member));
      reportViolation(new Violation(Violation.Kind.UNLISTED_CALL, member, message));
    }
  }

  /** Checks the types that the code at {@code location} can pass to a library. */
  void checkTypes(Location location, BoundTypes types) {
    CodePolicy.Defect defect = checkValue(types);
    if (defect == null || policy.trustsLocation(location)) {
      return;
    }
    String name = defect.type().getTypeName();
    String message =
        "%s uses an enum whose constant %s. %s"
            .formatted(
                location.getMemberName(),
                defect.describe(),
                policy.profile.describeDeclaration(name + ".*"));
    reportViolation(
        defect.call() != null
            ? defect.call()
            : new Violation(Violation.Kind.SHARED_STATE, name, message, defect.type()));
  }

  /**
   * Checks the fields of a shared object that a codec reads by reflection. Only the first call for
   * {@code owner} has an effect, so a cycle ends.
   */
  public void checkCodecFields(Object owner) {
    synchronized (this) {
      if (codecOwners == null) {
        codecOwners = Collections.newSetFromMap(new IdentityHashMap<>());
      }
      if (!codecOwners.add(owner)) {
        return;
      }
    }
    FieldAccess.checkCodecFields(this, owner);
  }

  void reportSharedAssignment(@Nullable Object owner, Field field) {
    try (var _ = suspend()) {
      listener.handleSharedAssignment(owner, field);
    }
  }

  boolean trackField(@Nullable Object owner, Field field) {
    try (var _ = suspend()) {
      return listener.trackField(owner, field);
    }
  }

  void reportViolation(Violation violation) {
    if (firstViolation == null) {
      firstViolation = violation;
    }
    try (var _ = suspend()) {
      listener.handleViolation(violation);
    }
  }
}
