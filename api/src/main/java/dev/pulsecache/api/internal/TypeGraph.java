package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.LinkedHashSet;
import java.util.Set;
import tools.jackson.core.TreeNode;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * Lists the application's classes that a value of a type can contain, as far as declarations show:
 * through fields, type arguments, arrays, sealed types, {@link JsonSubTypes} and {@link
 * JsonDeserialize}.
 */
final class TypeGraph {
  private final Set<Class<?>> classes = new LinkedHashSet<>();

  private boolean hasUntypedValue;

  private TypeGraph() {}

  static Set<Class<?>> listClasses(JavaType type) {
    var graph = new TypeGraph();
    graph.visitType(type);
    return graph.classes;
  }

  /**
   * Returns whether a value of {@code type} can have members that no listed class declares. The
   * default codec knows the fields of unlisted subtypes, so they count only unless {@code isJson}.
   */
  static boolean hasOpenContent(JavaType type, boolean isJson) {
    var graph = new TypeGraph();
    graph.visitType(type);
    return graph.hasUntypedValue
        || (!isJson
            && graph.classes.stream()
                .anyMatch(
                    member -> Modifier.isAbstract(member.getModifiers()) && !member.isSealed()));
  }

  /** Returns false for the classes of the JDK and of Jackson, whose fields are not a format. */
  static boolean isApplicationClass(Class<?> type) {
    return !type.isArray()
        && !ComparedField.isJdkClass(type)
        && !type.getName().startsWith("tools.jackson.")
        && !type.getName().startsWith("com.fasterxml.jackson.");
  }

  private void visitType(JavaType type) {
    if (type.isArrayType()) {
      visitType(type.getContentType());
      return;
    }
    hasUntypedValue |= type.isJavaLangObject() || type.isTypeOrSubTypeOf(TreeNode.class);
    visitClass(type.getRawClass());
    type.getBindings().getTypeParameters().forEach(this::visitType);
  }

  private void visitClass(Class<?> type) {
    if (!isApplicationClass(type) || !classes.add(type) || type.isEnum()) {
      return;
    }
    JavaType javaType = CanonicalJson.MAPPER.constructType(type);
    for (Field field : Fingerprints.listStateFields(type)) {
      visitType(ComparedField.resolveType(field, javaType));
      visitListedSubtypes(field);
    }
    if (javaType.isContainerType()) {
      visitType(javaType.getContentType());
    }
    if (type.isSealed()) {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        visitClass(subtype);
      }
    }
    visitListedSubtypes(type);
  }

  private void visitListedSubtypes(AnnotatedElement element) {
    JsonSubTypes subtypes = element.getAnnotation(JsonSubTypes.class);
    if (subtypes != null) {
      for (JsonSubTypes.Type subtype : subtypes.value()) {
        visitClass(subtype.value());
      }
    }
    JsonDeserialize mapping = element.getAnnotation(JsonDeserialize.class);
    if (mapping != null) {
      visitClass(mapping.as());
      visitClass(mapping.keyAs());
      visitClass(mapping.contentAs());
    }
  }
}
