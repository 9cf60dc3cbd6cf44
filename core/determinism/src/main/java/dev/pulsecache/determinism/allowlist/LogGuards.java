package dev.pulsecache.determinism.allowlist;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ConstantDescs;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the statements of the form {@code if (log.isDebugEnabled()) { log.debug(...); }}.
 *
 * <p>A logger's level can change, so its getters are unlisted. In this form the level decides only
 * whether the arguments are evaluated, as it does for the {@code toString} calls inside a logger.
 */
public final class LogGuards {
  private static final Set<String> LOGGER_CLASSES =
      Set.of(
          "org/slf4j/Logger",
          "org/apache/commons/logging/Log",
          "org/apache/logging/log4j/Logger",
          "java/util/logging/Logger",
          "java/lang/System$Logger");
  private static final Pattern GUARD_METHOD = Pattern.compile("is\\w*Enabled|isLoggable");

  private LogGuards() {}

  /** Returns the indexes, among the instructions of {@code body}, of those statements' guards. */
  public static BitSet findGuardIndexes(CodeModel body) {
    BitSet guardIndexes = new BitSet();
    List<CodeElement> elements = body.elementList();
    int instructionIndex = 0;
    for (int index = 0; index < elements.size(); index++) {
      if (elements.get(index) instanceof InvokeInstruction call
          && isLoggerCall(call)
          && GUARD_METHOD.matcher(call.name().stringValue()).matches()
          && elements.get(index + 1) instanceof BranchInstruction branch
          && branch.opcode() == Opcode.IFEQ
          && isLoggingBlock(elements.subList(index + 2, elements.size()), branch.target())) {
        guardIndexes.set(instructionIndex);
      }
      instructionIndex += elements.get(index) instanceof Instruction ? 1 : 0;
    }
    return guardIndexes;
  }

  /** Returns whether the elements before {@code end} only compute arguments and log them. */
  private static boolean isLoggingBlock(List<CodeElement> elements, Label end) {
    Set<Label> pendingTargets = new HashSet<>();
    int unfilledElementCount = 0;
    Instruction previous = null;
    for (CodeElement element : elements) {
      if (element instanceof LabelTarget target) {
        pendingTargets.remove(target.label());
        if (target.label().equals(end)) {
          return pendingTargets.isEmpty(); // An else branch has a jump that leaves the block.
        }
      } else if (element instanceof BranchInstruction branch) {
        pendingTargets.add(branch.target());
      } else if (element instanceof Instruction instruction) {
        // A store may only fill a new array, as for a call with variable arity.
        if (instruction.opcode() == Opcode.ANEWARRAY
            && previous instanceof ConstantInstruction constant
            && constant.constantValue() instanceof Integer length) {
          unfilledElementCount += length;
        } else if (instruction.opcode() == Opcode.AASTORE
            ? --unfilledElementCount < 0
            : !isPartOfLogCall(instruction)) {
          return false;
        }
        previous = instruction;
      }
    }
    return false;
  }

  /** Rejects assignments, exits, and any other statement, which is void or discards its value. */
  private static boolean isPartOfLogCall(Instruction instruction) {
    if (instruction instanceof InvokeInstruction call) {
      return !call.typeSymbol().returnType().equals(ConstantDescs.CD_void)
          || call.name().equalsString(ConstantDescs.INIT_NAME)
          || isLoggerCall(call);
    }
    return switch (instruction.opcode()) {
      case GETFIELD, GETSTATIC, DUP -> true;
      default ->
          switch (instruction.opcode().kind()) {
            case LOAD, CONSTANT, ARRAY_LOAD, OPERATOR, CONVERT, TYPE_CHECK -> true;
            case NEW_OBJECT, INVOKE_DYNAMIC -> true;
            default -> false;
          };
    };
  }

  private static boolean isLoggerCall(InvokeInstruction call) {
    return LOGGER_CLASSES.contains(call.owner().asInternalName());
  }
}
