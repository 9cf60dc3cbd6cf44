package dev.pulsecache.spring;

import static java.lang.constant.ConstantDescs.CD_CallSite;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_MethodType;
import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Makes a method reference such as {@code map::remove} report its write. The JVM does not
 * instrument a lambda's class, and a retransformation cannot add a method. So the reference is
 * linked to a bridge in a new class of the application, which the agent instruments like any other.
 */
final class WriterReferences {
  private static final DirectMethodHandleDesc METAFACTORY =
      describeBootstrapMethod(ClassDesc.of("java.lang.invoke.LambdaMetafactory"));

  private static final AtomicLong bridgeCount = new AtomicLong();

  private WriterReferences() {}

  private static DirectMethodHandleDesc describeBootstrapMethod(ClassDesc owner) {
    return ConstantDescs.ofCallsiteBootstrap(
        owner, "metafactory", CD_CallSite, CD_MethodType, CD_MethodHandle, CD_MethodType);
  }

  /** Returns the virtual method to which {@code element} creates a reference, or null. */
  static @Nullable MemberRefEntry findTarget(CodeElement element) {
    return element instanceof InvokeDynamicInstruction call
            && call.bootstrapMethod().equals(METAFACTORY)
            && call.invokedynamic().bootstrap().arguments().get(1)
                instanceof MethodHandleEntry handle
            && (handle.kind() == MethodHandleInfo.REF_invokeVirtual
                || handle.kind() == MethodHandleInfo.REF_invokeInterface)
        ? handle.reference()
        : null;
  }

  static void redirectReference(
      CodeBuilder code, InvokeDynamicInstruction call, ClassDesc listeners) {
    code.invokedynamic(
        DynamicCallSiteDesc.of(
            describeBootstrapMethod(listeners),
            call.name().stringValue(),
            call.typeSymbol(),
            call.bootstrapArgs().toArray(ConstantDesc[]::new)));
  }

  /** Adds a method that calls the metafactory with the target that {@link #replaceTarget} sets. */
  static void addBootstrapMethod(ClassDesc listeners, ClassBuilder builder) {
    builder.withMethodBody(
        METAFACTORY.methodName(),
        METAFACTORY.invocationType(),
        ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC,
        code -> {
          code.aload(0).aload(1).aload(2).aload(3).iconst_2().anewarray(CD_Object);
          code.dup().iconst_0().aload(2).aastore();
          code.dup().iconst_1().aload(4).aastore();
          code.dup().aload(0).swap();
          code.invokestatic(
              listeners, Hook.WRITER_LINKAGE.name(), ApplicationHookInserter.HOOK_TYPE);
          code.iconst_1().aaload().checkcast(CD_MethodHandle).aload(5);
          code.invokestatic(
                  METAFACTORY.owner(), METAFACTORY.methodName(), METAFACTORY.invocationType())
              .areturn();
        });
  }

  /** The listener of {@link Hook#WRITER_LINKAGE}. */
  static void replaceTarget(@Nullable Object caller, @Nullable Object arguments) {
    if (caller instanceof MethodHandles.Lookup lookup && arguments instanceof Object[] pair) {
      try {
        pair[1] = defineBridge(lookup, (MethodType) pair[0], (MethodHandle) pair[1]);
      } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
        Agent.recordFailure(e); // The reference keeps its target.
      }
    }
  }

  private static MethodHandle defineBridge(
      MethodHandles.Lookup caller, MethodType factoryType, MethodHandle target)
      throws ReflectiveOperationException {
    // The metafactory requires the exact type of a captured receiver.
    MethodType type =
        factoryType.parameterCount() == 0
            ? target.type()
            : target.type().changeParameterType(0, factoryType.parameterType(0));
    String name = caller.revealDirect(target).getName();
    String className =
        caller.lookupClass().getName() + "$$PulseBridge" + bridgeCount.incrementAndGet();
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of(className),
                builder ->
                    builder.withMethodBody(
                        name,
                        type.describeConstable().orElseThrow(),
                        ClassFile.ACC_STATIC,
                        code -> callTarget(code, name, target.type())));
    return caller.findStatic(caller.defineClass(bytes), name, type);
  }

  /** The first parameter of {@code type} is the receiver. */
  private static void callTarget(CodeBuilder code, String name, MethodType type) {
    MethodTypeDesc descriptor = type.describeConstable().orElseThrow();
    for (int index = 0; index < type.parameterCount(); index++) {
      code.loadLocal(TypeKind.from(type.parameterType(index)), code.parameterSlot(index));
    }
    boolean isInterface = type.parameterType(0).isInterface();
    code.invoke(
            isInterface ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL,
            descriptor.parameterType(0),
            name,
            descriptor.dropParameterTypes(0, 1),
            isInterface)
        .return_(TypeKind.from(type.returnType()));
  }
}
