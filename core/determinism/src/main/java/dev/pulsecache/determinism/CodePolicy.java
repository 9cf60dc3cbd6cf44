package dev.pulsecache.determinism;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pulsecache.determinism.ValueInspector.Inspection;
import dev.pulsecache.determinism.allowlist.ExpiringInputs;
import dev.pulsecache.determinism.allowlist.Profile;
import dev.pulsecache.determinism.allowlist.SharedValues;
import dev.pulsecache.determinism.allowlist.TrustedCalls;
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
   * @param call if not null, that object may call this unlisted member
   */
  record Defect(Class<?> type, @Nullable Violation call) {
    boolean isCoveredByExpiry() {
      return call == null ? ExpiringInputs.containsClass(type) : call.isCoveredByExpiry();
    }

    String describe() {
      String failure = ApplicationCode.findFailure(type);
      return failure == null
          ? "holds a %s that is not known to be immutable".formatted(type.getTypeName())
          : "holds a %s that cannot be checked, because %s".formatted(type.getName(), failure);
    }
  }

  private enum Purpose {
    READS,
    WRITES,

    /** Writes that may use members which reads may not. */
    LENIENT_WRITES
  }

  private static final List<CodePolicy> DEFAULT_POLICIES =
      Stream.of(Profile.values())
          .map(profile -> new CodePolicy(profile, TrustedCalls.NONE, Purpose.READS, null))
          .toList();

  final Profile profile;
  private final TrustedCalls trustedCalls;
  final SharedValues sharedValues;

  /**
   * Whether a violation means that a write handler may have had an effect. Such a policy ignores
   * {@code @PulseConstant}, and reports assignments to shared fields.
   */
  final boolean isForWrites;

  /** Whether code that passes the checks of this policy would pass those of a read. */
  final boolean impliesReadChecks;

  final @Nullable CodePolicy writePolicy;

  private final Map<Object, Inspection> permittedValues = createWeakIdentityMap();
  private final Map<Object, Inspection> permittedConstants = createWeakIdentityMap();
  private final Map<Object, Inspection> mapperRoots = createWeakIdentityMap();

  /** Creates the policy of an application that has no write handler. */
  public CodePolicy(Profile profile, TrustedCalls trustedCalls) {
    this(profile, trustedCalls, Purpose.READS, null);
    SolePolicy.addPolicy(this);
  }

  /** Also creates the {@link #getWritePolicy}, which trusts only {@code effectFreeCalls}. */
  public CodePolicy(Profile profile, TrustedCalls trustedCalls, TrustedCalls effectFreeCalls) {
    this(
        profile,
        trustedCalls,
        Purpose.READS,
        new CodePolicy(
            profile,
            effectFreeCalls,
            trustedCalls.containsAll(effectFreeCalls) ? Purpose.WRITES : Purpose.LENIENT_WRITES,
            null));
    SolePolicy.addPolicy(this);
  }

  private CodePolicy(
      Profile profile,
      TrustedCalls trustedCalls,
      Purpose purpose,
      @Nullable CodePolicy writePolicy) {
    this.profile = profile;
    this.trustedCalls = trustedCalls;
    this.isForWrites = purpose != Purpose.READS;
    this.impliesReadChecks = purpose != Purpose.LENIENT_WRITES;
    this.writePolicy = writePolicy;
    this.sharedValues =
        new SharedValues(Allowlists.getAllowlist(profile), trustedCalls, ApplicationCode::contains);
  }

  /** Returns the policy for the runs of the application's write handlers. */
  public CodePolicy getWritePolicy() {
    return requireNonNull(writePolicy, "the policy was created without effectFreeCalls");
  }

  /** A map view, because the Spring starter treats a call of a Cache as the application's input. */
  private static Map<Object, Inspection> createWeakIdentityMap() {
    return Caffeine.newBuilder()
        .weakKeys()
        .executor(Runnable::run)
        .<Object, Inspection>build()
        .asMap();
  }

  /** Returns the policy of {@code profile} that has no declaration. */
  static CodePolicy getDefault(Profile profile) {
    return DEFAULT_POLICIES.stream()
        .filter(policy -> policy.profile == profile)
        .findFirst()
        .orElseThrow();
  }

  static boolean isAlwaysPermitted(Object value) {
    return DEFAULT_POLICIES.stream()
        .allMatch(policy -> policy.inspectValue(value, _ -> false).isUnrestricted());
  }

  public boolean trustsMember(String memberName) {
    return trustedCalls.containsMember(memberName);
  }

  boolean trustsClass(Class<?> type) {
    return trustsMember(ApplicationCode.getSourceClassName(type) + ".*");
  }

  boolean trustsLocation(Location location) {
    return trustsClass(location.type())
        || (trustsMember(location.getMemberName()) && location.isDeclarable());
  }

  /** Checks the handler or bean in which a run starts. */
  Inspection inspectEntryPoint(Object entryPoint, Predicate<Object> isTracked) {
    Class<?> type = entryPoint.getClass();
    String name = ApplicationCode.getSourceClassName(type);
    if (!ApplicationCode.contains(type) && !trustsClass(type)) {
      String failure = ApplicationCode.findFailure(type);
      var violation =
          new Violation(
              Violation.Kind.UNCHECKED_CODE,
              name,
              "%s cannot be checked, because %s. %s"
                  .formatted(
                      name,
                      failure == null ? "it is outside the application's packages" : failure,
                      profile.describeDeclaration(name + ".*")));
      return new Inspection(new Defect(type, violation), /* hasMapper= */ false, null);
    }
    return inspectValue(entryPoint, isTracked);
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

  /** Returns whether every run may use {@code value} without a further check. */
  boolean isKnownPermitted(Object value, boolean isDeclared) {
    Inspection inspection = findInspection(value, isDeclared);
    return inspection != null && inspection.isUnrestricted();
  }

  private @Nullable Inspection findInspection(Object value, boolean isDeclared) {
    if (isDeclared) {
      return ValueInspector.hasUncheckedParts(value)
          ? permittedConstants.get(value)
          : Inspection.UNRESTRICTED;
    }
    return value instanceof String ? Inspection.UNRESTRICTED : permittedValues.get(value);
  }

  /** Checks {@code value}, which outlives a run, or is an instance of {@link BoundTypes}. */
  Inspection inspectValue(Object value, Predicate<Object> isTracked) {
    return inspectValue(value, isTracked, /* isDeclared= */ false);
  }

  /** Checks a result of {@link MapperConfiguration#listRoots}. */
  Inspection inspectMapperRoot(Object root) {
    Inspection inspection = mapperRoots.get(root);
    if (inspection == null) {
      inspection =
          new ValueInspector(this, _ -> false, /* isDeclared= */ false)
              .inspectValue(new MapperConfiguration(root));
      mapperRoots.put(root, inspection);
    }
    return inspection;
  }

  /** If {@code isDeclared}, it checks only the parts of a container, a record or a lambda. */
  Inspection inspectValue(Object value, Predicate<Object> isTracked, boolean isDeclared) {
    Inspection inspection = findInspection(value, isDeclared);
    if (inspection == null) {
      var inspector = new ValueInspector(this, isTracked, isDeclared);
      inspection = inspector.inspectValue(value);
      if (inspection.defect() == null && !inspector.hasTrackedPart) {
        (isDeclared ? permittedConstants : permittedValues).put(value, inspection);
      }
    }
    return inspection;
  }
}
