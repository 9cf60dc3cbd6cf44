package dev.pulsecache.spring;

import java.lang.classfile.ClassModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds native methods in class files, since a transformer must load no class. Thread-safe. */
final class NativeMethods {
  private static final Map<String, List<String>> namesByClass = new ConcurrentHashMap<>();

  private NativeMethods() {}

  /** Returns whether {@code call} in {@code caller} names a native method or its overload. */
  static boolean isNative(InvokeInstruction call, ClassModel caller, @Nullable ClassLoader loader) {
    String owner = call.owner().asInternalName();
    List<String> names = namesByClass.get(owner);
    if (names == null) {
      names =
          call.owner().equals(caller.thisClass()) ? listNames(caller) : readNames(owner, loader);
      namesByClass.put(owner, names);
    }
    return names.contains(call.name().stringValue());
  }

  private static List<String> readNames(String owner, @Nullable ClassLoader loader) {
    ClassModel model = ApplicationClasses.readClassFile(owner, loader);
    return model == null ? List.of() : listNames(model);
  }

  private static List<String> listNames(ClassModel model) {
    return model.methods().stream()
        .filter(method -> method.flags().has(AccessFlag.NATIVE))
        .map(method -> method.methodName().stringValue())
        .toList();
  }
}
