package dev.pulsecache.determinism.allowlist;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The code that changes no object, so a logger's level may decide whether it runs. A call is
 * resolved by its static type; {@link #findMutatingOverride} covers the overrides. Confined to one
 * thread.
 */
public final class ReadOnlyCode {
  private static final Pattern LIBRARY_METHOD =
      Pattern.compile(
          ".*\\.(toString|getClass)"
              + "|java/lang/(String|Integer|Long|Short|Byte|Double|Float|Boolean|Character|Math|Enum"
              + "|Class)\\.(?!getChars|getBytes|toChars|transform).*"
              + "|java/(math|time)/.*|java/lang/\\w*(Throwable|Exception)\\.get(Message|Cause)"
              + "|java/util/\\w*(Collection|List|Set|Map|Optional)\\."
              + "(size|isEmpty|isPresent|keySet|values|getFirst|getLast|orElse|of)"
              + "|java/util/(\\w*List|Optional)\\.get|java/util/(Arrays|Objects)\\.deepToString"
              + "|kotlin/jvm/internal/Intrinsics\\..*");

  /** A method may change the instances of these classes if it can obtain none but its own. */
  private static final Pattern BUILDER_CLASS =
      Pattern.compile(
          "(java|com/google|org/apache|org/springframework)/[\\w/$]*"
              + "(StringBuilder|StringBuffer|StringJoiner|ToStringCreator|ToStringHelper)");

  private final ClassLoader loader;
  private final Predicate<String> isApplicationClass;
  private final Set<String> activeMethods = new HashSet<>();

  /** {@code isApplicationClass} receives a binary name. */
  public ReadOnlyCode(ClassLoader loader, Predicate<String> isApplicationClass) {
    this.loader = loader;
    this.isApplicationClass = isApplicationClass;
  }

  /** Returns the name of a method of {@code type} that overrides a read-only one and is not. */
  public Optional<String> findMutatingOverride(Class<?> type) {
    return readClass(type.getName().replace('.', '/')).stream()
        .flatMap(model -> model.methods().stream())
        .filter(method -> method.code().isPresent() && !method.flags().has(AccessFlag.STATIC))
        .filter(method -> overridesReadOnlyMethod(method) && !isReadOnlyBody(method))
        .map(method -> method.methodName().stringValue())
        .findFirst();
  }

  private boolean overridesReadOnlyMethod(MethodModel method) {
    String name = method.methodName().stringValue();
    return !name.equals(ConstantDescs.INIT_NAME)
        && listSupertypes(method.parent().orElseThrow())
            .anyMatch(parent -> isReadOnlyMethod(parent, name, method.methodType().stringValue()));
  }

  /** {@code owner} is an internal name. */
  public boolean isReadOnlyMethod(String owner, String name, String descriptor) {
    if (!isApplicationClass.test(owner.replace('/', '.'))) {
      return LIBRARY_METHOD.matcher(owner + "." + name).matches();
    }
    ClassModel model = readClass(owner).orElse(null);
    if (model == null) {
      return false;
    }
    return model.methods().stream()
        .filter(method -> method.methodName().equalsString(name))
        .filter(method -> method.methodType().equalsString(descriptor))
        .findFirst()
        .map(this::isReadOnlyBody)
        .orElseGet(
            () ->
                listSupertypes(model)
                    .limit(1)
                    .anyMatch(parent -> isReadOnlyMethod(parent, name, descriptor)));
  }

  private boolean isReadOnlyBody(MethodModel method) {
    String owner = method.parent().orElseThrow().thisClass().asInternalName();
    String key = owner + "." + method.methodName() + method.methodType();
    if (!activeMethods.add(key)) {
      return true; // The outer call decides.
    }
    List<Instruction> body = method.code().map(ReadOnlyCode::listInstructions).orElse(List.of());
    boolean ownsBuilders =
        !BUILDER_CLASS.matcher(method.methodType().stringValue()).find()
            && body.stream().noneMatch(ReadOnlyCode::obtainsBuilder);
    boolean isReadOnly =
        !body.isEmpty()
            && fillsOnlyNewArrays(body)
            && body.stream().allMatch(instruction -> isReadOnly(instruction, ownsBuilders));
    activeMethods.remove(key);
    return isReadOnly;
  }

  private static boolean obtainsBuilder(Instruction instruction) {
    String type =
        switch (instruction) {
          case FieldInstruction access -> access.type().stringValue();
          case TypeCheckInstruction cast -> cast.type().asInternalName();
          default -> "";
        };
    return BUILDER_CLASS.matcher(type).find();
  }

  /** Returns whether the array stores only fill new arrays, as for a call with variable arity. */
  static boolean fillsOnlyNewArrays(List<Instruction> body) {
    int unfilledCount = 0;
    for (int index = 0; index < body.size(); index++) {
      if (body.get(index).opcode() == Opcode.ANEWARRAY
          && body.get(index - 1) instanceof ConstantInstruction constant
          && constant.constantValue() instanceof Integer length
          && index + 1 < body.size()
          && body.get(index + 1).opcode() == Opcode.DUP) {
        unfilledCount += length;
      } else if (body.get(index).opcode() == Opcode.AASTORE && --unfilledCount < 0) {
        return false;
      }
    }
    return true;
  }

  private boolean isReadOnly(Instruction instruction, boolean ownsBuilders) {
    return switch (instruction) {
      case InvokeInstruction call ->
          (ownsBuilders && isBuilderCall(call)) || isReadOnlyMethod(call.method());
      case InvokeDynamicInstruction call ->
          call.name().equalsString("toString")
              || call.invokedynamic().bootstrap().arguments().stream()
                  .allMatch(
                      argument ->
                          !(argument instanceof MethodHandleEntry handle)
                              || isReadOnlyMethod(handle.reference()));
      case FieldInstruction access ->
          access.opcode() == Opcode.GETFIELD || access.opcode() == Opcode.GETSTATIC;
      case NewObjectInstruction _ -> true;
      default ->
          instruction.opcode() == Opcode.AASTORE
              || instruction.opcode().kind() != Opcode.Kind.ARRAY_STORE;
    };
  }

  private static boolean isBuilderCall(InvokeInstruction call) {
    return BUILDER_CLASS.matcher(call.owner().asInternalName()).matches()
        ? call.name().stringValue().matches(ConstantDescs.INIT_NAME + "|append|add")
        : call.name().equalsString("toStringHelper");
  }

  private boolean isReadOnlyMethod(MemberRefEntry method) {
    return isReadOnlyMethod(
        method.owner().asInternalName(), method.name().stringValue(), method.type().stringValue());
  }

  /** Returns the superclass, and then the direct interfaces. */
  private static Stream<String> listSupertypes(ClassModel model) {
    return Stream.concat(model.superclass().stream(), model.interfaces().stream())
        .map(type -> type.asInternalName());
  }

  public static List<Instruction> listInstructions(CodeModel body) {
    return body.elementStream()
        .filter(Instruction.class::isInstance)
        .map(Instruction.class::cast)
        .toList();
  }

  private Optional<ClassModel> readClass(String internalName) {
    try (InputStream file = loader.getResourceAsStream(internalName + ".class")) {
      return file == null
          ? Optional.empty()
          : Optional.of(ClassFile.of().parse(file.readAllBytes()));
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
