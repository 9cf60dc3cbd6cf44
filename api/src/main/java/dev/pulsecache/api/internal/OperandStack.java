package dev.pulsecache.api.internal;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;

/** The origin of each slot on a method's operand stack. Slots below the known ones have none. */
final class OperandStack {
  static final String NO_ORIGIN = "";

  private final List<String> slots = new ArrayList<>();

  OperandStack createCopy() {
    return mergeWith(this);
  }

  /** Keeps only the origins on which both paths to an instruction agree. */
  OperandStack mergeWith(OperandStack other) {
    var merged = new OperandStack();
    for (int depth = Math.min(slots.size(), other.slots.size()); depth > 0; depth--) {
      String origin = slots.get(slots.size() - depth);
      merged.slots.add(
          origin.equals(other.slots.get(other.slots.size() - depth)) ? origin : NO_ORIGIN);
    }
    return merged;
  }

  void pushValue(String origin, TypeKind kind) {
    for (int index = 0; index < kind.slotSize(); index++) {
      slots.add(origin);
    }
  }

  String popValue(TypeKind kind) {
    String origin = peekOrigin();
    replaceSlots(kind.slotSize(), 0);
    return origin;
  }

  String peekOrigin() {
    return slots.isEmpty() ? NO_ORIGIN : slots.getLast();
  }

  /** Returns one origin for each parameter of {@code type}. */
  List<String> popArguments(MethodTypeDesc type) {
    List<String> origins = new ArrayList<>();
    for (var parameter : type.parameterList().reversed()) {
      origins.addFirst(popValue(TypeKind.from(parameter)));
    }
    return origins;
  }

  /** Applies an instruction that is no load, store or call. Its result has no origin. */
  void applyInstruction(Instruction instruction) {
    Opcode opcode = instruction.opcode();
    switch (instruction) {
      case ConstantInstruction constant -> replaceSlots(0, constant.typeKind().slotSize());
      case ArrayLoadInstruction load -> replaceSlots(2, load.typeKind().slotSize());
      case ArrayStoreInstruction store -> replaceSlots(2 + store.typeKind().slotSize(), 0);
      case ConvertInstruction conversion ->
          replaceSlots(conversion.fromType().slotSize(), conversion.toType().slotSize());
      case FieldInstruction field -> {
        int size = TypeKind.from(field.typeSymbol()).slotSize();
        int ownerSize = opcode == Opcode.GETFIELD || opcode == Opcode.PUTFIELD ? 1 : 0;
        boolean isRead = opcode == Opcode.GETFIELD || opcode == Opcode.GETSTATIC;
        replaceSlots(ownerSize + (isRead ? 0 : size), isRead ? size : 0);
      }
      case OperatorInstruction operator -> applyOperator(opcode, operator.typeKind().slotSize());
      case StackInstruction _ -> rearrangeSlots(opcode);
      case BranchInstruction _ when opcode.name().startsWith("IF") ->
          replaceSlots(opcode.name().startsWith("IF_") ? 2 : 1, 0);
      case LookupSwitchInstruction _, TableSwitchInstruction _, MonitorInstruction _ ->
          replaceSlots(1, 0);
      case NewObjectInstruction _ -> replaceSlots(0, 1);
      case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ -> replaceSlots(1, 1);
      case NewMultiArrayInstruction array -> replaceSlots(array.dimensions(), 1);
      case TypeCheckInstruction _ when opcode == Opcode.INSTANCEOF -> replaceSlots(1, 1);
      default -> {}
    }
  }

  private void applyOperator(Opcode opcode, int size) {
    switch (opcode) {
      case ARRAYLENGTH, INEG, LNEG, FNEG, DNEG -> replaceSlots(size, size);
      case LSHL, LSHR, LUSHR -> replaceSlots(size + 1, size);
      case LCMP, FCMPL, FCMPG, DCMPL, DCMPG -> replaceSlots(2 * size, 1);
      default -> replaceSlots(2 * size, size);
    }
  }

  private void rearrangeSlots(Opcode opcode) {
    switch (opcode) {
      case POP -> replaceSlots(1, 0);
      case POP2 -> replaceSlots(2, 0);
      case DUP -> duplicateSlots(1, 1);
      case DUP_X1 -> duplicateSlots(1, 2);
      case DUP_X2 -> duplicateSlots(1, 3);
      case DUP2 -> duplicateSlots(2, 2);
      case DUP2_X1 -> duplicateSlots(2, 3);
      case DUP2_X2 -> duplicateSlots(2, 4);
      default -> replaceSlots(2, 2);
    }
  }

  /** Inserts a copy of the top {@code count} slots below the top {@code depth} ones. */
  private void duplicateSlots(int count, int depth) {
    while (slots.size() < depth) {
      slots.addFirst(NO_ORIGIN);
    }
    slots.addAll(
        slots.size() - depth, List.copyOf(slots.subList(slots.size() - count, slots.size())));
  }

  private void replaceSlots(int popCount, int pushCount) {
    slots.subList(Math.max(0, slots.size() - popCount), slots.size()).clear();
    for (int index = 0; index < pushCount; index++) {
      slots.add(NO_ORIGIN);
    }
  }
}
