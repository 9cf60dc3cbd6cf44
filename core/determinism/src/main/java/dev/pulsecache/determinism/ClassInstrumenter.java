package dev.pulsecache.determinism;

import dev.pulsecache.determinism.allowlist.GeneratedCode;
import dev.pulsecache.determinism.allowlist.Profile;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.instrument.ClassFileTransformer;
import java.lang.reflect.AccessFlag;
import java.security.ProtectionDomain;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Instruments the application's classes, and remembers the outcome for each. Thread-safe. */
final class ClassInstrumenter implements ClassFileTransformer {
  sealed interface Outcome {}

  record Instrumented(List<MethodReference> references) implements Outcome {}

  record Failed(String reason) implements Outcome {}

  private final Map<ClassLoader, Map<String, Outcome>> outcomesByLoader =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** Returns null if the class is outside the application's packages. */
  @Nullable Outcome findOutcome(@Nullable ClassLoader loader, String className) {
    Map<String, Outcome> outcomes = outcomesByLoader.get(loader);
    return outcomes == null ? null : outcomes.get(className);
  }

  void setOutcome(ClassLoader loader, String className, Outcome outcome) {
    outcomesByLoader
        .computeIfAbsent(loader, _ -> new ConcurrentHashMap<>())
        .put(className, outcome);
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String internalName,
      @Nullable Class<?> redefinedClass,
      @Nullable ProtectionDomain domain,
      byte[] bytes) {
    if (loader == null || internalName == null) {
      return null;
    }
    String className = internalName.replace('/', '.');
    if (!ApplicationCode.isSelected(className, domain)) {
      return null;
    }
    try {
      ClassFile classFile =
          ClassFile.of(
              ClassFile.StackMapsOption.DROP_STACK_MAPS,
              ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS);
      ClassModel model = classFile.parse(bytes);
      if (isLibraryCode(model, loader)) {
        return null;
      }
      checkSupported(model, loader);
      List<MethodReference> references = MethodReference.listReferences(model);
      byte[] instrumented = insertHooks(classFile, model, references);
      setOutcome(loader, className, new Instrumented(references));
      return instrumented;
    } catch (RuntimeException | LinkageError e) {
      setOutcome(loader, className, new Failed(String.valueOf(e.getMessage())));
      return null;
    }
  }

  /** The allowlist covers these generated classes, which assign memoized values to their fields. */
  private static boolean isLibraryCode(ClassModel model, ClassLoader loader) {
    Stream<String> supertypeNames =
        Stream.concat(model.superclass().stream(), model.interfaces().stream())
            .map(supertype -> supertype.asInternalName().replace('/', '.'));
    return GeneratedCode.hasGrpcAnnotation(model)
        || (!model.flags().has(AccessFlag.INTERFACE)
            && supertypeNames.anyMatch(Allowlists.getAllowlist(Profile.GRPC)::containsSubtypesOf)
            && GeneratedCode.isGenerated(
                model.thisClass().asInternalName().replace('/', '.'), loader));
  }

  private static void checkSupported(ClassModel model, ClassLoader loader) {
    if (model.majorVersion() < ClassFile.JAVA_7_VERSION) {
      throw new IllegalArgumentException("it was compiled for Java 6 or earlier");
    }
    if (model.methods().stream().anyMatch(method -> method.flags().has(AccessFlag.NATIVE))) {
      throw new IllegalArgumentException("it declares a native method");
    }
    ClassLoader ancestor = loader;
    while (ancestor != null && !ancestor.equals(Hooks.class.getClassLoader())) {
      ancestor = ancestor.getParent();
    }
    if (ancestor == null) {
      throw new IllegalArgumentException("its class loader cannot load Pulse Cache's classes");
    }
  }

  private static byte[] insertHooks(
      ClassFile classFile, ClassModel model, List<MethodReference> references) {
    return classFile.transformClass(
        model,
        (builder, element) -> {
          if (element instanceof MethodModel method && method.code().isPresent()) {
            int captureCount =
                Captures.areChecked
                    ? references.stream()
                        .mapToInt(reference -> reference.countCaptures(method))
                        .max()
                        .orElse(0)
                    : 0;
            builder.transformMethod(
                method,
                MethodTransform.transformingCode(
                    new HookInserter(model, method, method.code().get(), captureCount)));
          } else {
            builder.with(element);
          }
        });
  }
}
