package dev.pulsecache.spring.instrumentation;

import static java.lang.constant.ConstantDescs.CD_Boolean;
import static java.lang.constant.ConstantDescs.CD_Long;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Makes one method call the listener of {@code hook}, which is a static field of {@code listeners}.
 * The listener gets the receiver and the first argument of a reference type, or null for either.
 */
public record HookInserter(ClassDesc listeners, Hook hook, MethodModel method)
    implements CodeTransform {
  public static final ClassDesc LISTENER_TYPE = ClassDesc.of(BiConsumer.class.getName());
  private static final MethodTypeDesc ACCEPT_TYPE =
      MethodTypeDesc.of(CD_void, CD_Object, CD_Object);

  @Override
  public void atStart(CodeBuilder code) {
    if (hook == Hook.TIMED_WAIT_START) {
      int index = method.methodTypeSymbol().parameterList().indexOf(CD_long);
      if (index >= 0) {
        code.lload(code.parameterSlot(index))
            .invokestatic(CD_Long, "valueOf", MethodTypeDesc.of(CD_Long, CD_long));
        callListener(code, hook);
      }
    } else if (!reportsReturn() && hook != Hook.TASK_START && !reportsResult()) {
      loadArgument(code);
      callListener(code, hook);
    }
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    if (hook == Hook.TIMED_WAIT_START && element instanceof ReturnInstruction) {
      callListener(code.aconst_null(), Hook.TIMED_WAIT_END);
      code.with(element);
    } else if (hook == Hook.CLIENT_REQUEST && element instanceof ReturnInstruction) {
      callListener(code.aconst_null(), Hook.CLIENT_RESPONSE);
      code.with(element);
    } else if (reportsReturn() && element instanceof ReturnInstruction) {
      if (hook == Hook.FIELD_WRITE) {
        loadArgument(code);
      } else {
        code.aconst_null();
      }
      callListener(code, hook);
      code.with(element);
    } else if (reportsResult()
        && element instanceof ReturnInstruction exit
        && (exit.typeKind() == TypeKind.INT || exit.typeKind() == TypeKind.REFERENCE)) {
      code.dup();
      if (exit.typeKind() == TypeKind.INT) {
        code.invokestatic(CD_Boolean, "valueOf", MethodTypeDesc.of(CD_Boolean, CD_boolean));
      }
      callListener(code, hook);
      code.with(element);
    } else if (hook == Hook.TASK_START
        && element instanceof InvokeInstruction call
        && (call.name().equalsString("run") || call.name().equalsString("exec"))) {
      callListener(code.dup(), Hook.TASK_START);
      code.dup().with(call);
      if (!call.typeSymbol().returnType().equals(CD_void)) {
        code.swap();
      }
      callListener(code, Hook.TASK_END);
    } else {
      code.with(element);
    }
  }

  private boolean reportsResult() {
    return hook == Hook.STATUS_CHECK
        || hook == Hook.ID_CREATION
        || hook == Hook.BEAN_LOOKUP
        || hook == Hook.LAMBDA_DEFINITION;
  }

  /** A constructor's receiver is initialized only then, and an assignment has taken effect. */
  private boolean reportsReturn() {
    return method.methodName().equalsString("<init>")
        || hook == Hook.FIELD_WRITE
        || hook == Hook.CLIENT_CHANGE;
  }

  private void loadArgument(CodeBuilder code) {
    List<ClassDesc> types = method.methodTypeSymbol().parameterList();
    for (int index = 0; index < types.size(); index++) {
      if (!types.get(index).isPrimitive()) {
        code.aload(code.parameterSlot(index));
        return;
      }
    }
    code.aconst_null();
  }

  /** Consumes the listener's second argument from the operand stack. */
  private void callListener(CodeBuilder code, Hook event) {
    code.getstatic(listeners, event.name(), LISTENER_TYPE).swap();
    if (method.flags().has(AccessFlag.STATIC)) {
      code.aconst_null();
    } else {
      code.aload(0);
    }
    code.swap().invokeinterface(LISTENER_TYPE, "accept", ACCEPT_TYPE);
  }

  /** The new code has no branch and no local variable, so the original frames stay valid. */
  @Override
  public void atEnd(CodeBuilder code) {
    method
        .code()
        .flatMap(original -> original.findAttribute(Attributes.stackMapTable()))
        .ifPresent(frames -> code.with(StackMapTableAttribute.of(frames.entries())));
  }
}
