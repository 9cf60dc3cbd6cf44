package dev.pulsecache.spring;

import static dev.pulsecache.spring.VolatileInputs.MONOTONIC_TIME_METHOD;
import static dev.pulsecache.spring.VolatileInputs.SYSTEM_TIME_METHOD;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.constant.ClassDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AccessFlag;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import net.bytebuddy.agent.ByteBuddyAgent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.util.ClassUtils;

/**
 * Instruments the JVM so that each {@link Hook} calls its listener in {@link HookListeners}. JDK
 * classes cannot see the application's class loader, so they call through the static fields of a
 * class that is generated in {@code java.lang}. See journal/spring-inputs.md.
 */
final class Agent implements ClassFileTransformer {
  private static final Logger logger = LoggerFactory.getLogger(Agent.class);

  /** The suffix separates copies of the starter in different class loaders. */
  private static final ClassDesc LISTENERS =
      ClassDesc.of("java.lang.PulseCacheListeners" + System.identityHashCode(Agent.class));

  private static volatile @Nullable String failure = "it has not been installed";
  private static boolean hasAttemptedInstallation;

  private record Target(
      Hook hook, String classPattern, String className, List<String> methodNames) {
    boolean matchesMethod(MethodModel method) {
      if (hook == Hook.SYSTEM_TIME_READ) {
        return method.code().stream()
            .flatMap(CodeModel::elementStream)
            .anyMatch(
                element ->
                    VolatileInputs.isTimeCall(element, SYSTEM_TIME_METHOD)
                        || VolatileInputs.isTimeReference(element, SYSTEM_TIME_METHOD));
      }
      String name = method.methodName().stringValue();
      String descriptor = method.methodTypeSymbol().displayDescriptor();
      return methodNames.contains(name)
          || methodNames.contains(name + descriptor.substring(0, descriptor.indexOf(')') + 1));
    }

    boolean matchesClass(String internalName, List<String> supertypeNames) {
      return switch (classPattern.charAt(0)) {
        case '*' -> internalName.endsWith(className);
        case '+' -> supertypeNames.contains(className);
        default -> internalName.equals(className);
      };
    }
  }

  private final List<Target> targets = new ArrayList<>();

  private Agent() {
    for (Hook hook : Hook.values()) {
      for (String target : hook.targets) {
        List<String> words = List.of(target.split(" "));
        String className = words.getFirst().replaceFirst("^[*+]", "");
        targets.add(new Target(hook, words.getFirst(), className, words.subList(1, words.size())));
      }
    }
  }

  /** Returns why inputs cannot be detected, or null. */
  static @Nullable String getFailure() {
    return failure;
  }

  /** Installs the agent once. A failure is logged, and disables caching. */
  static synchronized void install() {
    if (hasAttemptedInstallation) {
      return;
    }
    hasAttemptedInstallation = true;
    try {
      Instrumentation instrumentation = ByteBuddyAgent.install();
      defineListeners(instrumentation);
      var _ = ThreadLocals.isUninitialized(ThreadLocal.withInitial(Object::new)); // Checks the JDK.
      failure = null;
      new Agent().transformClasses(instrumentation);
    } catch (ReflectiveOperationException
        | UnmodifiableClassException
        | RuntimeException
        | LinkageError e) {
      recordFailure(e);
    }
  }

  /** Instruments the loaded classes that {@code filter} accepts again. */
  static synchronized void retransformClasses(Predicate<Class<?>> filter) {
    if (failure != null) {
      return;
    }
    Instrumentation instrumentation = ByteBuddyAgent.getInstrumentation();
    Class<?>[] types =
        Stream.<Class<?>>of(instrumentation.getAllLoadedClasses())
            .filter(instrumentation::isModifiableClass)
            .filter(filter)
            .filter(Agent::canLink)
            .toArray(Class<?>[]::new);
    try {
      instrumentation.retransformClasses(types);
    } catch (UnmodifiableClassException | RuntimeException | LinkageError | InternalError e) {
      recordFailure(e);
    }
  }

  /** A class that lacks an optional dependency never runs, and would fail the retransformation. */
  private static boolean canLink(Class<?> type) {
    try {
      var _ = type.getConstructors(); // Links the class without initializing it.
      return true;
    } catch (LinkageError _) {
      return false;
    }
  }

  static void recordFailure(Throwable exception) {
    failure = exception.toString();
    logger.error(
        "No @PulseCacheable method is cached, because the JVM could not be instrumented. If it"
            + " refuses dynamic agents, start it with -javaagent:byte-buddy-agent.jar.",
        exception);
  }

  private static void defineListeners(Instrumentation instrumentation)
      throws ReflectiveOperationException {
    Set<Module> starterModule = Set.of(Agent.class.getModule());
    instrumentation.redefineModule(
        Object.class.getModule(),
        Set.of(),
        Map.of(),
        Map.of(
            "java.lang",
            starterModule,
            "java.util",
            starterModule,
            "java.util.concurrent",
            starterModule,
            "java.util.function",
            starterModule),
        Set.of(),
        Map.of());
    byte[] bytes =
        ClassFile.of()
            .build(
                LISTENERS,
                builder -> {
                  builder.withFlags(AccessFlag.PUBLIC, AccessFlag.FINAL);
                  HookInserter.addTimeMethod(
                      LISTENERS, builder, SYSTEM_TIME_METHOD, Hook.SYSTEM_TIME_READ);
                  HookInserter.addTimeMethod(
                      LISTENERS, builder, MONOTONIC_TIME_METHOD, Hook.MONOTONIC_TIME_READ);
                  ApplicationHookInserter.addHookMethods(LISTENERS, builder);
                  WriterReferences.addBootstrapMethod(LISTENERS, builder);
                  for (Hook hook : Hook.values()) {
                    builder.withField(
                        hook.name(),
                        HookInserter.LISTENER_TYPE,
                        ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC);
                  }
                });
    Class<?> listeners =
        MethodHandles.privateLookupIn(Object.class, MethodHandles.lookup()).defineClass(bytes);
    for (Hook hook : Hook.values()) {
      BiConsumer<@Nullable Object, @Nullable Object> listener = HookListeners.createListener(hook);
      listener.accept(null, null); // Loads its classes while loading cannot trigger a hook.
      listeners.getField(hook.name()).set(null, listener);
    }
    ThreadIdentity.clearUses(); // Those calls were not the application's.
  }

  private void transformClasses(Instrumentation instrumentation)
      throws ClassNotFoundException, UnmodifiableClassException {
    // A JDK class that first loaded inside the transformer would not be transformed.
    for (Target target : targets) {
      if (target.classPattern.matches("(java|sun|jdk/internal/foreign)/.*")) {
        Class.forName(ClassUtils.convertResourcePathToClassName(target.classPattern), false, null);
      }
    }
    var _ = findTargets("", List.of());
    var _ = ApplicationClasses.contains("", null);
    var _ = VerifiedClasses.isStateGetter("", "");
    var _ = VolatileInputs.mayReadSystemTime("", null, new byte[0]);
    instrumentation.addTransformer(this, true);
    instrumentation.retransformClasses(
        Stream.<Class<?>>of(instrumentation.getAllLoadedClasses())
            .filter(instrumentation::isModifiableClass)
            .filter(this::isTarget)
            .toArray(Class<?>[]::new));
  }

  private boolean isTarget(Class<?> type) {
    List<String> supertypeNames =
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .map(supertype -> supertype.getName().replace('.', '/'))
            .toList();
    return !findTargets(type.getName().replace('.', '/'), supertypeNames).isEmpty()
        || VolatileInputs.mayReadSystemTime(type);
  }

  /** Runs for every class that loads, so it uses no lambda, which would load more. */
  private List<Target> findTargets(String internalName, List<String> supertypeNames) {
    List<Target> matches = new ArrayList<>();
    for (Target target : targets) {
      if (target.matchesClass(internalName, supertypeNames)) {
        matches.add(target);
      }
    }
    return matches;
  }

  private static List<String> listSupertypes(byte[] bytes) {
    ClassModel model = ClassFile.of().parse(bytes);
    return Stream.concat(model.superclass().stream(), model.interfaces().stream())
        .map(ClassEntry::asInternalName)
        .toList();
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String className,
      @Nullable Class<?> redefinedClass,
      @Nullable ProtectionDomain domain,
      byte[] bytes) {
    if (className == null) {
      return null;
    }
    try {
      // Parsing loads JDK classes, so it must not run for one of them.
      List<Target> matches =
          findTargets(className, loader == null ? List.of() : listSupertypes(bytes));
      if (loader != null
          && VolatileInputs.mayReadSystemTime(className.replace('/', '.'), domain, bytes)) {
        matches.add(new Target(Hook.SYSTEM_TIME_READ, className, className, List.of()));
      }
      if (loader != null && ApplicationClasses.contains(className.replace('/', '.'), domain)) {
        return insertHooks(
            bytes,
            matches,
            method ->
                ApplicationHookInserter.supportsMethod(method)
                    ? new ApplicationHookInserter(LISTENERS, method, loader, domain)
                    : null);
      }
      return matches.isEmpty() ? null : insertHooks(bytes, matches, null);
    } catch (RuntimeException | LinkageError e) {
      recordFailure(e); // The JVM would ignore it.
      return null;
    }
  }

  private static byte[] insertHooks(
      byte[] bytes,
      List<Target> matches,
      @Nullable Function<MethodModel, @Nullable CodeTransform> firstInserters) {
    // Generating stack maps would need every class that a method mentions, optional ones too.
    ClassFile classFile = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
    ClassModel model = classFile.parse(bytes);
    return classFile.transformClass(
        model,
        (builder, element) -> {
          CodeTransform inserters =
              firstInserters != null && element instanceof MethodModel method
                  ? firstInserters.apply(method)
                  : null;
          for (Target target : matches) {
            if (element instanceof MethodModel method && target.matchesMethod(method)) {
              var inserter = new HookInserter(LISTENERS, target.hook, method);
              inserters = inserters == null ? inserter : inserters.andThen(inserter);
            }
          }
          if (inserters == null) {
            builder.with(element);
          } else {
            builder.transformMethod(
                (MethodModel) element, MethodTransform.transformingCode(inserters));
          }
        });
  }
}
