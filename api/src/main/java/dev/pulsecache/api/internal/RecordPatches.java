package dev.pulsecache.api.internal;

import static dev.pulsecache.api.internal.OperandStack.NO_ORIGIN;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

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
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Refuses a record that a write uses as a patch. An omitted {@code Optional} component decodes as
 * empty, like a cleared one. Code that treats null differently from empty expects to tell the two
 * apart, and would erase each omitted field. See journal/bugs/record-patch.md.
 *
 * <p>It reads the bytecode of the handler's class, of the records and of the objects that the
 * handler holds or creates, and follows the calls that pass on a record or such a component. It
 * tracks no value through a field, a collection or a return, so it can miss a comparison.
 */
public final class RecordPatches {
  /** The origin of an empty or static {@code Optional}. That of a component is its name. */
  private static final String CONSTANT = "constant";

  /** Precedes the name of a component in the origin of {@code Optional.ofNullable(component)}. */
  private static final String WRAPPER_PREFIX = "ofNullable ";

  private static final ClassDesc OBJECTS = describeClass(Objects.class);

  private static final Set<ClassDesc> OPTIONAL_TYPES =
      Set.copyOf(ArgumentJson.OPTIONAL_TYPES.stream().map(RecordPatches::describeClass).toList());

  /** {@code origins} has an entry for each of the first parameters. */
  private record Call(ClassDesc owner, String name, MethodTypeDesc type, List<String> origins) {}

  private final ClassLoader loader;

  /** For each record, the names of its {@code Optional} components. */
  private final Map<ClassDesc, Set<String>> componentsByRecord;

  private final Set<Call> visitedCalls = new HashSet<>();

  /** Those of the objects that the handler holds or creates, which a virtual call may run. */
  private final List<MethodModel> reachableMethods = new ArrayList<>();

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
    Class<?> host = handler.getClass().getNestHost();
    if (components.isEmpty() || host.isHidden() || host.getClassLoader() == null) {
      return;
    }
    var patches = new RecordPatches(host.getClassLoader(), components);
    List<MethodModel> ownMethods =
        Stream.concat(
                HandlerClasses.streamCodeClasses(handler).map(RecordPatches::describeClass),
                components.keySet().stream())
            .flatMap(owner -> patches.listMethods(owner).stream())
            .toList();
    Stream.concat(
            HandlerClasses.listReachableClasses(handler).stream().map(RecordPatches::describeClass),
            ownMethods.stream().flatMap(method -> new Code(method).streamCreatedClasses()))
        .distinct()
        .forEach(owner -> patches.reachableMethods.addAll(patches.listMethods(owner)));
    ownMethods.forEach(method -> patches.checkMethod(method, List.of()));
    patches.reachableMethods.stream()
        .filter(method -> patches.takesRecord(method.methodTypeSymbol()))
        .forEach(method -> patches.checkMethod(method, List.of()));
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

  private boolean takesRecord(MethodTypeDesc type) {
    return type.parameterList().stream().anyMatch(componentsByRecord::containsKey);
  }

  private void followCall(Call call, boolean isVirtual) {
    boolean passesRequest =
        call.origins.stream().anyMatch(RecordPatches::isComponent) || takesRecord(call.type);
    if (passesRequest && visitedCalls.add(call)) {
      Stream.concat(
              listMethods(call.owner).stream(), isVirtual ? reachableMethods.stream() : Stream.of())
          .filter(method -> method.methodName().equalsString(call.name))
          .filter(method -> method.methodTypeSymbol().equals(call.type))
          .forEach(method -> checkMethod(method, call.origins));
    }
  }

  private void checkMethod(MethodModel method, List<String> parameterOrigins) {
    var code = new Code(method);
    Map<Integer, String> originsBySlot = new HashMap<>();
    Set<Integer> untypedSlots = new HashSet<>();
    int slot = method.flags().has(AccessFlag.STATIC) ? 0 : 1;
    for (int index = 0; index < parameterOrigins.size(); index++) {
      ClassDesc type = method.methodTypeSymbol().parameterType(index);
      originsBySlot.put(slot, parameterOrigins.get(index));
      if (!OPTIONAL_TYPES.contains(type)) {
        untypedSlots.add(slot);
      }
      slot += TypeKind.from(type).slotSize();
    }
    Map<Integer, OperandStack> stacksByIndex = new HashMap<>();
    for (int index = 0; index < code.instructions.size(); index++) {
      OperandStack stack = requireNonNullElseGet(stacksByIndex.remove(index), OperandStack::new);
      String operand = stack.peekOrigin();
      if (isComponent(operand) && code.isNullTest(index)) {
        int testedSlot = code.getLoadedSlot(index - 1);
        boolean isPatch =
            untypedSlots.contains(testedSlot)
                ? code.mergesValue(index, testedSlot, originsBySlot)
                : !code.treatsNullAsEmpty(index);
        if (isPatch) {
          throw createRefusal(operand, method);
        }
      }
      Instruction instruction = code.instructions.get(index);
      switch (instruction) {
        case LoadInstruction load ->
            stack.pushValue(originsBySlot.getOrDefault(load.slot(), NO_ORIGIN), load.typeKind());
        case StoreInstruction store -> {
          originsBySlot.put(store.slot(), stack.popValue(store.typeKind()));
          if (untypedSlots.contains(code.getLoadedSlot(index - 1))) {
            untypedSlots.add(store.slot());
          }
        }
        case FieldInstruction field when OPTIONAL_TYPES.contains(field.typeSymbol()) -> {
          stack.applyInstruction(field);
          if (field.opcode() == Opcode.GETFIELD || field.opcode() == Opcode.GETSTATIC) {
            var _ = stack.popValue(TypeKind.REFERENCE);
            stack.pushValue(
                field.opcode() == Opcode.GETSTATIC
                    ? CONSTANT
                    : findOrigin(field.owner().asSymbol(), field.name().stringValue()),
                TypeKind.REFERENCE);
          }
        }
        case InvokeInstruction call ->
            stack.pushValue(
                checkCall(call, stack, method), TypeKind.from(call.typeSymbol().returnType()));
        case InvokeDynamicInstruction lambda -> followLambda(lambda, stack);
        default -> stack.applyInstruction(instruction);
      }
      if (instruction instanceof BranchInstruction branch && code.findTarget(branch) > index) {
        stacksByIndex.merge(code.findTarget(branch), stack.createCopy(), OperandStack::mergeWith);
      }
      if (!code.endsExpression(index) && instruction.opcode() != Opcode.ATHROW) {
        stacksByIndex.merge(index + 1, stack, OperandStack::mergeWith);
      }
    }
  }

  /** Pops the operands of {@code call}, and returns the origin of its result. */
  private String checkCall(InvokeInstruction call, OperandStack stack, MethodModel method) {
    ClassDesc owner = call.owner().asSymbol();
    String name = call.name().stringValue();
    List<String> arguments = stack.popArguments(call.typeSymbol());
    String receiver =
        call.opcode() == Opcode.INVOKESTATIC ? NO_ORIGIN : stack.popValue(TypeKind.REFERENCE);
    if (owner.equals(OBJECTS)
        && name.equals("requireNonNullElse")
        && isComponent(arguments.getFirst())
        && !arguments.getLast().equals(CONSTANT)) {
      throw createRefusal(arguments.getFirst(), method);
    }
    if (receiver.startsWith(WRAPPER_PREFIX)
        && (name.equals("ifPresent")
            || (name.equals("orElse") && !arguments.getFirst().equals(CONSTANT)))) {
      throw createRefusal(receiver.substring(WRAPPER_PREFIX.length()), method);
    }
    if (OPTIONAL_TYPES.contains(owner)) {
      if (name.equals("ofNullable") && isComponent(arguments.getFirst())) {
        return WRAPPER_PREFIX + arguments.getFirst();
      }
      return name.equals("empty") ? CONSTANT : NO_ORIGIN;
    }
    followCall(
        new Call(owner, name, call.typeSymbol(), arguments),
        call.opcode() == Opcode.INVOKEINTERFACE || call.opcode() == Opcode.INVOKEVIRTUAL);
    return OPTIONAL_TYPES.contains(call.typeSymbol().returnType())
        ? findOrigin(owner, name)
        : NO_ORIGIN;
  }

  /** The captured values are the first parameters of a lambda's method, after any receiver. */
  private void followLambda(InvokeDynamicInstruction lambda, OperandStack stack) {
    List<String> captured = stack.popArguments(lambda.typeSymbol());
    stack.pushValue(NO_ORIGIN, TypeKind.from(lambda.typeSymbol().returnType()));
    for (var argument : lambda.bootstrapArgs()) {
      if (argument instanceof DirectMethodHandleDesc handle
          && handle.lookupDescriptor().startsWith("(")) {
        MethodTypeDesc type = MethodTypeDesc.ofDescriptor(handle.lookupDescriptor());
        int receiverCount = handle.invocationType().parameterCount() - type.parameterCount();
        followCall(
            new Call(
                handle.owner(),
                handle.methodName(),
                type,
                captured.stream().skip(receiverCount).limit(type.parameterCount()).toList()),
            /* isVirtual= */ false);
      }
    }
  }

  private String findOrigin(ClassDesc owner, String name) {
    return componentsByRecord.getOrDefault(owner, Set.of()).contains(name)
        ? owner.displayName() + "." + name
        : NO_ORIGIN;
  }

  private static boolean isComponent(String origin) {
    return origin.contains(".") && !origin.startsWith(WRAPPER_PREFIX);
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

    Stream<ClassDesc> streamCreatedClasses() {
      return instructions.stream()
          .flatMap(
              instruction ->
                  instruction instanceof NewObjectInstruction creation
                      ? Stream.of(creation.className().asSymbol())
                      : Stream.of());
    }

    /** Returns whether the code at {@code index} branches on whether its operand is null. */
    boolean isNullTest(int index) {
      Opcode opcode = instructions.get(index).opcode();
      return opcode == Opcode.IFNULL
          || opcode == Opcode.IFNONNULL
          || (instructions.get(index) instanceof InvokeInstruction call
              && call.owner().asSymbol().equals(OBJECTS)
              && Set.of("isNull", "nonNull").contains(call.name().stringValue())
              && Set.of(Opcode.IFEQ, Opcode.IFNE).contains(instructions.get(index + 1).opcode()));
    }

    private int findBranchOfTest(int testIndex, boolean isNull) {
      return instructions.get(testIndex) instanceof InvokeInstruction call
          ? findSuccessor(
              testIndex + 1,
              call.name().equalsString("isNull") == isNull ? Opcode.IFNE : Opcode.IFEQ)
          : findSuccessor(testIndex, isNull ? Opcode.IFNULL : Opcode.IFNONNULL);
    }

    /** Returns -1 unless the instruction loads a local variable. */
    int getLoadedSlot(int index) {
      return index >= 0 && instructions.get(index) instanceof LoadInstruction load
          ? load.slot()
          : -1;
    }

    /**
     * Returns whether a generic method selects between the value in {@code slot} and a fallback
     * that is no constant, or passes the value to a consumer. Any other test, as in a logger or a
     * validator, is made for arguments of every type.
     */
    boolean mergesValue(int testIndex, int slot, Map<Integer, String> originsBySlot) {
      int nullIndex = findBranchOfTest(testIndex, /* isNull= */ true);
      int valueIndex = findBranchOfTest(testIndex, /* isNull= */ false);
      if (getLoadedSlot(valueIndex) == slot) {
        return endsExpression(valueIndex + 1)
            && endsExpression(nullIndex + 1)
            && !originsBySlot.getOrDefault(getLoadedSlot(nullIndex), CONSTANT).equals(CONSTANT);
      }
      return getLoadedSlot(valueIndex) >= 0
          && getLoadedSlot(valueIndex + 1) == slot
          && instructions.get(valueIndex + 2) instanceof InvokeInstruction call
          && call.owner().asSymbol().equals(describeClass(Consumer.class))
          && !throwsAt(nullIndex);
    }

    boolean endsExpression(int index) {
      return index < instructions.size()
          && Set.of(Opcode.ARETURN, Opcode.GOTO).contains(instructions.get(index).opcode());
    }

    int findTarget(BranchInstruction branch) {
      return requireNonNull(indexesByLabel.get(branch.target()));
    }

    /** Returns whether null is refused, or may have the effect of an empty value. */
    boolean treatsNullAsEmpty(int testIndex) {
      int nullIndex = findBranchOfTest(testIndex, /* isNull= */ true);
      int valueIndex = findBranchOfTest(testIndex, /* isNull= */ false);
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
      return branch.opcode() == condition ? findTarget(branch) : index + 1;
    }

    private boolean callsOptional(int index, String name) {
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
