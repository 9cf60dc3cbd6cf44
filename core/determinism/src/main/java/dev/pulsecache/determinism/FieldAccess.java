package dev.pulsecache.determinism;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.pulsecache.determinism.allowlist.SharedValues;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An instruction that reads a field. A run may read any field of an object that it owns. Any other
 * field is shared: it must be final or tracked, and its value must pass {@link
 * CodePolicy#inspectValue}. Thread-safe.
 */
final class FieldAccess {
  static volatile @Nullable BiConsumer<@Nullable Object, Field> assignmentListener;

  /** By declaring class and name, whether a run has asked to track the field. */
  private static final ClassValue<Map<String, AtomicBoolean>> TRACKING_FLAGS =
      new ClassValue<>() {
        @Override
        protected Map<String, AtomicBoolean> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private static final ClassValue<List<FieldAccess>> CODEC_ACCESSES =
      new ClassValue<>() {
        @Override
        protected List<FieldAccess> computeValue(Class<?> type) {
          var location = new Location(type, "toJson");
          return ValueInspector.listCodecFields(type).stream()
              .filter(Field::trySetAccessible)
              .map(field -> new FieldAccess(location, field))
              .toList();
        }
      };

  /** By name, the checked fields that a class of the application declares. */
  private static final ClassValue<Map<String, FieldAccess>> REFLECTIVE_ACCESSES =
      new ClassValue<>() {
        @Override
        protected Map<String, FieldAccess> computeValue(Class<?> type) {
          var location = new Location(Field.class, "get");
          return Stream.of(
                  ApplicationCode.contains(type) && !type.isHidden()
                      ? type.getDeclaredFields()
                      : new Field[0])
              .filter(field -> isChecked(field) && field.trySetAccessible())
              .collect(
                  toUnmodifiableMap(Field::getName, field -> new FieldAccess(location, field)));
        }
      };

  /**
   * @param isTrusted whether the policy trusts the class or the method that reads the field
   * @param isDeclared whether the field is declared constant
   * @param values the last ones that have passed the check, the newest first
   */
  @SuppressWarnings({"ArrayRecordComponent", "ReferenceEquality"}) // Never modified; by identity.
  private record Verdict(
      CodePolicy policy, boolean isTrusted, boolean isDeclared, Object[] values) {
    /** One instruction may read the field of several shared objects. */
    private static final int MAX_VALUE_COUNT = 16;

    boolean containsValue(@Nullable Object value) {
      for (Object permitted : values) {
        if (permitted == value) {
          return true;
        }
      }
      return false;
    }

    Verdict withValue(Object value) {
      var newValues = new Object[Math.min(values.length + 1, MAX_VALUE_COUNT)];
      newValues[0] = value;
      System.arraycopy(values, 0, newValues, 1, newValues.length - 1);
      return new Verdict(policy, isTrusted, isDeclared, newValues);
    }
  }

  /**
   * @param check takes the owner, or null for a static field, and the value that the field has just
   *     had, or null if it is primitive
   * @param isTrusted whether {@code check} has no effect in the runs of a policy
   */
  record ReadHook(
      BiConsumer<@Nullable Object, @Nullable Object> check, Predicate<CodePolicy> isTrusted) {
    /** Returns a hook that checks only the runs of write handlers. */
    ReadHook restrictToWrites() {
      return new ReadHook(
          (owner, value) -> {
            CheckedRun run = CheckedRun.findCurrent();
            if (run != null && run.policy.isForWrites) {
              check.accept(owner, value);
            }
          },
          policy -> !policy.isForWrites || isTrusted.test(policy));
    }
  }

  private final Location location;
  private final Field field;
  private final boolean isFinal;
  private final String name;
  private final AtomicBoolean isTracked;
  private @Nullable Verdict lastVerdict;
  private @Nullable Verdict lastWriteVerdict;

  private FieldAccess(Location location, Field field) {
    this.location = location;
    this.field = field;
    this.isFinal = isFinal(field);
    this.name = field.getDeclaringClass().getName() + "." + field.getName();
    this.isTracked = getTrackingFlag(field);
  }

  /** Returns null if every run may read the field. */
  static @Nullable ReadHook createReadHook(
      Location location, Class<?> owner, String name, String descriptor) {
    Field field = findField(owner, name);
    if (field == null || !field.trySetAccessible()) {
      return createLibraryHook(new MemberUse(location, owner, name, descriptor), null);
    }
    if (isPermittedConstant(field)) {
      return null;
    }
    var access = new FieldAccess(location, field);
    var hook = new ReadHook(access::checkRead, access::isTrusted);
    if (SharedValues.isDeclaredConstant(field)) {
      if (mayHoldDeclaredElements(field)) {
        return hook;
      }
      return field.getType().isArray() ? hook.restrictToWrites() : null;
    }
    if (ApplicationCode.contains(field.getDeclaringClass())) {
      return isChecked(field) ? hook : null;
    }
    boolean isConstant = isFinal(field) && Modifier.isStatic(field.getModifiers());
    return createLibraryHook(
        new MemberUse(location, owner, name, descriptor), isConstant ? access : null);
  }

  /** A library's field must be on the allowlist, or be a constant with a permitted value. */
  private static @Nullable ReadHook createLibraryHook(
      MemberUse use, @Nullable FieldAccess constant) {
    if (use.isAlwaysPermitted()) {
      return null;
    }
    return new ReadHook(
        (_, value) -> {
          CheckedRun run = CheckedRun.findCurrent();
          if (constant == null) {
            use.checkCurrentRun();
          } else if (run != null && use.findViolation(run.policy) != null) {
            constant.checkRead(null, value);
          }
        },
        use::isPermitted);
  }

  /** Returns null if no run can track the field. */
  static @Nullable Consumer<@Nullable Object> createWriteHook(Class<?> type, String name) {
    Field field = findField(type, name);
    if (field == null || isFinal(field) || !ApplicationCode.contains(field.getDeclaringClass())) {
      return null;
    }
    AtomicBoolean isTracked = getTrackingFlag(field);
    boolean isChecked = isChecked(field);
    return owner -> {
      if (assignmentListener != null) {
        VarHandle.fullFence(); // A run that sets the flag later reads the new value.
        if (isTracked.get()) {
          reportAssignment(owner, field);
        }

        CheckedRun run = isChecked ? CheckedRun.findCurrent() : null;
        if (run != null && (owner == null || !run.isAllocated(owner))) {
          run.reportSharedAssignment(owner, field);
        }
      }
    };
  }

  private static void reportAssignment(@Nullable Object owner, Field field) {
    BiConsumer<@Nullable Object, Field> listener = assignmentListener;
    if (listener != null) {
      try (var _ = CheckedRun.suspend()) {
        listener.accept(owner, field);
      }
    }
  }

  /** Runs after every assignment by reflection in the JVM. */
  static void reportReflectiveAssignment(Field field, @Nullable Object owner) {
    VarHandle.fullFence();
    AtomicBoolean isTracked = TRACKING_FLAGS.get(field.getDeclaringClass()).get(field.getName());
    if (isTracked != null && isTracked.get()) {
      reportAssignment(Modifier.isStatic(field.getModifiers()) ? null : owner, field);
    }
  }

  /** Runs before the read. A library's own fields are covered by its entries and declarations. */
  static void checkReflectiveRead(Field field, @Nullable Object owner) {
    CheckedRun.Activation activation = CheckedRun.findActivation();
    CheckedRun run = activation == null ? null : activation.findRun();
    if (activation == null || run == null) {
      return;
    }
    FieldAccess access = REFLECTIVE_ACCESSES.get(field.getDeclaringClass()).get(field.getName());
    boolean isStatic = Modifier.isStatic(field.getModifiers());
    boolean isShared =
        access != null
            && (isStatic
                || (field.getDeclaringClass().isInstance(owner)
                    && !activation.isRecentlyOwned(requireNonNull(owner))
                    && !activation.ownsObject(owner)));
    Violation violation =
        isShared ? requireNonNull(access).checkSharedRead(run, isStatic ? null : owner) : null;
    if (violation != null) {
      run.reportViolation(violation);
    }
  }

  /** Checks, as if {@code run} had read them, the fields that a codec would read by reflection. */
  static void checkCodecFields(CheckedRun run, Object owner) {
    for (FieldAccess access : CODEC_ACCESSES.get(owner.getClass())) {
      Violation violation = access.checkSharedRead(run, owner);
      if (violation != null) {
        run.reportViolation(violation);
      }
    }
  }

  /** Returns whether a run must remember the instances of {@code type} that it allocates. */
  static boolean hasCheckedField(Class<?> type) {
    try {
      return Stream.of(type.getDeclaredFields())
          .anyMatch(
              field ->
                  !Modifier.isStatic(field.getModifiers())
                      && (isChecked(field) || mayHoldDeclaredElements(field)));
    } catch (LinkageError _) {
      return true;
    }
  }

  /** A declaration covers an array or a collection, but not a clock or a function in it. */
  private static boolean mayHoldDeclaredElements(Field field) {
    Class<?> type = field.getType();
    Class<?> elementType = type.isArray() ? type.componentType() : type;
    return SharedValues.isDeclaredConstant(field)
        && !elementType.isPrimitive()
        && elementType != String.class;
  }

  static boolean declaresField(Class<?> type, String name) {
    Field field = findField(type, name);
    return field != null && field.getDeclaringClass() == type;
  }

  /** Returns whether the reads of an application's field have a hook. */
  static boolean isChecked(Field field) {
    if (SharedValues.isDeclaredConstant(field) || HookInserter.isGenerated(field.getName())) {
      return false;
    }
    return !isFinal(field)
        || !(field.getType().isPrimitive()
            || field.getType() == String.class
            || (!Modifier.isStatic(field.getModifiers())
                && isPlainRecord(field.getDeclaringClass())));
  }

  /**
   * Such a record is checked as a whole where a run obtains it. No framework calls it on its own,
   * because it implements no interface through which a framework could call it.
   */
  private static boolean isPlainRecord(Class<?> type) {
    return type.isRecord() && hasOnlyPlainInterfaces(type);
  }

  private static boolean hasOnlyPlainInterfaces(Class<?> type) {
    return Stream.of(type.getInterfaces())
        .allMatch(
            parent ->
                parent.getName().startsWith("java.")
                    || (ApplicationCode.contains(parent)
                        && (parent.isSealed() || !Captures.areChecked)
                        && hasOnlyPlainInterfaces(parent)));
  }

  /** A null value may precede the assignment in the static initializer. */
  private static boolean isPermittedConstant(Field field) {
    if (!isFinal(field) || !Modifier.isStatic(field.getModifiers())) {
      return false;
    }
    Object value = readUnchecked(field, null);
    return value != null && !Clients.isUntyped(field, value) && CodePolicy.isAlwaysPermitted(value);
  }

  private static boolean isFinal(Field field) {
    return Modifier.isFinal(field.getModifiers());
  }

  private static AtomicBoolean getTrackingFlag(Field field) {
    return TRACKING_FLAGS
        .get(field.getDeclaringClass())
        .computeIfAbsent(field.getName(), _ -> new AtomicBoolean());
  }

  /** Resolves a field as the JVM does. Returns null if reflection cannot see it. */
  static @Nullable Field findField(Class<?> type, String name) {
    try {
      return type.getDeclaredField(name);
    } catch (NoSuchFieldException _) {
      return Stream.concat(Stream.of(type.getInterfaces()), Stream.ofNullable(type.getSuperclass()))
          .flatMap(supertype -> Stream.ofNullable(findField(supertype, name)))
          .findFirst()
          .orElse(null);
    } catch (LinkageError _) {
      return null;
    }
  }

  /** Keeps a hook in {@link Field#get} from taking this read for the run's own. */
  private static @Nullable Object readUnchecked(Field field, @Nullable Object owner) {
    try (var _ = CheckedRun.suspend()) {
      return readValue(field, owner);
    }
  }

  static @Nullable Object readValue(Field field, @Nullable Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }

  private boolean isTrusted(CodePolicy policy) {
    return policy.trustsClass(field.getDeclaringClass()) || policy.trustsLocation(location);
  }

  private void checkRead(@Nullable Object owner, @Nullable Object value) {
    CheckedRun.Activation activation = CheckedRun.findActivation();
    CheckedRun run = activation == null ? null : activation.findRun();
    if (activation == null || run == null) {
      return;
    }
    // The cheaper conditions come first. Only the last one takes the run's lock.
    boolean needsCheck =
        owner == null
            ? !isPermittedValue(run.policy, value) && Modifier.isStatic(field.getModifiers())
            : !activation.isRecentlyOwned(owner)
                && !isPermittedValue(run.policy, value)
                && !activation.ownsObject(owner);
    Violation violation = needsCheck ? checkSharedRead(run, owner) : null;
    if (violation != null) {
      run.reportViolation(violation);
    }
  }

  private @Nullable Verdict getLastVerdict(CodePolicy policy) {
    return policy.isForWrites ? lastWriteVerdict : lastVerdict;
  }

  private void setLastVerdict(Verdict verdict) {
    if (verdict.policy.isForWrites) {
      lastWriteVerdict = verdict;
    } else {
      lastVerdict = verdict;
    }
  }

  /** Returns whether the read is permitted whoever owns the object. False if unknown. */
  @SuppressWarnings("ReferenceEquality") // A verdict holds for one policy.
  private boolean isPermittedValue(CodePolicy policy, @Nullable Object value) {
    Verdict verdict = getLastVerdict(policy);
    return isFinal
        && (value == null
            || (verdict != null && verdict.policy == policy && verdict.containsValue(value)));
  }

  @SuppressWarnings("ReferenceEquality") // A verdict holds for one policy and one object.
  private @Nullable Violation checkSharedRead(CheckedRun run, @Nullable Object owner) {
    CodePolicy policy = run.policy;
    Verdict verdict = getLastVerdict(policy);
    if (verdict == null || verdict.policy != policy) {
      verdict =
          new Verdict(
              policy,
              isTrusted(policy),
              policy.trustsMember(name)
                  || (!policy.isForWrites && SharedValues.isDeclaredConstant(field)),
              new Object[0]);
      setLastVerdict(verdict);
    }
    if (verdict.isTrusted) {
      return null;
    }
    if (!isFinal && !verdict.isDeclared) {
      if (!isTracked.get()) {
        isTracked.set(true);
      }
      if (!run.trackField(owner, field)) {
        return createViolation(policy, "is not final", null);
      }
    }
    Object value = field.getType().isPrimitive() ? null : readUnchecked(field, owner);
    if (value == null || verdict.containsValue(value)) {
      return null;
    }
    Violation untypedClient =
        !verdict.isDeclared && Clients.isUntyped(field, value)
            ? Clients.findViolation(policy, "The field " + name, value.getClass())
            : null;
    if (untypedClient != null) {
      return untypedClient;
    }
    CodePolicy.Defect defect = run.checkValue(value, verdict.isDeclared);
    if (defect == null) {
      if (policy.isKnownPermitted(value, verdict.isDeclared)) {
        setLastVerdict(verdict.withValue(value));
      }
      return null;
    }
    if (defect.call() != null) {
      return defect.call();
    }
    return verdict.isDeclared
        ? createElementViolation(policy, defect)
        : createViolation(policy, defect.describe(), defect.type());
  }

  private Violation createElementViolation(CodePolicy policy, CodePolicy.Defect defect) {
    String declaration = policy.profile.describeDeclaration(defect.type().getName() + ".*");
    return new Violation(
        Violation.Kind.SHARED_STATE,
        name,
        "%s reads the constant %s, whose declaration does not cover its elements. It %s. %s"
            .formatted(location.getMemberName(), name, defect.describe(), declaration),
        defect.type());
  }

  private Violation createViolation(
      CodePolicy policy, String problem, @Nullable Class<?> mutableClass) {
    return new Violation(
        Violation.Kind.SHARED_STATE,
        name,
        "%s reads the shared field %s, which %s. %s Annotating it with @PulseConstant has the same effect."
            .formatted(
                location.getMemberName(), name, problem, policy.profile.describeDeclaration(name)),
        mutableClass);
  }
}
