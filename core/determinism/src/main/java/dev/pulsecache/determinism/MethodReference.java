package dev.pulsecache.determinism;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An expression that creates a lambda or a method reference.
 *
 * @param methodName the method that contains the expression
 * @param factoryType takes the captured values and returns the functional interface
 * @param ownerName the binary name of the class through which the target method is named
 */
record MethodReference(
    String methodName,
    MethodTypeDesc factoryType,
    String ownerName,
    String name,
    String descriptor) {
  private static final String LAMBDA_BOOTSTRAP_CLASS = "java/lang/invoke/LambdaMetafactory";

  /** These implement language features, and call only methods of their operands. */
  private static final Set<String> LANGUAGE_BOOTSTRAP_CLASSES =
      Set.of(
          "java/lang/invoke/StringConcatFactory",
          "java/lang/runtime/ObjectMethods",
          "java/lang/runtime/SwitchBootstraps");

  static boolean isLambda(InvokeDynamicInstruction call) {
    return call.invokedynamic()
        .bootstrap()
        .bootstrapMethod()
        .reference()
        .owner()
        .name()
        .equalsString(LAMBDA_BOOTSTRAP_CLASS);
  }

  /** Returns the methods that {@code call} makes callable. */
  static List<MemberRefEntry> listTargets(InvokeDynamicInstruction call) {
    var bootstrap = call.invokedynamic().bootstrap();
    MemberRefEntry bootstrapMethod = bootstrap.bootstrapMethod().reference();
    String bootstrapClass = bootstrapMethod.owner().asInternalName();
    if (isLambda(call)) {
      return List.of(((MethodHandleEntry) bootstrap.arguments().get(1)).reference());
    }
    return LANGUAGE_BOOTSTRAP_CLASSES.contains(bootstrapClass)
        ? List.of()
        : List.of(bootstrapMethod);
  }

  /** Returns those of {@code model}. */
  static List<MethodReference> listReferences(ClassModel model) {
    List<MethodReference> references = new ArrayList<>();
    for (MethodModel method : model.methods()) {
      for (CodeElement element : method.code().map(CodeModel::elementList).orElse(List.of())) {
        if (element instanceof InvokeDynamicInstruction call) {
          listTargets(call).forEach(target -> references.add(create(method, call, target)));
        }
      }
    }
    return List.copyOf(references);
  }

  private static MethodReference create(
      MethodModel method, InvokeDynamicInstruction call, MemberRefEntry target) {
    return new MethodReference(
        method.methodName().stringValue(),
        call.typeSymbol(),
        target.owner().asInternalName().replace('/', '.'),
        target.name().stringValue(),
        target.type().stringValue());
  }

  /** Returns how many of the leading parameters of {@code method} this lambda captures. */
  int countCaptures(MethodModel method) {
    boolean isBody =
        method.flags().has(AccessFlag.SYNTHETIC)
            && method.methodName().equalsString(name)
            && method.methodType().equalsString(descriptor);
    return isBody
        ? factoryType.parameterCount() - (method.flags().has(AccessFlag.STATIC) ? 0 : 1)
        : 0;
  }

  /** Returns whether this expression may have created an instance of {@code lambdaClass}. */
  boolean mayCreate(Class<?> lambdaClass) {
    return factoryType.parameterCount() == lambdaClass.getDeclaredFields().length
        && Stream.of(lambdaClass.getInterfaces())
            .anyMatch(
                type ->
                    type.descriptorString().equals(factoryType.returnType().descriptorString()));
  }

  /** Checks the target. {@code lambdaClass} is one that {@link #mayCreate} accepts. */
  @Nullable Violation findViolation(Class<?> lambdaClass, CodePolicy policy) {
    Class<?> owner;
    Class<?> sourceClass;
    try {
      sourceClass =
          Class.forName(
              ApplicationCode.getSourceClassName(lambdaClass),
              /* initialize= */ false,
              lambdaClass.getClassLoader());
      owner = Class.forName(ownerName, /* initialize= */ false, lambdaClass.getClassLoader());
    } catch (ClassNotFoundException | LinkageError _) {
      return null; // The expression cannot have run.
    }
    var location = new Location(sourceClass, methodName, /* isInLambda= */ true);
    return new MemberUse(location, owner, name, descriptor).findViolation(policy);
  }
}
