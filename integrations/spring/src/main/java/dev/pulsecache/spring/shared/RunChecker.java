package dev.pulsecache.spring.shared;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.determinism.CodePolicy;
import dev.pulsecache.determinism.RunListener;
import dev.pulsecache.determinism.Violation;
import dev.pulsecache.determinism.allowlist.Profile;
import dev.pulsecache.spring.instrumentation.Plugins;
import dev.pulsecache.spring.keys.KeyEncoder;
import dev.pulsecache.spring.keys.ObjectGraph;
import dev.pulsecache.spring.tracking.CallerClassifier;
import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.TrackingScope;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.context.annotation.Configuration;
import org.springframework.util.ClassUtils;

/**
 * Connects the {@link CheckedRun} of one {@link TrackingScope} to what the starter tracks: beans,
 * their proxies, bound collections and the objects of the key. Thread-safe.
 */
public final class RunChecker implements RunListener {
  /** States that the application and its libraries configure the frameworks only at start-up. */
  public static final String CONFIGURATION_DECLARATION = Configuration.class.getName() + ".*";

  /** Every run uses such an object, if only the message converter that renders its result. */
  private static final Violation UNDECLARED_CONFIGURATION =
      new Violation(
          Violation.Kind.UNLISTED_CALL,
          CONFIGURATION_DECLARATION,
          ("It uses shared objects of frameworks, such as message converters, whose configuration is"
                  + " not tracked. If they are configured only at start-up, and no callback that"
                  + " another library gives them reads a clock or other changing state, add \"%s\""
                  + " to pulse.trusted-calls.")
              .formatted(CONFIGURATION_DECLARATION),
          null);

  private final TrackingScope scope;
  private final CodePolicy policy;
  private final CheckedRun run;
  private final Set<Object> keyObjects = createIdentitySet();

  /** The objects whose parts have been checked, or are being checked. */
  private final Set<Object> trackedObjects = createIdentitySet();

  public RunChecker(TrackingScope scope, CodePolicy policy) {
    this.scope = scope;
    this.policy = policy;
    run = new CheckedRun(policy, this);
  }

  private static Set<Object> createIdentitySet() {
    return Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>(4)));
  }

  public CheckedRun.Activation enterRun() {
    return run.enter();
  }

  public void stopChecks() {
    run.stopChecks();
  }

  public void checkEntryPoint(Object bean) {
    run.checkEntryPoint(bean);
    if (!policy.trustsMember(CONFIGURATION_DECLARATION)) {
      handleViolation(UNDECLARED_CONFIGURATION);
    }
    for (String className : Plugins.listLambdaSources()) {
      checkUnlistedClass("A framework may have used a lambda of", className);
    }
  }

  /** Lets the run read the fields of {@code value} and of its parts, which are in the key. */
  public void addKeyObjects(@Nullable Object value) {
    if (value == null || keyObjects.contains(value)) {
      return;
    }
    try (var _ = CheckedRun.suspend()) {
      for (Object part : KeyEncoder.listParts(value)) {
        if (!(part instanceof Enum) && !SharedFields.isOwner(part) && keyObjects.add(part)) {
          run.addGivenObject(part);
          checkKeyLambda(part.getClass());
        }
      }
    }
  }

  /** A key has only the class and the captured values of another library's lambda. */
  private void checkKeyLambda(Class<?> type) {
    if (type.isHidden()
        && !ApplicationCode.contains(type)
        && !CallerClassifier.isFrameworkClass(type)) {
      checkUnlistedClass("Its key has a lambda of", ApplicationCode.getSourceClassName(type));
    }
  }

  /** Must precede a run whose result is passed to {@link #hasSharedPart}. */
  public void recordAllAllocations() {
    run.recordAllAllocations();
  }

  /**
   * Returns whether {@code result} has a mutable part or an application's object from before the
   * run.
   */
  public boolean hasSharedPart(Object result) {
    for (Object part : ObjectGraph.findObjects(result, _ -> true)) {
      boolean hasIdentity = KeyEncoder.isMutable(part) || ApplicationCode.contains(part.getClass());
      if (hasIdentity
          && (keyObjects.contains(part)
              || trackedObjects.contains(part)
              || (ApplicationCode.contains(part.getClass()) && !run.isAllocated(part)))) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void handleViolation(Violation violation) {
    // A filter's random id matters only if the response contains it, which LinkServer checks.
    if (!scope.isInMethod && violation.member().equals("java.util.UUID.randomUUID")) {
      return;
    }
    var cause = MissCause.create(MissCause.toTag(violation.kind()), violation.message());
    if (violation.isCoveredByExpiry() || violation.equals(UNDECLARED_CONFIGURATION)) {
      scope.recordVolatileInput(cause);
    } else if (violation.kind() == Violation.Kind.UNLISTED_CALL
        || isLibraryObject(violation.mutableClass())) {
      scope.recordUnlistedInput(cause);
    } else {
      scope.markUncacheable(cause);
    }
  }

  /** A declaration may permit such an object, so the run goes on to find the further causes. */
  private static boolean isLibraryObject(@Nullable Class<?> type) {
    return type != null
        && !type.isArray()
        && !type.getPackageName().equals("java.util.concurrent.atomic")
        && !Collection.class.isAssignableFrom(type)
        && !Map.class.isAssignableFrom(type)
        && !ApplicationCode.contains(type);
  }

  @Override
  public boolean trackField(@Nullable Object owner, Field field) {
    SharedField sharedField = SharedFields.findField(owner, field);
    if (sharedField != null) {
      addFieldRead(sharedField);
    }
    return sharedField != null;
  }

  private void addFieldRead(SharedField field) {
    if (scope.fieldReads.addField(field) == null) {
      scope.markUncacheable(MissCause.createChangedState(field.getName()));
    }
  }

  public void checkMapperContext(Object context) {
    run.checkMapperContext(context);
  }

  @Override
  public void handleSharedAssignment(@Nullable Object owner, Field field) {
    if (scope.isInMethod && !keyObjects.contains(owner)) { // SideEffects compares key objects.
      scope.markUncacheable(MissCause.createChangedState(SharedField.describeField(field)));
    }
  }

  @Override
  public boolean isTracked(Object object) {
    SharedField collection = BoundCollections.findField(object);
    if (collection != null) {
      if (trackedObjects.add(object)) {
        trackContent(collection, BoundCollections.DECLARATION);
      }
      return true;
    } else if (SharedFields.isOwner(object) && isPlainClass(object.getClass())) {
      if (trackedObjects.add(object)) {
        run.checkCodecFields(object);
        if (FrameworkCode.findLibraryClass(ClassUtils.getUserClass(object))
            != Object.class) { // It inherits setters.
          addFieldRead(SharedFields.getClientSettings(object));
        }
      }
      return true;
    }
    List<Object> delegates = SpringObjects.listDelegates(object);
    if (delegates != null && trackedObjects.add(object)) {
      if (SpringObjects.hasSetters(object)) {
        addFieldRead(SharedFields.getClientSettings(object));
        // A setter may have replaced a delegate before the version was read.
        delegates = SpringObjects.listDelegates(object);
      }
      for (Object delegate : requireNonNullElse(delegates, List.of())) {
        checkPart(delegate, "a " + object.getClass().getName());
      }
    }
    return delegates != null;
  }

  /** Returns whether only checked code and Spring's own read the state of an instance. */
  private boolean isPlainClass(Class<?> type) {
    Class<?> base = ClassUtils.getUserClass(type);
    if (base.isRecord() || base.isHidden() || !ApplicationCode.contains(base)) {
      return false;
    }
    base = FrameworkCode.findLibraryClass(base);
    return base == Object.class
        || SpringObjects.isBaseClass(base)
        || policy.trustsMember(base.getName() + ".*");
  }

  /**
   * Makes the result depend on the version of {@code field}, and checks the parts of its value.
   *
   * @param declaration states that no change of the field is undone during one run
   */
  void trackContent(SharedField field, String declaration) {
    if (!policy.trustsMember(declaration)) {
      String message =
          ("It read %s, which each hit compares. If no such value is changed and changed back"
                  + " during one run, add \"%s\" to pulse.trusted-calls.")
              .formatted(field.getName(), declaration);
      // An expiry does not cover it, as it does not cover any other state of the application.
      scope.markUncacheable(MissCause.create("shared_state", message));
    }
    SharedField.Version version = scope.fieldReads.addField(field);
    if (version == null || !field.isCurrent(version)) {
      scope.markUncacheable(MissCause.createChangedState(field.getName()));
    } else {
      version.parts.forEach(part -> checkPart(part, field.getName()));
    }
  }

  /** Checks a shared object that the run has reached without reading a field. */
  public void checkPart(@Nullable Object part, String ownerDescription) {
    Class<?> type = part == null ? null : run.findMutableClass(part);
    if (type != null) {
      // Declaring a class of the JDK would exempt every shared instance of it.
      String remedy =
          KeyEncoder.isJdkClass(type) || type.isHidden()
              ? "Make it immutable, or use it through a field with @PulseConstant."
              : Profile.SPRING.describeDeclaration(type.getName() + ".*");
      String message =
          "It used %s, which holds a %s that is not known to be immutable. %s"
              .formatted(ownerDescription, type.getTypeName(), remedy);
      handleViolation(new Violation(Violation.Kind.SHARED_STATE, type.getName(), message, type));
    }
  }

  /**
   * Records that a library's {@code type} has run code that an annotation or a mapping declares.
   */
  public void checkDeclaredCode(Class<?> type) {
    checkUnlistedClass("An expression or a constraint used", type.getName());
  }

  /** Checks a SpEL expression or an OGNL node that is about to be evaluated. */
  public void checkExpression(Object expression) {
    Class<?> type = FrameworkCode.findUnlistedEvaluator(expression);
    if (type != null) {
      checkDeclaredCode(type);
    }
  }

  /** Checks a message converter that is about to render a value. */
  public void checkConverter(Class<?> converterClass) {
    Class<?> type = FrameworkCode.findUnlistedConverter(converterClass);
    if (type != null) {
      checkPlugin(type);
    }
  }

  /** Records that a method of one of the {@link Plugins} runs. */
  public void checkPlugin(Class<?> type) {
    checkUnlistedClass("A framework used", ClassUtils.getUserClass(type).getName());
  }

  private void checkUnlistedClass(String useDescription, String className) {
    String member = className + ".*";
    if (!policy.trustsMember(member)) {
      String message =
          "%s %s, which may read a clock or static state. %s"
              .formatted(useDescription, className, Profile.SPRING.describeDeclaration(member));
      handleViolation(new Violation(Violation.Kind.UNLISTED_CALL, member, message, null));
    }
  }
}
