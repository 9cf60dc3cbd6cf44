package dev.pulsecache.spring.tracking;

import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.determinism.RegionalDefaults;
import dev.pulsecache.spring.instrumentation.Hook;
import dev.pulsecache.spring.instrumentation.HookInserter;
import dev.pulsecache.spring.instrumentation.HookTarget;
import dev.pulsecache.spring.instrumentation.Plugins;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.shared.SharedFields;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.bytebuddy.agent.ByteBuddyAgent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Instruments the JVM so that each {@link Hook} calls its listener in {@link HookListeners}. JDK
 * classes cannot see the application's class loader, so they call through the static fields of a
 * class that is generated in {@code java.lang}. See journal/spring-inputs.md.
 */
public final class Agent implements ClassFileTransformer {
  private static final Logger logger = LoggerFactory.getLogger(Agent.class);

  /** The suffix separates copies of the starter in different class loaders. */
  private static final ClassDesc LISTENERS =
      ClassDesc.of("java.lang.PulseCacheListeners" + System.identityHashCode(Agent.class));

  private static volatile @Nullable String failure = "it has not been installed";
  private static boolean hasAttemptedInstallation;

  private final List<HookTarget> targets = HookTarget.listTargets();

  private Agent() {}

  /** Returns why inputs cannot be detected, or null. */
  public static @Nullable String getFailure() {
    return failure;
  }

  /** Installs the agent once. A failure is logged, and disables caching. */
  public static synchronized void install() {
    if (hasAttemptedInstallation) {
      return;
    }
    hasAttemptedInstallation = true;
    var _ = RegionalDefaults.addListener(EmbeddedNode::dropResultsOfAllNodes);
    ApplicationCode.enableCaptureChecks();
    ApplicationCode.setAssignmentListener(SharedFields::handleAssignment);
    try {
      Instrumentation instrumentation = ByteBuddyAgent.install();
      defineListeners(instrumentation);
      var _ = ThreadLocals.isUninitialized(ThreadLocal.withInitial(Object::new)); // Checks the JDK.
      failure = null;
      new Agent().transformClasses(instrumentation);
    } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
      recordFailure(e);
    }
  }

  /** Instruments the loaded classes that {@code filter} accepts again. */
  private static void retransformClasses(Predicate<Class<?>> filter) {
    if (failure != null) {
      return;
    }
    Instrumentation instrumentation = ByteBuddyAgent.getInstrumentation();
    Map<Boolean, List<Class<?>>> typesByLinkability =
        Stream.<Class<?>>of(instrumentation.getAllLoadedClasses())
            .filter(instrumentation::isModifiableClass)
            .filter(filter)
            .collect(Collectors.partitioningBy(ApplicationCode::canLink));
    try {
      instrumentation.retransformClasses(
          typesByLinkability.getOrDefault(true, List.of()).toArray(Class<?>[]::new));
      for (Class<?> type : typesByLinkability.getOrDefault(false, List.of())) {
        try {
          instrumentation.retransformClasses(type);
        } catch (LinkageError | InternalError _) {
          // It lacks an optional dependency, and so can never run.
        }
      }
    } catch (UnmodifiableClassException | RuntimeException | LinkageError | InternalError e) {
      recordFailure(e);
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
  }

  private void transformClasses(Instrumentation instrumentation) {
    targets.forEach(target -> target.checkClass(Agent.class.getClassLoader()));
    var _ = findTargets("", List.of("jakarta/"), null);
    instrumentation.addTransformer(this, true);
    retransformClasses(this::isTarget);
    for (Class<?> type : instrumentation.getAllLoadedClasses()) {
      Plugins.recordClass(type);
    }
  }

  private boolean isTarget(Class<?> type) {
    List<String> supertypeNames =
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .map(supertype -> supertype.getName().replace('.', '/'))
            .toList();
    return !findTargets(
            type.getName().replace('.', '/'), supertypeNames, type.getProtectionDomain())
        .isEmpty();
  }

  /** Runs for every class that loads, so it uses no lambda, which would load more. */
  private List<HookTarget> findTargets(
      String internalName, List<String> supertypeNames, @Nullable ProtectionDomain domain) {
    List<HookTarget> matches = new ArrayList<>();
    for (HookTarget target : targets) {
      if (target.matchesClass(internalName, supertypeNames, domain)) {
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
      List<HookTarget> matches =
          findTargets(className, loader == null ? List.of() : listSupertypes(bytes), domain);
      return matches.isEmpty() ? null : insertHooks(bytes, matches);
    } catch (RuntimeException | LinkageError e) {
      recordFailure(e); // The JVM would ignore it.
      return null;
    }
  }

  private static byte[] insertHooks(byte[] bytes, List<HookTarget> matches) {
    // Generating stack maps would need every class that a method mentions, optional ones too.
    ClassFile classFile = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
    ClassModel model = classFile.parse(bytes);
    for (HookTarget target : matches) {
      target.checkMethods(model);
    }
    return classFile.transformClass(
        model,
        (builder, element) -> {
          CodeTransform inserters = null;
          for (HookTarget target : matches) {
            if (element instanceof MethodModel method && target.matchesMethod(method)) {
              var inserter = new HookInserter(LISTENERS, target.hook(), method);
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
