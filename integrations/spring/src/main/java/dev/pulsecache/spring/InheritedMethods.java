package dev.pulsecache.spring;

import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves inherited methods by class files, since a transformer must load no class. */
final class InheritedMethods {
  private InheritedMethods() {}

  /**
   * Returns the nearest types outside the application from which {@code type} may inherit {@code
   * method}. That is {@code type} itself unless the application owns it.
   */
  static Stream<String> listLibraryOwners(
      ClassEntry type, MemberRefEntry method, @Nullable ClassLoader loader) {
    String name = type.asInternalName();
    if (!ApplicationClasses.hasPrefix(name.replace('/', '.'))) {
      return Stream.of(name);
    }
    ClassModel model = ApplicationClasses.readClassFile(name, loader);
    if (model == null || declaresMethod(model, method)) {
      return Stream.empty();
    }
    return Stream.concat(model.superclass().stream(), model.interfaces().stream())
        .flatMap(supertype -> listLibraryOwners(supertype, method, loader));
  }

  private static boolean declaresMethod(ClassModel model, MemberRefEntry method) {
    return model.methods().stream()
        .anyMatch(
            declared ->
                declared.methodName().equals(method.name())
                    && declared.methodType().equals(method.type()));
  }
}
