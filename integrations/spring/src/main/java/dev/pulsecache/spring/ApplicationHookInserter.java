package dev.pulsecache.spring;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes one method of the application report its field accesses, its changes of collections and
 * atomics, and its calls of {@link System#nanoTime} and of native methods. It must be the method's
 * first transform.
 */
final class ApplicationHookInserter implements CodeTransform {
  private static final List<Hook> HOOKS =
      List.of(
          Hook.FIELD_READ,
          Hook.FIELD_WRITE,
          Hook.CONTENT_WRITE,
          Hook.WRITER_LINKAGE,
          Hook.MONOTONIC_TIME_READ,
          Hook.NATIVE_CALL,
          Hook.CURRENT_THREAD_READ,
          Hook.THREAD_ID_READ,
          Hook.THREAD_WRITE,
          Hook.BEAN_LOOKUP,
          Hook.FRAMEWORK_STATE_READ,
          Hook.UNOBSERVED_METHOD);

  static final MethodTypeDesc HOOK_TYPE = MethodTypeDesc.of(CD_void, CD_Object, CD_Object);
  private static final MethodTypeDesc REPLACEMENT_HOOK_TYPE =
      HOOK_TYPE.insertParameterTypes(0, CD_Object);

  /** A longer method might need wide jumps, and those need new stack map frames. */
  private static final int MAX_CODE_LENGTH = 30_000;

  private static final int MAX_HOOK_LENGTH = 13;

  private static final Pattern COUNTING_METHOD =
      Pattern.compile("(in|de)crement(AndGet)?|getAnd(In|De)crement");

  private final ClassDesc listeners;
  private final MethodModel method;
  private final @Nullable ClassLoader loader;
  private final @Nullable ProtectionDomain domain;
  private final List<Instruction> instructions;
  private final boolean isUnobserved;
  private final ContentWriteInserter contentWrites;
  private final int captureSlotCount;
  private int nextIndex;

  ApplicationHookInserter(
      ClassDesc listeners,
      MethodModel method,
      @Nullable ClassLoader loader,
      @Nullable ProtectionDomain domain) {
    this.listeners = listeners;
    this.method = method;
    this.loader = loader;
    this.domain = domain;
    CodeAttribute code = method.findAttribute(Attributes.code()).orElseThrow();
    contentWrites = new ContentWriteInserter(code.maxLocals(), loader, this::callHook);
    captureSlotCount =
        isLambdaOfBeanMethod()
            ? method.methodTypeSymbol().parameterList().stream()
                .mapToInt(type -> TypeKind.from(type).slotSize())
                .sum()
            : 0;
    instructions =
        code.elementStream()
            .filter(Instruction.class::isInstance)
            .map(Instruction.class::cast)
            .toList();
    long hookCount =
        instructions.stream()
            .filter(
                instruction ->
                    isReported(instruction)
                        || isCaptureRead(instruction)
                        || findCallHook(instruction) != null)
            .count();
    long addedLength =
        hookCount * MAX_HOOK_LENGTH
            + instructions.stream().filter(contentWrites::isContentWrite).count()
                * ContentWriteInserter.MAX_HOOK_LENGTH;
    boolean lacksClassConstants =
        method.parent().orElseThrow().majorVersion() < ClassFile.JAVA_5_VERSION;
    isUnobserved =
        addedLength > 0
            && (lacksClassConstants || code.codeLength() + addedLength > MAX_CODE_LENGTH);
  }

  static boolean supportsMethod(MethodModel method) {
    return method.code().isPresent() && !method.methodName().equalsString("<clinit>");
  }

  /** Adds a static method for each hook, which keeps the inserted code short. */
  static void addHookMethods(ClassDesc listeners, ClassBuilder builder) {
    for (Hook hook : HOOKS) {
      builder.withMethodBody(
          hook.name(),
          HOOK_TYPE,
          ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC,
          code ->
              code.getstatic(listeners, hook.name(), HookInserter.LISTENER_TYPE)
                  .aload(0)
                  .aload(1)
                  .invokeinterface(HookInserter.LISTENER_TYPE, "accept", HOOK_TYPE)
                  .return_());
    }
    builder.withMethodBody(
        Hook.CONTENT_REPLACEMENT.name(),
        REPLACEMENT_HOOK_TYPE,
        ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC,
        code -> {
          code.getstatic(listeners, Hook.CONTENT_REPLACEMENT.name(), HookInserter.LISTENER_TYPE);
          code.aload(0).iconst_2().anewarray(CD_Object);
          code.dup().iconst_0().aload(1).aastore();
          code.dup().iconst_1().aload(2).aastore();
          code.invokeinterface(HookInserter.LISTENER_TYPE, "accept", HOOK_TYPE).return_();
        });
  }

  @Override
  public void atStart(CodeBuilder code) {
    if (isUnobserved) {
      callHook(code.aconst_null().aconst_null(), Hook.UNOBSERVED_METHOD);
    }
  }

  private boolean isCaptureRead(CodeElement element) {
    return element instanceof LoadInstruction load
        && load.typeKind() == TypeKind.REFERENCE
        && load.slot() >= getFirstParameterSlot()
        && load.slot() < getFirstParameterSlot() + captureSlotCount;
  }

  private int getFirstParameterSlot() {
    return method.flags().has(AccessFlag.STATIC) ? 0 : 1;
  }

  /** Such a lambda gets the beans that it has captured as parameters, without a field read. */
  private boolean isLambdaOfBeanMethod() {
    String name = method.methodName().stringValue();
    return name.startsWith("lambda$")
        && method.parent().orElseThrow().methods().stream()
            .filter(other -> name.startsWith("lambda$" + other.methodName().stringValue() + "$"))
            .flatMap(other -> other.findAttribute(Attributes.runtimeVisibleAnnotations()).stream())
            .flatMap(attribute -> attribute.annotations().stream())
            .anyMatch(
                annotation ->
                    annotation
                        .className()
                        .equalsString("Lorg/springframework/context/annotation/Bean;"));
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    if (element instanceof Instruction) {
      nextIndex++;
    }
    if (isUnobserved) {
      code.with(element);
    } else if (element instanceof FieldInstruction access
        && isReported(access)
        && !isOnlyCounted()) {
      reportAccess(code, access);
    } else if (isCaptureRead(element) && !isOnlyCounted()) {
      callHook(code.with(element).aconst_null().with(element), Hook.BEAN_LOOKUP);
    } else if (contentWrites.isContentWrite(element)) {
      contentWrites.reportWrite(code, (InvokeInstruction) element);
    } else if (contentWrites.isWriterReference(element)) {
      WriterReferences.redirectReference(code, (InvokeDynamicInstruction) element, listeners);
    } else if (VolatileInputs.isTimeReference(element, VolatileInputs.MONOTONIC_TIME_METHOD)) {
      HookInserter.redirectTimeReference(
          code, element, listeners, VolatileInputs.MONOTONIC_TIME_METHOD);
    } else {
      Hook hook = findCallHook(element);
      if (hook != null && !(isTimerStop(element) && isPop(nextIndex))) {
        callHook(code.aconst_null().aconst_null(), hook);
      }
      code.with(element);
    }
  }

  private @Nullable Hook findCallHook(CodeElement element) {
    if (VolatileInputs.isTimeCall(element, VolatileInputs.MONOTONIC_TIME_METHOD)
        || isTimerStop(element)) {
      return Hook.MONOTONIC_TIME_READ;
    } else if (readsFrameworkState(element)) {
      return Hook.FRAMEWORK_STATE_READ;
    } else if (element instanceof InvokeInstruction call
        && call.owner().name().equalsString("java/lang/Thread")) {
      return switch (call.name().stringValue()) {
        case "currentThread" -> Hook.CURRENT_THREAD_READ;
        case "threadId", "getId" -> Hook.THREAD_ID_READ;
        case "setName", "setContextClassLoader" -> Hook.THREAD_WRITE;
        default -> null;
      };
    }
    return element instanceof InvokeInstruction call
            && isApplicationClass(call.owner().asInternalName())
            && NativeMethods.isNative(call, method.parent().orElseThrow(), loader)
        ? Hook.NATIVE_CALL
        : null;
  }

  private static boolean isTimerStop(CodeElement element) {
    return element instanceof InvokeInstruction call
        && call.name().equalsString("stop")
        && call.owner().name().equalsString("io/micrometer/core/instrument/Timer$Sample");
  }

  /** Matches a call of a state getter, and the creation of a method reference to one. */
  private static boolean readsFrameworkState(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call ->
          VerifiedClasses.isStateGetter(call.owner().asInternalName(), call.name().stringValue());
      case InvokeDynamicInstruction call ->
          call.invokedynamic().bootstrap().arguments().stream()
              .anyMatch(
                  argument ->
                      argument instanceof MethodHandleEntry handle
                          && VerifiedClasses.isStateGetter(
                              handle.reference().owner().asInternalName(),
                              handle.reference().name().stringValue()));
      default -> false;
    };
  }

  private boolean isApplicationClass(String internalName) {
    return ApplicationClasses.contains(internalName.replace('/', '.'), domain);
  }

  private boolean isReported(Instruction instruction) {
    if (!(instruction instanceof FieldInstruction access)) {
      return false;
    }
    // A constructor may write a field before its receiver can be passed to a method.
    boolean isInitialization =
        access.opcode() == Opcode.PUTFIELD
            && method.methodName().equalsString("<init>")
            && access.owner().equals(method.parent().orElseThrow().thisClass());
    return !isInitialization
        && !ApplicationClasses.isGeneratedField(access.name().stringValue())
        && isApplicationClass(access.owner().asInternalName());
  }

  /** Returns whether the next instructions increment an atomic, and discard its value. */
  private boolean isOnlyCounted() {
    return nextIndex + 1 < instructions.size()
        && instructions.get(nextIndex) instanceof InvokeInstruction call
        && call.owner().asInternalName().startsWith("java/util/concurrent/atomic/")
        && call.typeSymbol().parameterCount() == 0
        && COUNTING_METHOD.matcher(call.name().stringValue()).matches()
        && (call.typeSymbol().returnType().equals(CD_void) || isPop(nextIndex + 1));
  }

  private boolean isPop(int index) {
    return List.of(Opcode.POP, Opcode.POP2).contains(instructions.get(index).opcode());
  }

  private void reportAccess(CodeBuilder code, FieldInstruction access) {
    String name = access.name().stringValue();
    boolean isWide = TypeKind.from(access.typeSymbol()).slotSize() == 2;
    switch (access.opcode()) {
      case GETFIELD -> {
        callHook(code.dup().ldc(name), Hook.FIELD_READ);
        code.with(access);
      }
      case GETSTATIC -> {
        code.with(access); // Initializes the class outside the listener.
        callHook(
            (isWide ? code.pop2() : code.pop()).ldc(access.owner()).ldc(name), Hook.FIELD_READ);
        code.with(access);
      }
      case PUTSTATIC -> callHook(code.with(access).ldc(access.owner()).ldc(name), Hook.FIELD_WRITE);
      default -> {
        // Both leave the receiver on the operand stack.
        if (isWide) {
          code.dup2_x1().pop2().dup_x2().dup_x2().pop().with(access);
        } else {
          code.dup2().with(access).pop();
        }
        callHook(code.ldc(name), Hook.FIELD_WRITE);
      }
    }
  }

  private void callHook(CodeBuilder code, Hook hook) {
    code.invokestatic(
        listeners,
        hook.name(),
        hook == Hook.CONTENT_REPLACEMENT ? REPLACEMENT_HOOK_TYPE : HOOK_TYPE);
  }

  @Override
  public void atEnd(CodeBuilder code) {
    HookInserter.copyFrames(method, code);
  }
}
