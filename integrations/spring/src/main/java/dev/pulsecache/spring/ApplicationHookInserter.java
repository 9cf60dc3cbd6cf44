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
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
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
          Hook.MONOTONIC_TIME_READ,
          Hook.NATIVE_CALL,
          Hook.UNOBSERVED_METHOD);

  private static final MethodTypeDesc HOOK_TYPE = MethodTypeDesc.of(CD_void, CD_Object, CD_Object);

  /** A longer method might need wide jumps, and those need new stack map frames. */
  private static final int MAX_CODE_LENGTH = 30_000;

  private static final int MAX_HOOK_LENGTH = 13;

  private static final int MAX_CONTENT_HOOK_LENGTH = 44;

  private static final Pattern CONTAINER_PACKAGE =
      Pattern.compile("java/util/|com/google/common/collect/|org/springframework/util/");

  /**
   * Omits additions and conditional updates, which often change nothing. To undo an addition takes
   * one of these.
   */
  private static final Pattern CONTENT_WRITER =
      Pattern.compile(
          "clear|remove.*|retainAll|poll.*|pop|put(All)?|replace.*|compute(IfPresent)?|merge"
              + "|set(Property|Value)?|lazySet|sort|reset|getAnd.*|.*AndGet|decrement");

  private static final Pattern COUNTING_METHOD =
      Pattern.compile("(in|de)crement(AndGet)?|getAnd(In|De)crement");

  private final ClassDesc listeners;
  private final MethodModel method;
  private final @Nullable ClassLoader loader;
  private final @Nullable ProtectionDomain domain;
  private final List<Instruction> instructions;
  private final boolean isUnobserved;
  private final int firstFreeSlot;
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

    instructions =
        code.elementStream()
            .filter(Instruction.class::isInstance)
            .map(Instruction.class::cast)
            .toList();
    long hookCount =
        instructions.stream()
            .filter(instruction -> isReported(instruction) || findCallHook(instruction) != null)
            .count();
    long addedLength =
        hookCount * MAX_HOOK_LENGTH
            + instructions.stream().filter(ApplicationHookInserter::isContentWrite).count()
                * MAX_CONTENT_HOOK_LENGTH;
    boolean lacksClassConstants =
        method.parent().orElseThrow().majorVersion() < ClassFile.JAVA_5_VERSION;
    isUnobserved =
        addedLength > 0
            && (lacksClassConstants || code.codeLength() + addedLength > MAX_CODE_LENGTH);
    firstFreeSlot = code.maxLocals();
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
  }

  @Override
  public void atStart(CodeBuilder code) {
    if (isUnobserved) {
      callHook(code.aconst_null().aconst_null(), Hook.UNOBSERVED_METHOD);
    }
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
    } else if (isContentWrite(element)) {
      reportContentWrite(code, (InvokeInstruction) element);
    } else if (VolatileInputs.isTimeReference(element, VolatileInputs.MONOTONIC_TIME_METHOD)) {
      HookInserter.redirectTimeReference(
          code, element, listeners, VolatileInputs.MONOTONIC_TIME_METHOD);
    } else {
      Hook hook = findCallHook(element);
      if (hook != null) {
        callHook(code.aconst_null().aconst_null(), hook);
      }
      code.with(element);
    }
  }

  private @Nullable Hook findCallHook(CodeElement element) {
    if (VolatileInputs.isTimeCall(element, VolatileInputs.MONOTONIC_TIME_METHOD)) {
      return Hook.MONOTONIC_TIME_READ;
    }
    return element instanceof InvokeInstruction call
            && isApplicationClass(call.owner().asInternalName())
            && NativeMethods.isNative(call, method.parent().orElseThrow(), loader)
        ? Hook.NATIVE_CALL
        : null;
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
        && (call.typeSymbol().returnType().equals(CD_void)
            || List.of(Opcode.POP, Opcode.POP2).contains(instructions.get(nextIndex + 1).opcode()));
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

  private static boolean isContentWrite(CodeElement element) {
    return element instanceof InvokeInstruction call
        && call.opcode() != Opcode.INVOKESTATIC
        && call.typeSymbol().parameterCount() <= 4 // Bounds the length of the hook.
        && CONTAINER_PACKAGE.matcher(call.owner().asInternalName()).lookingAt()
        && CONTENT_WRITER.matcher(call.name().stringValue()).matches();
  }

  /** No branch target lies between the uses of the new local variables, so no frame lists them. */
  private void reportContentWrite(CodeBuilder code, InvokeInstruction call) {
    List<TypeKind> kinds = call.typeSymbol().parameterList().stream().map(TypeKind::from).toList();
    for (int index = kinds.size() - 1; index >= 0; index--) {
      code.storeLocal(kinds.get(index), firstFreeSlot + 2 * index);
    }
    callHook(code.dup().dup().aconst_null(), Hook.CONTENT_WRITE);
    for (int index = 0; index < kinds.size(); index++) {
      code.loadLocal(kinds.get(index), firstFreeSlot + 2 * index);
    }
    code.with(call);
    switch (TypeKind.from(call.typeSymbol().returnType()).slotSize()) {
      case 1 -> code.swap();
      case 2 -> code.dup2_x1().pop2();
      default -> {}
    }
    callHook(code.aconst_null(), Hook.CONTENT_WRITE);
  }

  private void callHook(CodeBuilder code, Hook hook) {
    code.invokestatic(listeners, hook.name(), HOOK_TYPE);
  }

  @Override
  public void atEnd(CodeBuilder code) {
    HookInserter.copyFrames(method, code);
  }
}
