package dev.pulsecache.determinism;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the instructions of one method that use a value as another type than its static one, for
 * {@link Clients}. It interprets the code over the set of static types in each stack slot and local
 * variable, and repeats that until no branch target gains a type. Confined to one thread.
 */
final class Conversions {
  record Conversion(ClassDesc source, ClassDesc target) {}

  /** The types that cannot be clients. */
  private static final Pattern VALUE_TYPE =
      Pattern.compile("[^L].*|Ljava/(?!util/concurrent/|util/logging/|lang/System\\$).*");

  /** These read nothing from their first argument, and may return it. */
  private static final Pattern NULL_CHECK =
      Pattern.compile(
          "java/util/Objects\\.requireNonNull|kotlin/jvm/internal/Intrinsics\\.check.*");

  private final MethodModel method;
  private final Map<Integer, Set<Conversion>> conversionsByIndex = new HashMap<>();

  /** A state holds the local variables, followed by the operand stack. */
  private final Map<Label, List<Set<ClassDesc>>> statesByLabel = new HashMap<>();

  private final Set<Label> visitedLabels = new HashSet<>();
  private final int localCount;
  private List<Set<ClassDesc>> state = new ArrayList<>();
  private boolean isReachable;
  private boolean needsRepetition;
  private int index;

  private Conversions(MethodModel method, int localCount) {
    this.method = method;
    this.localCount = localCount;
  }

  /** Returns them by the index of the instruction. */
  static Map<Integer, Set<Conversion>> findConversions(MethodModel method, CodeModel body) {
    var conversions = new Conversions(method, ((CodeAttribute) body).maxLocals());
    do {
      conversions.interpretBody(body);
    } while (conversions.needsRepetition);
    return conversions.conversionsByIndex;
  }

  private void interpretBody(CodeModel body) {
    state = new ArrayList<>();
    if (!method.flags().has(AccessFlag.STATIC)) {
      pushValue(method.parent().orElseThrow().thisClass().asSymbol());
    }
    method.methodTypeSymbol().parameterList().forEach(this::pushValue);
    pushSlots(localCount - state.size());
    visitedLabels.clear();
    isReachable = true;
    needsRepetition = false;
    index = 0;
    for (CodeElement element : body) {
      if (element instanceof LabelTarget target) {
        enterLabel(target.label());
      } else if (element instanceof Instruction instruction) {
        if (isReachable) {
          body.exceptionHandlers().forEach(this::mergeIntoHandler);
          interpretInstruction(instruction);
        }
        index++;
      }
    }
  }

  private void enterLabel(Label label) {
    if (isReachable) {
      mergeState(label, state);
    }
    List<Set<ClassDesc>> merged = statesByLabel.get(label);
    isReachable = merged != null;
    state = merged == null ? state : new ArrayList<>(merged);
    visitedLabels.add(label);
  }

  private void mergeIntoHandler(ExceptionCatch handler) {
    if (visitedLabels.contains(handler.tryStart()) && !visitedLabels.contains(handler.tryEnd())) {
      List<Set<ClassDesc>> handlerState = new ArrayList<>(state.subList(0, localCount));
      handlerState.add(Set.of());
      mergeState(handler.handler(), handlerState);
    }
  }

  private void mergeState(Label label, List<Set<ClassDesc>> incoming) {
    List<Set<ClassDesc>> merged = statesByLabel.putIfAbsent(label, new ArrayList<>(incoming));
    boolean hasChanged = merged == null;
    for (int slot = 0; merged != null && slot < merged.size(); slot++) {
      if (!merged.get(slot).containsAll(incoming.get(slot))) {
        Set<ClassDesc> types = new HashSet<>(merged.get(slot));
        types.addAll(incoming.get(slot));
        merged.set(slot, types);
        hasChanged = true;
      }
    }
    needsRepetition |= hasChanged && visitedLabels.contains(label);
  }

  private void interpretInstruction(Instruction instruction) {
    switch (instruction) {
      case LoadInstruction load ->
          state.addAll(
              List.copyOf(state.subList(load.slot(), load.slot() + load.typeKind().slotSize())));
      case StoreInstruction store -> state.set(store.slot(), popSlots(store.typeKind().slotSize()));
      case FieldInstruction access -> interpretAccess(access);
      case InvokeInstruction call -> interpretCall(call);
      case InvokeDynamicInstruction call -> {
        boolean keepsTypes =
            call.name().stringValue().matches("(type|enum)Switch|hashCode|equals")
                || (MethodReference.isLambda(call)
                    && !MethodReference.listTargets(call)
                        .getFirst()
                        .name()
                        .equalsString("toString"));
        for (ClassDesc type : call.typeSymbol().parameterList().reversed()) {
          if (keepsTypes && !MethodReference.isLambda(call)) {
            popSlots(TypeKind.from(type).slotSize());
          } else {
            popValue(keepsTypes || type.isPrimitive() ? type : CD_Object);
          }
        }
        pushValue(call.typeSymbol().returnType());
      }
      case TypeCheckInstruction check -> {
        Set<ClassDesc> types = new HashSet<>(popSlots(1));
        types.addAll(filterType(check.type().asSymbol()));
        state.add(check.opcode() == Opcode.CHECKCAST ? types : Set.of());
      }
      case ArrayStoreInstruction store -> {
        popValue(store.typeKind().upperBound());
        popSlots(2);
      }
      case ReturnInstruction _ -> {
        // A lambda's caller may see only Object.
        boolean isLambda = method.flags().has(AccessFlag.SYNTHETIC);
        ClassDesc type = method.methodTypeSymbol().returnType();
        popValue(isLambda && !type.isPrimitive() ? CD_Object : type);
        isReachable = false;
      }
      case BranchInstruction branch -> {
        String name = branch.opcode().name();
        popSlots(name.startsWith("IF_") ? 2 : name.startsWith("IF") ? 1 : 0);
        mergeState(branch.target(), state);
        isReachable = name.startsWith("IF");
      }
      case TableSwitchInstruction table -> interpretSwitch(table.cases(), table.defaultTarget());
      case LookupSwitchInstruction table -> interpretSwitch(table.cases(), table.defaultTarget());
      case ThrowInstruction _ -> isReachable = false;
      case StackInstruction operation -> interpretStackOperation(operation.opcode());
      case OperatorInstruction operator -> interpretOperator(operator);
      case ConstantInstruction constant -> pushSlots(constant.typeKind().slotSize());
      case ConvertInstruction cast ->
          replaceSlots(cast.fromType().slotSize(), cast.toType().slotSize());
      case ArrayLoadInstruction load -> replaceSlots(2, load.typeKind().slotSize());
      case NewMultiArrayInstruction array -> replaceSlots(array.dimensions(), 1);
      case NewObjectInstruction creation -> pushValue(creation.className().asSymbol());
      case MonitorInstruction _ -> popSlots(1);
      default -> {} // It replaces a primitive by another value without a type, or does nothing.
    }
  }

  private void interpretAccess(FieldInstruction access) {
    Opcode opcode = access.opcode();
    boolean isWrite = opcode == Opcode.PUTFIELD || opcode == Opcode.PUTSTATIC;
    if (isWrite) {
      popValue(access.typeSymbol());
    }
    popSlots(opcode == Opcode.PUTFIELD || opcode == Opcode.GETFIELD ? 1 : 0);
    if (!isWrite) {
      pushValue(access.typeSymbol());
    }
  }

  private void interpretCall(InvokeInstruction call) {
    MethodTypeDesc type = call.typeSymbol();
    if (NULL_CHECK.matcher(call.owner().asInternalName() + "." + call.name()).matches()) {
      Set<ClassDesc> types = popSlots(type.parameterCount());
      state.addAll(Collections.nCopies(TypeKind.from(type.returnType()).slotSize(), types));
      return;
    }
    type.parameterList().reversed().forEach(this::popValue);
    if (call.opcode() != Opcode.INVOKESTATIC) {
      if (call.name().equalsString("toString") && type.returnType().equals(CD_String)) {
        popValue(CD_Object);
      } else {
        popSlots(1);
      }
    }
    pushValue(type.returnType());
  }

  private void interpretSwitch(List<SwitchCase> cases, Label defaultTarget) {
    popSlots(1);
    cases.forEach(switchCase -> mergeState(switchCase.target(), state));
    mergeState(defaultTarget, state);
    isReachable = false;
  }

  private void interpretStackOperation(Opcode opcode) {
    String name = opcode.name();
    int count = name.startsWith("2", 3) ? 2 : 1;
    int size = state.size();
    if (opcode == Opcode.SWAP) {
      Collections.swap(state, size - 1, size - 2);
    } else if (name.startsWith("POP")) {
      popSlots(count);
    } else {
      int depth = name.endsWith("_X1") ? 1 : name.endsWith("_X2") ? 2 : 0;
      state.addAll(size - count - depth, List.copyOf(state.subList(size - count, size)));
    }
  }

  private void interpretOperator(OperatorInstruction operator) {
    String name = operator.opcode().name();
    int size = operator.typeKind().slotSize();
    if (name.contains("CMP")) {
      replaceSlots(2 * size, 1);
    } else if (name.contains("SH")) {
      popSlots(1);
    } else if (name.endsWith("NEG") || operator.opcode() == Opcode.ARRAYLENGTH) {
      replaceSlots(size, size);
    } else {
      popSlots(size);
    }
  }

  private static Set<ClassDesc> filterType(ClassDesc type) {
    return VALUE_TYPE.matcher(type.descriptorString()).matches() ? Set.of() : Set.of(type);
  }

  private void pushValue(ClassDesc type) {
    state.addAll(Collections.nCopies(TypeKind.from(type).slotSize(), filterType(type)));
  }

  private void popValue(ClassDesc target) {
    for (ClassDesc source : popSlots(TypeKind.from(target).slotSize())) {
      if (!source.equals(target)) {
        conversionsByIndex
            .computeIfAbsent(index, _ -> new HashSet<>())
            .add(new Conversion(source, target));
      }
    }
  }

  private void pushSlots(int count) {
    state.addAll(Collections.nCopies(count, Set.of()));
  }

  /** Returns the types in the last slot that it removes. */
  private Set<ClassDesc> popSlots(int count) {
    Set<ClassDesc> types = Set.of();
    for (int slot = 0; slot < count; slot++) {
      types = state.removeLast();
    }
    return types;
  }

  private void replaceSlots(int popCount, int pushCount) {
    popSlots(popCount);
    pushSlots(pushCount);
  }
}
