package dev.pulsecache.determinism;

import java.lang.constant.ConstantDescs;
import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What instrumented code calls; not for other use. Each hook is an {@code invokedynamic}
 * instruction. One that can never report a violation is linked to an empty method, which the
 * compiler removes. So is one that cannot under the {@link SolePolicy}.
 *
 * <p>The bootstrap method for a member receives the operand of the instruction that it checks, and
 * the name of the method that contains it.
 */
public final class Hooks {
  private static final MethodHandle RUN = findMethod(Runnable.class, "run");
  private static final MethodHandle ACCEPT = findMethod(Consumer.class, "accept", Object.class);
  private static final MethodHandle CHECK_READ =
      findMethod(BiConsumer.class, "accept", Object.class, Object.class);

  private static final Pattern CURRENCY_PATTERN = Pattern.compile("(?i)¤|,[\\s']*currency");

  private Hooks() {}

  private static MethodHandle findMethod(Class<?> owner, String name, Class<?>... parameterTypes) {
    try {
      return MethodHandles.publicLookup()
          .findVirtual(owner, name, MethodType.methodType(void.class, parameterTypes));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the JDK lacks " + owner.getName() + "." + name, e);
    }
  }

  /** Links the hook before a call, or before the creation of a method reference. */
  public static CallSite linkCall(
      Lookup caller,
      String hookName,
      MethodType type,
      Class<?> owner,
      String name,
      String descriptor,
      String callerMethod) {
    var use =
        new MemberUse(new Location(caller.lookupClass(), callerMethod), owner, name, descriptor);
    return use.isAlwaysPermitted()
        ? linkEmpty(type)
        : new ConstantCallSite(
            SolePolicy.guardHook(RUN.bindTo((Runnable) use::checkCurrentRun), use::isPermitted));
  }

  /**
   * Links the hook before a call of a logger. If that is a guard or takes a lambda, {@code calls}
   * lists the methods that run only at some levels, and the call is permitted if they are
   * read-only.
   */
  public static CallSite linkLogCall(
      Lookup caller,
      String hookName,
      MethodType type,
      Class<?> owner,
      String name,
      String descriptor,
      String callerMethod,
      String calls) {
    return LogStatements.areReadOnly(caller.lookupClass(), calls)
        ? linkRunHook(CheckedRun::recordLogStatement)
        : linkCall(caller, hookName, type, owner, name, descriptor, callerMethod);
  }

  /** Links the hook that follows each call of a logger with an object. */
  public static CallSite linkLogArgument(Lookup caller, String hookName, MethodType type) {
    return linkRunHook(CheckedRun::recordLogStatement);
  }

  /**
   * Links the hook before a call that takes a number format's pattern, which the hook takes too.
   * The JDK selects a country's currency by the date, so only a pattern without one is permitted.
   */
  public static CallSite linkPatternCall(
      Lookup caller,
      String hookName,
      MethodType type,
      Class<?> owner,
      String name,
      String descriptor,
      String callerMethod) {
    var use =
        new MemberUse(new Location(caller.lookupClass(), callerMethod), owner, name, descriptor);
    return linkConsumer(
        type,
        pattern -> {
          if (pattern instanceof String text && CURRENCY_PATTERN.matcher(text).find()) {
            use.checkCurrentRun();
          }
        });
  }

  /** Links the hook before the constructor call of a {@code new} expression. */
  public static CallSite linkCreation(
      Lookup caller,
      String hookName,
      MethodType type,
      Class<?> owner,
      String name,
      String descriptor,
      String callerMethod) {
    if (!ApplicationCode.contains(owner) || !JacksonTypes.isExtension(owner)) {
      return linkCall(caller, hookName, type, owner, name, descriptor, callerMethod);
    }
    return linkRunHook(run -> run.createdExtensionClass = owner);
  }

  /** Links the hook before a field read. It takes the arguments of {@link FieldAccess.ReadHook}. */
  public static CallSite linkRead(
      Lookup caller,
      String hookName,
      MethodType type,
      Class<?> owner,
      String name,
      String descriptor,
      String callerMethod) {
    var location = new Location(caller.lookupClass(), callerMethod);
    return linkReadHook(type, FieldAccess.createReadHook(location, owner, name, descriptor));
  }

  /** Like {@link #linkRead}, for a counter whose increment is an effect, but no input. */
  public static CallSite linkCounterRead(
      Lookup caller,
      String hookName,
      MethodType type,
      Class<?> owner,
      String name,
      String descriptor,
      String callerMethod) {
    var location = new Location(caller.lookupClass(), callerMethod);
    FieldAccess.ReadHook hook = FieldAccess.createReadHook(location, owner, name, descriptor);
    return linkReadHook(type, hook == null ? null : hook.restrictToWrites());
  }

  private static CallSite linkReadHook(MethodType type, FieldAccess.@Nullable ReadHook hook) {
    return hook == null
        ? linkEmpty(type)
        : new ConstantCallSite(
            SolePolicy.guardHook(CHECK_READ.bindTo(hook.check()), hook.isTrusted()));
  }

  /** Links the hook after an assignment. It takes the owner, or null for a static field. */
  public static CallSite linkWrite(
      Lookup caller,
      String hookName,
      MethodType type,
      Class<?> owner,
      String name,
      String descriptor,
      String callerMethod) {
    CallSite tracking = linkConsumer(type, FieldAccess.createWriteHook(owner, name));
    CallSite check = linkAssignment(caller, hookName, type, owner, name, descriptor, callerMethod);
    return new ConstantCallSite(
        MethodHandles.foldArguments(check.getTarget(), tracking.getTarget()));
  }

  /** Like {@link #linkWrite}, but only checks for the effect of a write handler. */
  public static CallSite linkAssignment(
      Lookup caller,
      String hookName,
      MethodType type,
      Class<?> owner,
      String name,
      String descriptor,
      String callerMethod) {
    var assignment =
        FieldAssignment.create(new Location(caller.lookupClass(), callerMethod), owner, name);
    if (assignment == null) {
      return linkEmpty(type);
    }
    MethodHandle check = linkConsumer(type, assignment::checkCurrentRun).getTarget();
    return new ConstantCallSite(SolePolicy.guardHook(check, assignment::isPermitted));
  }

  /** Links the hook at a class literal, or at the list of an enum's constants. */
  public static CallSite linkType(
      Lookup caller, String hookName, MethodType type, Class<?> namedType, String callerMethod) {
    var location = new Location(caller.lookupClass(), callerMethod);
    return linkTypeCheck(type, location, BoundTypes.findForType(namedType));
  }

  /**
   * Links the hook before a value is used as another type. The types are descriptors, because the
   * caller may lack access to them.
   */
  public static CallSite linkConversion(
      Lookup caller,
      String hookName,
      MethodType type,
      String source,
      String target,
      String callerMethod) {
    MethodType conversion;
    try {
      conversion =
          MethodType.fromMethodDescriptorString(
              "(" + source + ")" + target, caller.lookupClass().getClassLoader());
    } catch (TypeNotPresentException | LinkageError _) {
      return linkEmpty(type); // The value is null.
    }
    Class<?> sourceClass = conversion.parameterType(0);
    if (!Clients.isClient(sourceClass) || Clients.isClient(conversion.returnType())) {
      return linkEmpty(type);
    }
    var location = new Location(caller.lookupClass(), callerMethod);
    return linkRunHook(
        run -> {
          Violation violation =
              Clients.findViolation(run.policy, location.getMemberName(), sourceClass);
          if (violation != null && !run.policy.trustsLocation(location)) {
            run.reportViolation(violation);
          }
        });
  }

  /** Links the first hook in a constructor. */
  public static CallSite linkInheritance(Lookup caller, String hookName, MethodType type) {
    var location = new Location(caller.lookupClass(), ConstantDescs.INIT_NAME);
    Class<?> createdClass = caller.lookupClass();
    BoundTypes types = BoundTypes.findForInstance(createdClass);
    if (LogStatements.findMutatingOverride(createdClass) == null) {
      return linkTypeCheck(type, location, types);
    }
    return linkRunHook(
        run -> {
          run.checkTypes(location, types);
          run.recordLoggableObject(createdClass);
        });
  }

  private static CallSite linkTypeCheck(MethodType type, Location location, BoundTypes types) {
    return types.isEmpty() ? linkEmpty(type) : linkRunHook(run -> run.checkTypes(location, types));
  }

  private static CallSite linkRunHook(Consumer<CheckedRun> action) {
    Runnable hook =
        () -> {
          CheckedRun run = CheckedRun.findCurrent();
          if (run != null) {
            action.accept(run);
          }
        };
    return new ConstantCallSite(RUN.bindTo(hook));
  }

  /** Links the second hook in a constructor, which takes the new object. */
  public static CallSite linkAllocation(Lookup caller, String hookName, MethodType type) {
    if (FieldAccess.hasCheckedField(caller.lookupClass())) {
      Class<?> ordinaryClass =
          JacksonTypes.isExtension(caller.lookupClass()) ? null : caller.lookupClass();
      return linkConsumer(type, object -> recordAllocation(object, ordinaryClass));
    }
    return linkConsumer(type, Captures.areChecked ? Hooks::recordOptionalAllocation : null);
  }

  private static void recordOptionalAllocation(@Nullable Object object) {
    CheckedRun run = CheckedRun.findCurrent();
    if (run != null && run.recordsAllAllocations && object != null) {
      run.addAllocatedObject(object);
    }
  }

  /** {@code ordinaryClass} is null, or known to be no extension of Jackson. */
  private static void recordAllocation(@Nullable Object object, @Nullable Class<?> ordinaryClass) {
    CheckedRun run = CheckedRun.findCurrent();
    if (run == null || object == null) {
      return;
    }
    if (object.getClass() == ordinaryClass) {
      run.addOrdinaryObject(object);
    } else {
      run.addAllocatedObject(object);
    }
  }

  /** Links the hook after a lambda expression that captures objects. It takes the lambda. */
  public static CallSite linkCapture(Lookup caller, String hookName, MethodType type) {
    return linkConsumer(type, Captures::recordCaptures);
  }

  /** Links the hook at the start of a lambda's body, which takes one captured value. */
  public static CallSite linkCaptureRead(Lookup caller, String methodName, MethodType type) {
    var location = new Location(caller.lookupClass(), methodName);
    return linkConsumer(type, value -> Captures.checkValue(location, value));
  }

  public static void enterStaticInitializer() {
    CheckedRun.addInitializerDepth(1);
  }

  public static void exitStaticInitializer() {
    CheckedRun.addInitializerDepth(-1);
  }

  private static CallSite linkConsumer(MethodType type, @Nullable Consumer<@Nullable Object> hook) {
    return hook == null ? linkEmpty(type) : new ConstantCallSite(ACCEPT.bindTo(hook));
  }

  private static CallSite linkEmpty(MethodType type) {
    return new ConstantCallSite(MethodHandles.empty(type));
  }
}
