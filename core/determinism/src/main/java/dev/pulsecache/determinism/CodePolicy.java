package dev.pulsecache.determinism;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pulsecache.determinism.allowlist.Profile;
import dev.pulsecache.determinism.allowlist.SharedValues;
import dev.pulsecache.determinism.allowlist.TrustedCalls;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the cached code of one application may use. Thread-safe. */
public final class CodePolicy {
  /**
   * Why a value may not be shared.
   *
   * @param type the class of the object, inside the value, that is not permitted
   * @param call if not null, that object may be a method reference to this unlisted member
   */
  record Defect(Class<?> type, @Nullable Violation call) {
    String describe() {
      String failure = ApplicationCode.findFailure(type);
      return failure == null
          ? "holds a %s that is not known to be immutable".formatted(type.getTypeName())
          : "holds a %s that cannot be checked, because %s".formatted(type.getName(), failure);
    }
  }

  private static final List<CodePolicy> DEFAULT_POLICIES =
      Stream.of(Profile.values())
          .map(profile -> new CodePolicy(profile, TrustedCalls.NONE))
          .toList();

  /** Whether every read of an instance's state passes a hook, so sharing it needs no check. */
  private static final ClassValue<Boolean> IS_CHECKED_ON_READ =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return type == Object.class
              || type == Enum.class
              || (!type.isHidden()
                  && !type.isRecord()
                  && ApplicationCode.contains(type)
                  && Stream.of(type.getDeclaredFields()).noneMatch(CodePolicy::isReadByCodec)
                  && get(type.getSuperclass()));
        }
      };

  final Profile profile;
  private final TrustedCalls trustedCalls;
  private final SharedValues sharedValues;

  /** A map view, because the Spring starter treats a call of a Cache as the application's input. */
  private final Map<Object, Boolean> permittedValues =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).<Object, Boolean>build().asMap();

  public CodePolicy(Profile profile, TrustedCalls trustedCalls) {
    this.profile = profile;
    this.trustedCalls = trustedCalls;
    this.sharedValues =
        new SharedValues(Allowlists.getAllowlist(profile), trustedCalls, ApplicationCode::contains);
  }

  /** Jackson reads such a field by reflection, which passes no hook. */
  static boolean isReadByCodec(Field field) {
    return !Modifier.isStatic(field.getModifiers())
        && FieldAccess.isChecked(field)
        && (Modifier.isPublic(field.getModifiers())
            || Stream.concat(
                    Stream.of(field.getAnnotations()),
                    Stream.of(field.getDeclaringClass().getAnnotations()))
                .anyMatch(
                    annotation -> annotation.annotationType().getName().contains(".jackson.")));
  }

  static boolean isAlwaysPermitted(Object value) {
    return DEFAULT_POLICIES.stream()
        .allMatch(policy -> policy.checkValue(value, _ -> false) == null);
  }

  public boolean trustsMember(String memberName) {
    return trustedCalls.containsMember(memberName);
  }

  boolean trustsLocation(Location location) {
    return trustsMember(location.getMemberName());
  }

  /** Returns why no run that starts in {@code entryPoint} can be cached, or null. */
  @Nullable Violation checkEntryPoint(Object entryPoint, Predicate<Object> isTracked) {
    Class<?> type = entryPoint.getClass();
    String name = ApplicationCode.getSourceClassName(type);
    if (!ApplicationCode.contains(type) && !trustsMember(name + ".*")) {
      String failure = ApplicationCode.findFailure(type);
      return new Violation(
          Violation.Kind.UNCHECKED_CODE,
          name,
          "%s cannot be checked, because %s. %s"
              .formatted(
                  name,
                  failure == null ? "it is outside the application's packages" : failure,
                  profile.describeDeclaration(name + ".*")));
    }
    Defect defect = checkValue(entryPoint, isTracked);
    return defect == null ? null : describeCapture(name, defect);
  }

  static Violation describeCapture(String codeName, Defect defect) {
    if (defect.call != null) {
      return defect.call;
    }
    return new Violation(
        Violation.Kind.SHARED_STATE,
        defect.type.getTypeName(),
        ("A variable that the code in %s captured %s. If it cannot change the result, move it to a"
                + " field that is annotated with @PulseConstant.")
            .formatted(codeName, defect.describe()),
        defect.type);
  }

  /** Returns whether {@code value} has passed {@link #checkValue} for all runs. */
  boolean isKnownPermitted(Object value) {
    return value instanceof String || permittedValues.get(value) != null;
  }

  /** Returns why a run may not use {@code value}, which outlives it, or null. */
  @Nullable Defect checkValue(Object value, Predicate<Object> isTracked) {
    if (isKnownPermitted(value)) {
      return null;
    }
    var traversal = new Traversal(isTracked);
    Class<?> mutableClass;
    try (var _ = CheckedRun.suspend()) {
      mutableClass = sharedValues.findMutableClass(value, traversal::isExempt);
    } catch (LinkageError _) {
      mutableClass = value.getClass(); // The type of one of its fields is missing.
    }
    if (mutableClass != null) {
      return new Defect(mutableClass, null);
    }
    if (traversal.defect == null && !traversal.hasTrackedPart) {
      permittedValues.put(value, true);
    }
    return traversal.defect;
  }

  private final class Traversal {
    private final Predicate<Object> isTracked;
    private @Nullable Defect defect;

    /** If so, the verdict holds for one run only. */
    private boolean hasTrackedPart;

    Traversal(Predicate<Object> isTracked) {
      this.isTracked = isTracked;
    }

    boolean isExempt(Object part) {
      Class<?> type = part.getClass();
      Violation call = type.isHidden() ? findUnlistedReference(type) : null;
      if (call != null) {
        defect = new Defect(type, call);
      }
      if (IS_CHECKED_ON_READ.get(type)) {
        return true;
      }
      boolean isTrackedPart = isTracked.test(part);
      hasTrackedPart |= isTrackedPart;
      return isTrackedPart;
    }
  }

  /**
   * The class of a method reference cannot be instrumented, and does not tell its target. So each
   * expression that may have created it must be permitted.
   */
  private @Nullable Violation findUnlistedReference(Class<?> lambdaClass) {
    if (!(ApplicationCode.findOutcome(lambdaClass)
        instanceof ClassInstrumenter.Instrumented(List<MethodReference> references))) {
      return null;
    }
    return references.stream()
        .filter(reference -> reference.mayCreate(lambdaClass))
        .flatMap(reference -> Stream.ofNullable(reference.findViolation(lambdaClass, this)))
        .findFirst()
        .orElse(null);
  }
}
