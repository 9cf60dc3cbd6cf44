package dev.pulsecache.spring;

import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves inherited methods by class files, since a transformer must load no class. */
final class InheritedMethods {
  private InheritedMethods() {}

  /**
   * Returns the internal name of the owner of {@code method}. For a type of the application, that
   * is the supertype that declares the method, if its class file exists.
   */
  static String resolveOwnerName(MemberRefEntry method, @Nullable ClassLoader loader) {
    String name = method.owner().asInternalName();
    return ApplicationClasses.hasPrefix(name.replace('/', '.'))
        ? listDeclaringTypes(method.owner(), method, loader)
            // A class takes precedence over an interface.
            .min(Comparator.comparing(model -> model.flags().has(AccessFlag.INTERFACE)))
            .map(model -> model.thisClass().asInternalName())
            .orElse(name)
        : name;
  }

  private static Stream<ClassModel> listDeclaringTypes(
      ClassEntry type, MemberRefEntry method, @Nullable ClassLoader loader) {
    ClassModel model =
        type.matches(ConstantDescs.CD_Object)
            ? null
            : ApplicationClasses.readClassFile(type.asInternalName(), loader);
    if (model == null || declaresMethod(model, method)) {
      return Stream.ofNullable(model);
    }
    return Stream.concat(model.superclass().stream(), model.interfaces().stream())
        .flatMap(supertype -> listDeclaringTypes(supertype, method, loader));
  }

  private static boolean declaresMethod(ClassModel model, MemberRefEntry method) {
    return model.methods().stream()
        .anyMatch(
            declared ->
                declared.methodName().equals(method.name())
                    && declared.methodType().equals(method.type()));
  }
}
