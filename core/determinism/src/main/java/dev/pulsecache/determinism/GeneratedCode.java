package dev.pulsecache.determinism;

import dev.pulsecache.determinism.allowlist.Profile;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.reflect.AccessFlag;
import java.util.stream.Stream;

/**
 * Recognizes the messages and stubs that protoc generates in the application's packages. They are
 * not instrumented, so they count as a library's classes, which the allowlist covers.
 */
final class GeneratedCode {
  private static final String GRPC_ANNOTATION = "Lio/grpc/stub/annotations/GrpcGenerated;";

  private GeneratedCode() {}

  static boolean isGenerated(ClassModel model) {
    Stream<String> supertypeNames =
        Stream.concat(model.superclass().stream(), model.interfaces().stream())
            .map(supertype -> supertype.asInternalName().replace('/', '.'));
    return hasGrpcAnnotation(model)
        || (!model.flags().has(AccessFlag.INTERFACE)
            && supertypeNames.anyMatch(Allowlists.getAllowlist(Profile.GRPC)::containsSubtypesOf));
  }

  private static boolean hasGrpcAnnotation(ClassModel model) {
    return model.findAttribute(Attributes.runtimeInvisibleAnnotations()).stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .anyMatch(annotation -> annotation.className().equalsString(GRPC_ANNOTATION));
  }
}
