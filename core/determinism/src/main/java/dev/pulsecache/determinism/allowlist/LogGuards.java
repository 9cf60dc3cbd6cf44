package dev.pulsecache.determinism.allowlist;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the statements of the form {@code if (log.isDebugEnabled()) { log.debug(...); }} and {@code
 * log.fine(() -> ...)}.
 *
 * <p>A logger's level can change, so its getters and the overloads with a supplier are unlisted. In
 * these forms the level decides only whether the arguments are evaluated, which is permitted for
 * {@link ReadOnlyCode}.
 */
public final class LogGuards {
  private static final Set<String> LOGGER_CLASSES =
      Set.of(
          "org/slf4j/Logger",
          "org/slf4j/spi/LoggingEventBuilder",
          "org/apache/commons/logging/Log",
          "org/apache/logging/log4j/Logger",
          "java/util/logging/Logger",
          "java/lang/System$Logger");
  private static final Pattern GUARD_METHOD = Pattern.compile("is\\w*Enabled|isLoggable");
  private static final Pattern LAST_SUPPLIER =
      Pattern.compile("(?!.*Supplier;.*Supplier;)[^\\[]*Supplier;\\).*");

  private LogGuards() {}

  /**
   * Returns the methods that run only at some levels, by the index, among the instructions of
   * {@code body}, of the guard or of the logger's call that takes them as a lambda.
   */
  public static Map<Integer, List<MemberRefEntry>> findConditionalCalls(CodeModel body) {
    Map<Integer, List<MemberRefEntry>> callsByIndex = new HashMap<>();
    List<CodeElement> elements = body.elementList();
    List<Instruction> instructions = ReadOnlyCode.listInstructions(body);
    int instructionIndex = 0;
    for (int index = 0; index < elements.size(); index++) {
      if (elements.get(index) instanceof InvokeInstruction call && isLoggerCall(call)) {
        List<Instruction> block = null;
        if (GUARD_METHOD.matcher(call.name().stringValue()).matches()
            && elements.get(index + 1) instanceof BranchInstruction branch
            && branch.opcode() == Opcode.IFEQ) {
          block = findLoggingBlock(elements.subList(index + 2, elements.size()), branch.target());
        } else if (LAST_SUPPLIER.matcher(call.type().stringValue()).matches()
            && instructions.get(instructionIndex - 1) instanceof InvokeDynamicInstruction lambda
            && !followsBranchTarget(elements, index)) {
          block = List.of(lambda);
        }
        if (block != null) {
          callsByIndex.put(instructionIndex, block.stream().flatMap(LogGuards::listCalls).toList());
        }
      }
      instructionIndex += elements.get(index) instanceof Instruction ? 1 : 0;
    }
    return callsByIndex;
  }

  /** At a branch target, the operand may come from another expression. */
  private static boolean followsBranchTarget(List<CodeElement> elements, int index) {
    for (int labelIndex = index - 1;
        !(elements.get(labelIndex) instanceof Instruction);
        labelIndex--) {
      if (elements.get(labelIndex) instanceof LabelTarget target
          && elements.stream()
              .anyMatch(
                  element ->
                      element instanceof BranchInstruction branch
                          && branch.target().equals(target.label()))) {
        return true;
      }
    }
    return false;
  }

  private static Stream<MemberRefEntry> listCalls(Instruction instruction) {
    return switch (instruction) {
      case InvokeInstruction call when !isLoggerCall(call) -> Stream.of(call.method());
      case InvokeDynamicInstruction call ->
          call.invokedynamic().bootstrap().arguments().stream()
              .filter(MethodHandleEntry.class::isInstance)
              .map(handle -> ((MethodHandleEntry) handle).reference());
      default -> Stream.empty();
    };
  }

  /** Returns the instructions before {@code end}, if they only compute arguments and log them. */
  private static @Nullable List<Instruction> findLoggingBlock(
      List<CodeElement> elements, Label end) {
    Set<Label> pendingTargets = new HashSet<>();
    List<Instruction> block = new ArrayList<>();
    for (CodeElement element : elements) {
      if (element instanceof LabelTarget target) {
        pendingTargets.remove(target.label());
        if (target.label().equals(end)) {
          // An else branch has a jump that leaves the block.
          return pendingTargets.isEmpty() && ReadOnlyCode.fillsOnlyNewArrays(block) ? block : null;
        }
      } else if (element instanceof BranchInstruction branch) {
        pendingTargets.add(branch.target());
      } else if (element instanceof Instruction instruction) {
        if (!isPartOfLogCall(instruction)) {
          return null;
        }
        block.add(instruction);
      }
    }
    return null;
  }

  /** Returns whether the logger may call {@code toString} of an argument of {@code call}. */
  public static boolean logsObject(InvokeInstruction call) {
    return isLoggerCall(call) && call.type().stringValue().contains("Ljava/lang/Object;");
  }

  /** Rejects assignments, exits, and any other statement, which is void or discards its value. */
  private static boolean isPartOfLogCall(Instruction instruction) {
    if (instruction instanceof InvokeInstruction call) {
      return !call.typeSymbol().returnType().equals(ConstantDescs.CD_void)
          || call.name().equalsString(ConstantDescs.INIT_NAME)
          || isLoggerCall(call);
    }
    return switch (instruction.opcode()) {
      case GETFIELD, GETSTATIC, DUP, AASTORE, ANEWARRAY -> true;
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
