package dev.pulsecache.spring;

import static java.lang.constant.ConstantDescs.CD_Long;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Void;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_long;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes the writes of one method to collections, atomics and arrays report to {@link
 * ContentVersions}. No branch target lies between the uses of the new local variables, which start
 * at {@code firstFreeSlot}, so no frame lists them.
 */
record ContentWriteInserter(
    int firstFreeSlot, @Nullable ClassLoader loader, BiConsumer<CodeBuilder, Hook> hookCaller) {
  static final int MAX_HOOK_LENGTH = 48;

  private static final Pattern CONTAINER_PACKAGE =
      Pattern.compile("java/util/|com/google/common/collect/|org/springframework/util/");

  /** Omits additions, since undoing one takes one of these. */
  private static final Pattern CONTENT_WRITER =
      Pattern.compile(
          "clear|remove.*|retainAll|poll.*|pop|put(All)?|replace.*|compute(IfPresent)?|merge"
              + "|set(Property|Value)?|lazySet|sort|reset|getAnd.*|.*AndGet|decrement"
              + "|compareAnd(Exchange|Set)|drainTo|flip|setTime|take");

  /** These return the value that their last argument has replaced. */
  private static final Pattern REPLACING_METHOD =
      Pattern.compile("put|set(Property|Value)?|getAndSet");

  /** These return null if they have removed nothing. */
  private static final Pattern REMOVING_METHOD = Pattern.compile("remove|poll.*");

  /** Their {@code set} and {@code getAndSet} are final, and differ only in the result. */
  private static final Pattern ATOMIC_CLASS =
      Pattern.compile("java/util/concurrent/atomic/Atomic(Boolean|Integer|Long|Reference)");

  boolean isContentWrite(CodeElement element) {
    return element instanceof InvokeInstruction call
        && (call.opcode() == Opcode.INVOKESTATIC
            ? isArrayFill(call)
            : isContentWriter(call.method()));
  }

  boolean isWriterReference(CodeElement element) {
    MemberRefEntry target = WriterReferences.findTarget(element);
    return target != null && isContentWriter(target);
  }

  private boolean isContentWriter(MemberRefEntry method) {
    return CONTENT_WRITER.matcher(method.name().stringValue()).matches()
        // Bounds the length of the hook.
        && MethodTypeDesc.ofDescriptor(method.type().stringValue()).parameterCount() <= 4
        && CONTAINER_PACKAGE.matcher(InheritedMethods.resolveOwnerName(method, loader)).lookingAt();
  }

  private static boolean isArrayFill(InvokeInstruction call) {
    return call.owner().name().equalsString("java/util/Arrays") && call.name().equalsString("fill");
  }

  void reportWrite(CodeBuilder code, InvokeInstruction call) {
    List<TypeKind> kinds =
        call.typeSymbol().parameterList().stream()
            .skip(call.opcode() == Opcode.INVOKESTATIC ? 1 : 0)
            .map(TypeKind::from)
            .toList();
    for (int index = kinds.size() - 1; index >= 0; index--) {
      code.storeLocal(kinds.get(index), getSlot(index));
    }
    code.dup();
    if (reportComparedWrite(code, call, kinds)) {
      return;
    }
    hookCaller.accept(code.dup().aconst_null(), Hook.CONTENT_WRITE);
    loadArguments(code, kinds).with(call);
    switch (TypeKind.from(call.typeSymbol().returnType()).slotSize()) {
      case 1 -> code.swap();
      case 2 -> code.dup2_x1().pop2();
      default -> {}
    }
    hookCaller.accept(code.aconst_null(), Hook.CONTENT_WRITE);
  }

  /** Returns false, and adds no code, unless the result of {@code call} reveals a change. */
  private boolean reportComparedWrite(
      CodeBuilder code, InvokeInstruction call, List<TypeKind> kinds) {
    String name = call.name().stringValue();
    ClassDesc resultType = call.typeSymbol().returnType();
    if (ATOMIC_CLASS.matcher(InheritedMethods.resolveOwnerName(call.method(), loader)).matches()
        && REPLACING_METHOD.matcher(name).matches()) {
      ClassDesc type = call.typeSymbol().parameterType(0);
      TypeKind kind = kinds.getFirst();
      loadArguments(code, kinds)
          .invokevirtual(call.owner().asSymbol(), "getAndSet", MethodTypeDesc.of(type, type));
      if (resultType.equals(type)) {
        var _ = kind == TypeKind.LONG ? code.dup2_x1() : code.dup_x1();
      }
      boxValue(code, kind);
      boxValue(code.loadLocal(kind, firstFreeSlot), kind);
    } else if (resultType.equals(CD_boolean)) {
      boxValue(loadArguments(code, kinds).with(call).dup_x1(), TypeKind.BOOLEAN);
      boxValue(code.lconst_0(), TypeKind.LONG);
    } else if (resultType.equals(CD_Object) && REMOVING_METHOD.matcher(name).matches()) {
      loadArguments(code, kinds).with(call).dup_x1().aconst_null();
    } else if (resultType.equals(CD_Object)
        && REPLACING_METHOD.matcher(name).matches()
        && !kinds.isEmpty()
        && kinds.getLast() == TypeKind.REFERENCE) {
      loadArguments(code, kinds).with(call).dup_x1().aload(getSlot(kinds.size() - 1));
      // Putting null counts as a change, since a null result may mean that the key was absent.
      code.ldc(CD_Void)
          .invokestatic(
              ClassDesc.of("java.util.Objects"),
              "requireNonNullElse",
              MethodTypeDesc.of(CD_Object, CD_Object, CD_Object));
    } else {
      return false;
    }
    hookCaller.accept(code, Hook.CONTENT_REPLACEMENT);
    return true;
  }

  private int getSlot(int argumentIndex) {
    return firstFreeSlot + 2 * argumentIndex;
  }

  private CodeBuilder loadArguments(CodeBuilder code, List<TypeKind> kinds) {
    for (int index = 0; index < kinds.size(); index++) {
      code.loadLocal(kinds.get(index), getSlot(index));
    }
    return code;
  }

  /** Converts a boolean, an int or a long on the operand stack to a {@link Long}. */
  private static void boxValue(CodeBuilder code, TypeKind kind) {
    if (kind != TypeKind.REFERENCE) {
      code.conversion(kind.asLoadable(), TypeKind.LONG)
          .invokestatic(CD_Long, "valueOf", MethodTypeDesc.of(CD_Long, CD_long));
    }
  }
}
