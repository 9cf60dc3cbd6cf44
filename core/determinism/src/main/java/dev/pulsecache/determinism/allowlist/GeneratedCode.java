package dev.pulsecache.determinism.allowlist;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.reflect.AccessFlag;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the messages and stubs that protoc generates, by the members and annotations that it
 * gives them. A name or a supertype proves nothing, since hand-written classes have those too. It
 * loads no class, so a class file transformer may use it.
 */
public final class GeneratedCode {
  private static final String GRPC_ANNOTATION = "Lio/grpc/stub/annotations/GrpcGenerated;";

  private GeneratedCode() {}

  /** Returns whether the class, or the one that it is nested in, has protoc's marks. */
  public static boolean isGenerated(String className, @Nullable ClassLoader loader) {
    int nestedIndex = className.lastIndexOf('$');
    return hasMarks(className, loader)
        || (nestedIndex > 0 && hasMarks(className.substring(0, nestedIndex), loader));
  }

  private static boolean hasMarks(String className, @Nullable ClassLoader loader) {
    return ClassHierarchy.readModel(className, loader)
        .filter(
            model ->
                hasGrpcAnnotation(model)
                    || isMessage(model)
                    || (model.flags().has(AccessFlag.ENUM)
                        && hasMethod(model, "internalGetValueMap"))
                    || isMessageInterface(model))
        .isPresent();
  }

  public static boolean hasGrpcAnnotation(ClassModel model) {
    return model.findAttribute(Attributes.runtimeInvisibleAnnotations()).stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .anyMatch(annotation -> annotation.className().equalsString(GRPC_ANNOTATION));
  }

  /** Older versions of protoc add no annotation. */
  private static boolean isMessage(ClassModel model) {
    return model.flags().has(AccessFlag.FINAL)
        && hasMethod(model, "getDefaultInstance")
        && hasMethod(model, "parseDelimitedFrom");
  }

  private static boolean isMessageInterface(ClassModel model) {
    return model.flags().has(AccessFlag.INTERFACE)
        && model.thisClass().asInternalName().endsWith("OrBuilder")
        && model.methods().stream().allMatch(method -> method.code().isEmpty());
  }

  private static boolean hasMethod(ClassModel model, String name) {
    return model.methods().stream().anyMatch(method -> method.methodName().equalsString(name));
  }
}
