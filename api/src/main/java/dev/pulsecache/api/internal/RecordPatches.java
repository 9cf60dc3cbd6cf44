package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.Codec;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.RecordComponent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a record that a write uses as a patch. An omitted {@code Optional} component decodes as
 * empty, like a cleared one. Code that treats null differently from empty expects to tell the two
 * apart, and would erase each omitted field. See journal/bugs/record-patch.md.
 *
 * <p>It reads the bytecode of the handler's class and of the records, and follows the calls that
 * pass on a record or such a component. It tracks only values of an {@code Optional} type, in the
 * order of the instructions, so it can miss a comparison.
 */
public final class RecordPatches {
  /** The origin of an {@code Optional} that is no component. */
  private static final String OTHER = "";

  private static final ClassDesc OBJECTS = describeClass(Objects.class);

  private static final Set<ClassDesc> OPTIONAL_TYPES =
      Set.copyOf(ArgumentJson.OPTIONAL_TYPES.stream().map(RecordPatches::describeClass).toList());

  /** {@code origins} has one entry for each parameter of an {@code Optional} type. */
  private record Call(ClassDesc owner, String name, MethodTypeDesc type, List<String> origins) {}

  private final ClassLoader loader;

  /** For each record, the names of its {@code Optional} components. */
  private final Map<ClassDesc, Set<String>> componentsByRecord;

  private final Set<Call> visitedCalls = new HashSet<>();

  private RecordPatches(ClassLoader loader, Map<ClassDesc, Set<String>> componentsByRecord) {
    this.loader = loader;
    this.componentsByRecord = componentsByRecord;
  }

  /** Throws {@link IllegalArgumentException} if {@code handler} uses its request as a patch. */
  public static void checkHandler(Codec<?> requestCodec, Object handler) {
    if (!(requestCodec instanceof JsonCodec<?> json)) {
      return;
    }
    Map<ClassDesc, Set<String>> components = new HashMap<>();
    for (Class<?> type : json.getDeclaredClasses()) {
      for (RecordComponent component :
          type.isRecord() ? type.getRecordComponents() : new RecordComponent[0]) {
        if (ArgumentJson.OPTIONAL_TYPES.contains(component.getType())) {
          components
              .computeIfAbsent(describeClass(type), _ -> new HashSet<>())
              .add(component.getName());
        }
      }
    }
    Class<?> host =
        handler.getClass().isHidden() ? handler.getClass().getNestHost() : handler.getClass();
    if (components.isEmpty() || host.isHidden() || host.getClassLoader() == null) {
      return;
    }
    var patches = new RecordPatches(host.getClassLoader(), components);
    // A lambda's own class is unknown, so each class of its source file counts.
    Stream.concat(
            (handler.getClass().isHidden() ? Stream.of(host.getNestMembers()) : Stream.of(host))
                .map(RecordPatches::describeClass),
            components.keySet().stream())
        .forEach(
            owner ->
                patches
                    .listMethods(owner)
                    .forEach(method -> patches.checkMethod(method, List.of())));
  }

  private static ClassDesc describeClass(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }

  private List<MethodModel> listMethods(ClassDesc owner) {
    String descriptor = owner.descriptorString();
    ClassModel model =
        owner.isClassOrInterface() && !descriptor.startsWith("Ljava/")
            ? RecordBytecode.findClassModel(
                loader, descriptor.substring(1, descriptor.length() - 1))
            : null;
    return model == null ? List.of() : model.methods();
  }

  private void followCall(Call call) {
    boolean passesRequest =
        call.origins.stream().anyMatch(origin -> !origin.equals(OTHER))
            || call.type.parameterList().stream().anyMatch(componentsByRecord::containsKey);
    if (passesRequest && visitedCalls.add(call)) {
      listMethods(call.owner).stream()
          .filter(method -> method.methodName().equalsString(call.name))
          .filter(method -> method.methodTypeSymbol().equals(call.type))
          .forEach(method -> checkMethod(method, call.origins));
    }
  }

  private void checkMethod(MethodModel method, List<String> parameterOrigins) {
    var code = new Code(method);
    Map<Integer, String> originsBySlot = mapParameters(method, parameterOrigins);
    Deque<String> operands = new ArrayDeque<>();
    String previous = null;
    for (int index = 0; index < code.instructions.size(); index++) {
      String operand = previous; // The top of the stack, if it is known to be an Optional.
      String produced = null;
      switch (code.instructions.get(index)) {
        case LoadInstruction load -> produced = originsBySlot.get(load.slot());
        case StoreInstruction store when operand == null -> originsBySlot.remove(store.slot());
        case StoreInstruction store -> originsBySlot.put(store.slot(), operands.pop());
        case FieldInstruction field when field.opcode() == Opcode.GETFIELD ->
            produced =
                findOrigin(
                    field.owner().asSymbol(), field.name().stringValue(), field.typeSymbol());
        case InvokeInstruction call -> {
          ClassDesc owner = call.owner().asSymbol();
          String name = call.name().stringValue();
          if (operand != null && owner.equals(OBJECTS) && name.equals("requireNonNullElse")) {
            operands.pop();
            String tested = requireNonNullElse(operands.poll(), OTHER);
            if (!tested.equals(OTHER) && !code.callsOptional(index - 1, "empty")) {
              throw createRefusal(tested, method);
            }
          }
          followCall(
              new Call(owner, name, call.typeSymbol(), popArguments(call.typeSymbol(), operands)));
          if (OPTIONAL_TYPES.contains(owner) && call.opcode() != Opcode.INVOKESTATIC) {
            operands.poll();
          }
          produced = findOrigin(owner, name, call.typeSymbol().returnType());
        }
        case InvokeDynamicInstruction lambda -> followLambda(lambda, operands);
        case BranchInstruction branch when operand != null && isNullTest(branch) -> {
          if (!operands.pop().equals(OTHER) && !code.treatsNullAsEmpty(index)) {
            throw createRefusal(operand, method);
          }
        }
        default -> {}
      }
      if (produced != null) {
        operands.push(produced);
      }
      previous = produced;
    }
  }

  /** The captured values are the first parameters of a lambda's method. */
  private void followLambda(InvokeDynamicInstruction lambda, Deque<String> operands) {
    List<String> origins = popArguments(lambda.typeSymbol(), operands);
    for (var argument : lambda.bootstrapArgs()) {
      if (argument instanceof DirectMethodHandleDesc handle
          && handle.lookupDescriptor().startsWith("(")) {
        followCall(
            new Call(
                handle.owner(),
                handle.methodName(),
                MethodTypeDesc.ofDescriptor(handle.lookupDescriptor()),
                origins));
      }
    }
  }

  private static Map<Integer, String> mapParameters(MethodModel method, List<String> origins) {
    Map<Integer, String> originsBySlot = new HashMap<>();
    int slot = method.flags().has(AccessFlag.STATIC) ? 0 : 1;
    for (ClassDesc type : method.methodTypeSymbol().parameterList()) {
      if (OPTIONAL_TYPES.contains(type)) {
        int position = originsBySlot.size();
        originsBySlot.put(slot, position < origins.size() ? origins.get(position) : OTHER);
      }
      slot += TypeKind.from(type).slotSize();
    }
    return originsBySlot;
  }

  private static List<String> popArguments(MethodTypeDesc type, Deque<String> operands) {
    List<String> origins = new ArrayList<>();
    type.parameterList().stream()
        .filter(OPTIONAL_TYPES::contains)
        .forEach(_ -> origins.addFirst(operands.isEmpty() ? OTHER : operands.pop()));
    return origins;
  }

  /** Returns the name of the component, {@link #OTHER}, or null unless {@code type} is optional. */
  private @Nullable String findOrigin(ClassDesc owner, String name, ClassDesc type) {
    if (!OPTIONAL_TYPES.contains(type)) {
      return null;
    }
    return componentsByRecord.getOrDefault(owner, Set.of()).contains(name)
        ? owner.displayName() + "." + name
        : OTHER;
  }

  private static boolean isNullTest(BranchInstruction branch) {
    return branch.opcode() == Opcode.IFNULL || branch.opcode() == Opcode.IFNONNULL;
  }

  private static IllegalArgumentException createRefusal(String component, MethodModel method) {
    return new IllegalArgumentException(
        ("%s.%s compares %s with null, but an omitted Optional component of a record is empty, like"
                + " a cleared one; declare a patch as a class with Optional fields, or remove the"
                + " comparison")
            .formatted(
                method.parent().orElseThrow().thisClass().asSymbol().displayName(),
                method.methodName(),
                component));
  }

  /** The instructions of one method. */
  private static final class Code {
    /** So many instructions may load the operands of the call that a null test guards. */
    private static final int MAX_TEST_DISTANCE = 10;

    final List<Instruction> instructions = new ArrayList<>();
    private final Map<Label, Integer> indexesByLabel = new HashMap<>();

    Code(MethodModel method) {
      for (CodeElement element : method.code().map(code -> code.elementList()).orElse(List.of())) {
        if (element instanceof LabelTarget target) {
          indexesByLabel.put(target.label(), instructions.size());
        } else if (element instanceof Instruction instruction) {
          instructions.add(instruction);
        }
      }
    }

    /** Returns whether null is refused, or may have the effect of an empty value. */
    boolean treatsNullAsEmpty(int testIndex) {
      int nullIndex = findSuccessor(testIndex, Opcode.IFNULL);
      int valueIndex = findSuccessor(testIndex, Opcode.IFNONNULL);
      if (callsOptional(nullIndex, "empty") || throwsAt(nullIndex)) {
        return true;
      }
      for (int index = valueIndex; index < valueIndex + MAX_TEST_DISTANCE; index++) {
        if (callsOptional(index, "orElse")) {
          // Only a constant shows that an empty value clears a field.
          return !(instructions.get(index - 1) instanceof ConstantInstruction fallback)
              || (instructions.get(nullIndex) instanceof ConstantInstruction other
                  && fallback.constantValue().equals(other.constantValue()));
        } else if (Stream.of(
                "ifPresent", "map", "flatMap", "filter", "stream", "or", "orElseGet", "orElseThrow")
            .anyMatch(findOptionalMethod(index)::equals)) {
          return true;
        }
        boolean testsPresence = callsOptional(index, "isPresent");
        if (testsPresence || callsOptional(index, "isEmpty")) {
          return instructions.get(index + 1) instanceof BranchInstruction
              && findSuccessor(index + 1, testsPresence ? Opcode.IFEQ : Opcode.IFNE) == nullIndex;
        }
      }
      return false;
    }

    /** Returns whether the code at {@code start} throws before it branches or returns. */
    private boolean throwsAt(int start) {
      return instructions.stream()
          .skip(start)
          .map(instruction -> instruction.opcode().kind())
          .filter(
              Set.of(Opcode.Kind.THROW_EXCEPTION, Opcode.Kind.BRANCH, Opcode.Kind.RETURN)::contains)
          .findFirst()
          .equals(Optional.of(Opcode.Kind.THROW_EXCEPTION));
    }

    /** Returns the index that follows the branch at {@code index} if {@code condition} holds. */
    private int findSuccessor(int index, Opcode condition) {
      var branch = (BranchInstruction) instructions.get(index);
      return branch.opcode() == condition
          ? requireNonNull(indexesByLabel.get(branch.target()))
          : index + 1;
    }

    boolean callsOptional(int index, String name) {
      return findOptionalMethod(index).equals(name);
    }

    /** Returns an empty name unless the instruction calls a method of an {@code Optional}. */
    private String findOptionalMethod(int index) {
      return index < instructions.size()
              && instructions.get(index) instanceof InvokeInstruction call
              && OPTIONAL_TYPES.contains(call.owner().asSymbol())
          ? call.name().stringValue()
          : "";
    }
  }
}
