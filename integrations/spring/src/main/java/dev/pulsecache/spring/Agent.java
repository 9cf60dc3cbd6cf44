package dev.pulsecache.spring;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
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
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.bytebuddy.agent.ByteBuddyAgent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.util.ClassUtils;

/**
 * Instruments the JVM so that each {@link Hook} calls {@link ThreadState#handleEvent}. JDK classes
 * cannot see the application's class loader, so they call through the static fields of a class that
 * is generated in {@code java.lang}. See journal/spring-inputs.md.
 */
final class Agent implements ClassFileTransformer {
  private static final Logger logger = LoggerFactory.getLogger(Agent.class);
  private static final ClassDesc CONSUMER = ClassDesc.of(Consumer.class.getName());

  /** The suffix separates copies of the starter in different class loaders. */
  private static final ClassDesc LISTENERS =
      ClassDesc.of("java.lang.PulseCacheListeners" + System.identityHashCode(Agent.class));

  private static volatile @Nullable String failure = "it has not been installed";
  private static boolean hasAttemptedInstallation;

  private record Target(Hook hook, String classPattern, List<String> methodNames) {
    boolean matchesMethod(MethodModel method) {
      String name = method.methodName().stringValue();
      return methodNames.contains(name)
          || (method.methodTypeSymbol().parameterCount() == 0 && methodNames.contains(name + "()"));
    }

    boolean matchesClass(String internalName) {
      return classPattern.startsWith("*")
          ? internalName.endsWith(classPattern.substring(1))
          : internalName.equals(classPattern);
    }
  }

  private final List<Target> targets = new ArrayList<>();

  private Agent() {
    for (Hook hook : Hook.values()) {
      for (String target : hook.targets) {
        List<String> words = List.of(target.split(" "));
        targets.add(new Target(hook, words.getFirst(), words.subList(1, words.size())));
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
      failure = null;
      new Agent().transformClasses(instrumentation);
    } catch (ReflectiveOperationException
        | UnmodifiableClassException
        | RuntimeException
        | LinkageError e) {
      recordFailure(e);
    }
  }

  private static void recordFailure(Throwable exception) {
    failure = exception.toString();
    logger.error(
        "No @PulseCacheable method is cached, because the JVM could not be instrumented. If it"
            + " refuses dynamic agents, start it with -javaagent:byte-buddy-agent.jar.",
        exception);
  }

  private static void defineListeners(Instrumentation instrumentation)
      throws ReflectiveOperationException {
    instrumentation.redefineModule(
        Object.class.getModule(),
        Set.of(),
        Map.of(),
        Map.of("java.lang", Set.of(Agent.class.getModule())),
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
                        hook.name(), CONSUMER, ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC);
                  }
                });
    Class<?> listeners =
        MethodHandles.privateLookupIn(Object.class, MethodHandles.lookup()).defineClass(bytes);
    for (Hook hook : Hook.values()) {
      Consumer<@Nullable Object> listener = subject -> ThreadState.handleEvent(hook, subject);
      listener.accept(null); // Loads its classes while loading cannot trigger a hook.
      listeners.getField(hook.name()).set(null, listener);
    }
  }

  private void transformClasses(Instrumentation instrumentation)
      throws ClassNotFoundException, UnmodifiableClassException {
    // A JDK class that first loaded inside the transformer would not be transformed.
    for (Target target : targets) {
      if (target.classPattern.matches("(java|sun)/.*")) {
        Class.forName(ClassUtils.convertResourcePathToClassName(target.classPattern), false, null);
      }
    }
    var _ = findTargets("");
    instrumentation.addTransformer(this, true);
    instrumentation.retransformClasses(
        Stream.<Class<?>>of(instrumentation.getAllLoadedClasses())
            .filter(type -> !findTargets(type.getName().replace('.', '/')).isEmpty())
            .filter(instrumentation::isModifiableClass)
            .toArray(Class<?>[]::new));
  }

  /** Runs for every class that loads, so it uses no lambda, which would load more. */
  private List<Target> findTargets(String internalName) {
    List<Target> matches = new ArrayList<>();
    for (Target target : targets) {
      if (target.matchesClass(internalName)) {
        matches.add(target);
      }
    }
    return matches;
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String className,
      @Nullable Class<?> redefinedClass,
      @Nullable ProtectionDomain domain,
      byte[] bytes) {
    List<Target> matches = className == null ? List.of() : findTargets(className);
    try {
      return matches.isEmpty() ? null : insertHooks(bytes, matches);
    } catch (RuntimeException | LinkageError e) {
      recordFailure(e); // The JVM would ignore it.
      return null;
    }
  }

  private static byte[] insertHooks(byte[] bytes, List<Target> matches) {
    // Generating stack maps would need every class that a method mentions, optional ones too.
    ClassFile classFile = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
    ClassModel model = classFile.parse(bytes);
    return classFile.transformClass(
        model,
        (builder, element) -> {
          for (Target target : matches) {
            if (element instanceof MethodModel method && target.matchesMethod(method)) {
              builder.transformMethod(
                  method, MethodTransform.transformingCode(new Prologue(target.hook, method)));
              return;
            }
          }
          builder.with(element);
        });
  }

  /** Passes the receiver, or else the first argument if the hook needs it, to the listener. */
  private record Prologue(Hook hook, MethodModel method) implements CodeTransform {
    @Override
    public void atStart(CodeBuilder code) {
      code.getstatic(LISTENERS, hook.name(), CONSUMER);
      boolean hasReceiver =
          !method.flags().has(AccessFlag.STATIC) && !method.methodName().equalsString("<init>");
      if (hasReceiver || hook == Hook.MDC_READ) {
        code.aload(0);
      } else {
        code.aconst_null();
      }
      code.invokeinterface(CONSUMER, "accept", MethodTypeDesc.of(CD_void, CD_Object));
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      code.with(element);
    }

    /** The prologue has no branch and no local variable, so the original frames stay valid. */
    @Override
    public void atEnd(CodeBuilder code) {
      method
          .code()
          .flatMap(original -> original.findAttribute(Attributes.stackMapTable()))
          .ifPresent(frames -> code.with(StackMapTableAttribute.of(frames.entries())));
    }
  }
}
