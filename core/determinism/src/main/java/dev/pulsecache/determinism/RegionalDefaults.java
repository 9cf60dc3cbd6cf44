package dev.pulsecache.determinism;

import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AccessFlag;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The JVM's default locales and time zone, which permitted calls such as {@code String.format}
 * read. Each {@code setDefault} runs the listeners before it returns. Thread-safe.
 */
public final class RegionalDefaults {
  /** The JDK cannot see this class, so it calls the field of a class that is generated for it. */
  private static final ClassDesc HOLDER =
      ClassDesc.of(
          "java.util.PulseCacheDefaults" + System.identityHashCode(RegionalDefaults.class));

  private static final String LISTENER_FIELD = "listener";
  private static final ClassDesc RUNNABLE = ClassDesc.of(Runnable.class.getName());
  private static final Set<Class<?>> TARGET_CLASSES = Set.of(Locale.class, TimeZone.class);

  private static final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private static final AtomicLong changeCount = new AtomicLong();

  private RegionalDefaults() {}

  /**
   * Adds a listener that drops cached results. Changes are reported once a package has been added
   * to the {@link ApplicationCode}, before which no run is cached.
   *
   * @return the action that removes {@code listener}
   */
  public static Runnable addListener(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** Returns a number that rises at each change, before the listeners run. */
  public static long getChangeCount() {
    return changeCount.get();
  }

  private static void reportChange() {
    changeCount.incrementAndGet();
    for (Runnable listener : listeners) {
      try (var _ = CheckedRun.suspend()) {
        listener.run();
      } catch (CompletionException | RejectedExecutionException _) {
        // The node has stopped, or the leases of its callers have expired.
      }
    }
  }

  static void installHooks(Instrumentation agent)
      throws ReflectiveOperationException, UnmodifiableClassException {
    // Their first reads take the lock that Locale.setDefault holds while it waits for listeners.
    var _ = Locale.getDefault(Locale.Category.DISPLAY);
    var _ = Locale.getDefault(Locale.Category.FORMAT);
    Map<String, Set<Module>> opens =
        Map.of("java.util", Set.of(RegionalDefaults.class.getModule()));
    agent.redefineModule(Locale.class.getModule(), Set.of(), Map.of(), opens, Set.of(), Map.of());
    byte[] holder =
        ClassFile.of()
            .build(
                HOLDER,
                builder ->
                    builder
                        .withFlags(AccessFlag.PUBLIC, AccessFlag.FINAL)
                        .withField(
                            LISTENER_FIELD, RUNNABLE, ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC));
    MethodHandles.privateLookupIn(Locale.class, MethodHandles.lookup())
        .defineClass(holder)
        .getField(LISTENER_FIELD)
        .set(null, (Runnable) RegionalDefaults::reportChange);
    var transformer = new Transformer();
    agent.addTransformer(transformer, /* canRetransform= */ true);
    agent.retransformClasses(TARGET_CLASSES.toArray(Class<?>[]::new));
    if (!transformer.transformedClasses.equals(TARGET_CLASSES)) {
      // The JVM ignores a transformer's exception.
      throw new UnmodifiableClassException("cannot instrument " + TARGET_CLASSES);
    }
  }

  private static final class Transformer implements ClassFileTransformer {
    final Set<Class<?>> transformedClasses = ConcurrentHashMap.newKeySet();

    @Override
    public byte @Nullable [] transform(
        @Nullable ClassLoader loader,
        @Nullable String internalName,
        @Nullable Class<?> redefinedClass,
        @Nullable ProtectionDomain domain,
        byte[] bytes) {
      if (redefinedClass == null || !TARGET_CLASSES.contains(redefinedClass)) {
        return null;
      }
      ClassFile classFile = ClassFile.of();
      byte[] instrumented =
          classFile.transformClass(
              classFile.parse(bytes),
              ClassTransform.transformingMethodBodies(
                  method -> method.methodName().equalsString("setDefault"),
                  Transformer::insertHook));
      transformedClasses.add(redefinedClass);
      return instrumented;
    }

    private static void insertHook(CodeBuilder code, CodeElement element) {
      if (element instanceof ReturnInstruction) {
        code.getstatic(HOLDER, LISTENER_FIELD, RUNNABLE).invokeinterface(RUNNABLE, "run", MTD_void);
      }
      code.with(element);
    }
  }
}
