package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a record's class file, because reflection cannot tell which members are implicit. */
final class RecordBytecode {
  /** Statements of a compact constructor that change no value and add no mutable object. */
  private static final Pattern NEUTRAL_STATEMENT =
      Pattern.compile(
          "load (\\d+);java/util/(List|Set|Map)\\.copyOf;store \\1;"
              + "|load \\d+;(LDC;)?java/util/Objects\\.requireNonNull;POP;");

  private RecordBytecode() {}

  /**
   * Returns whether the canonical constructor of {@code type} stores its arguments and the
   * accessors return them, unchanged. False if the class loader has no class file.
   */
  static boolean isTransparent(Class<?> type) {
    ClassModel model =
        findClassModel(
            requireNonNullElse(type.getClassLoader(), ClassLoader.getPlatformClassLoader()),
            type.getName().replace('.', '/'));
    if (model == null) {
      return false;
    }
    var expected = new StringBuilder("load 0;java/lang/Record.<init>;");
    int slot = 1;
    for (RecordComponent component : type.getRecordComponents()) {
      String name = component.getName();
      if (!formatCode(model, name, MethodType.methodType(component.getType()))
          .equals("load 0;GETFIELD " + name + ";return;")) {
        return false;
      }
      expected.append("load 0;load " + slot + ";PUTFIELD " + name + ";");
      slot += TypeKind.from(component.getType()).slotSize();
    }
    MethodType signature = MethodType.methodType(void.class, listComponentTypes(type));
    return NEUTRAL_STATEMENT
        .matcher(formatCode(model, "<init>", signature))
        .replaceAll("")
        .equals(expected + "return;");
  }

  /** Returns null if {@code loader} has no class file with the binary name {@code internalName}. */
  static @Nullable ClassModel findClassModel(ClassLoader loader, String internalName) {
    try (InputStream input = loader.getResourceAsStream(internalName + ".class")) {
      return input == null ? null : ClassFile.of().parse(input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the class file of " + internalName, e);
    }
  }

  static Class<?>[] listComponentTypes(Class<?> type) {
    return Arrays.stream(type.getRecordComponents())
        .map(RecordComponent::getType)
        .toArray(Class<?>[]::new);
  }

  private static String formatCode(ClassModel model, String name, MethodType signature) {
    return model.methods().stream()
        .filter(method -> method.methodName().equalsString(name))
        .filter(method -> method.methodType().equalsString(signature.toMethodDescriptorString()))
        .flatMap(method -> method.code().stream())
        .flatMap(code -> code.elementStream())
        .filter(Instruction.class::isInstance)
        .map(element -> formatInstruction((Instruction) element) + ";")
        .collect(joining());
  }

  private static String formatInstruction(Instruction instruction) {
    return switch (instruction) {
      case LoadInstruction load -> "load " + load.slot();
      case StoreInstruction store -> "store " + store.slot();
      case FieldInstruction field -> field.opcode() + " " + field.name().stringValue();
      case InvokeInstruction call ->
          call.owner().asInternalName() + "." + call.name().stringValue();
      case ReturnInstruction _ -> "return";
      default -> instruction.opcode().name();
    };
  }
}
