package dev.pulsecache.determinism;

import dev.pulsecache.determinism.allowlist.Profile;
import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Proxy;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a library, such as Jackson or Hibernate, can create or call by reflection once it has been
 * given a type. No hook sees that, so a run may use a type only if all of it is permitted.
 * Immutable after construction.
 */
final class BoundTypes {
  private static final ClassValue<BoundTypes> BY_TYPE =
      new ClassValue<>() {
        @Override
        protected BoundTypes computeValue(Class<?> type) {
          var types = new BoundTypes();
          types.visitType(type);
          return types;
        }
      };

  private static final ClassValue<BoundTypes> BY_INSTANCE_CLASS =
      new ClassValue<>() {
        @Override
        protected BoundTypes computeValue(Class<?> type) {
          var types = new BoundTypes();
          if (Proxy.isProxyClass(type)) {
            Stream.of(type.getInterfaces())
                .filter(ApplicationCode::contains)
                .forEach(types::visitType);
          } else if (Enum.class.isAssignableFrom(type)) {
            types.visitType(type.isEnum() ? type : type.getSuperclass());
          } else if (ApplicationCode.contains(type) && !type.isHidden()) {
            types.visitInheritance(type);
            types.visitAnnotations(type);
          }
          return types;
        }
      };

  /** The classes outside the application that some {@link Profile} does not permit. */
  final List<Class<?>> unlistedClasses = new ArrayList<>();

  /** The default getters of libraries' interfaces that the application's classes inherit. */
  final Set<Method> inheritedGetters = new LinkedHashSet<>();

  /** The application's enums with checked fields. Their constants are shared objects. */
  final List<Class<?>> enumClasses = new ArrayList<>();

  /** The settings in Jackson's annotations that need a declaration. */
  final Set<String> unlistedSettings = new LinkedHashSet<>();

  private final Set<Type> visitedTypes = new HashSet<>();

  private BoundTypes() {}

  /** Returns what {@code type} leads to as the argument of a library's method. */
  static BoundTypes findForType(Class<?> type) {
    return BY_TYPE.get(type);
  }

  /** Returns what an instance of {@code type} leads to, apart from the values of its fields. */
  static BoundTypes findForInstance(Class<?> type) {
    return BY_INSTANCE_CLASS.get(type);
  }

  boolean isEmpty() {
    return unlistedClasses.isEmpty()
        && inheritedGetters.isEmpty()
        && enumClasses.isEmpty()
        && unlistedSettings.isEmpty();
  }

  private void visitType(@Nullable Type type) {
    if (type == null || !visitedTypes.add(type)) {
      return;
    }
    switch (type) {
      case Class<?> arrayClass when arrayClass.isArray() -> visitType(arrayClass.componentType());
      case Class<?> rawClass -> visitClass(rawClass);
      case ParameterizedType parameterized -> {
        visitType(parameterized.getRawType());
        visitTypes(parameterized.getActualTypeArguments());
      }
      case GenericArrayType array -> visitType(array.getGenericComponentType());
      case WildcardType wildcard -> visitTypes(wildcard.getUpperBounds());
      case TypeVariable<?> variable -> visitTypes(variable.getBounds());
      default -> {}
    }
  }

  private void visitTypes(Type @Nullable [] types) {
    for (Type type : types == null ? new Type[0] : types) {
      visitType(type);
    }
  }

  private void visitClass(Class<?> type) {
    if (!ApplicationCode.contains(type)) {
      if (!Stream.of(Profile.values()).allMatch(profile -> Allowlists.permitsType(profile, type))) {
        unlistedClasses.add(type);
      }
      return;
    }
    if (type.isEnum() && FieldAccess.hasCheckedField(type)) {
      enumClasses.add(type);
    }
    visitInheritance(type);
    try {
      if (!type.isEnum()) {
        visitProperties(type);
      }
    } catch (LinkageError | TypeNotPresentException _) {
      unlistedClasses.add(type);
    }
    visitAnnotations(type);
  }

  private void visitAnnotations(Class<?> type) {
    try {
      JacksonTypes.listAnnotations(type).forEach(this::visitAnnotationValue);
    } catch (LinkageError | TypeNotPresentException _) {
      // Jackson could not inspect the class either.
    }
  }

  private void visitProperties(Class<?> type) {
    for (Field field : type.getDeclaredFields()) {
      if (isProperty(field)) {
        visitType(field.getGenericType());
      }
    }
    visitTypes(type.getPermittedSubclasses());
    if (type.isInterface()) { // A framework may implement it, as a repository or a projection.
      Stream.of(type.getDeclaredMethods())
          .filter(method -> Modifier.isAbstract(method.getModifiers()))
          .forEach(method -> visitType(method.getGenericReturnType()));
      Stream.of(type.getGenericInterfaces()).forEach(this::visitSupertype);
    } else {
      visitSupertype(type.getGenericSuperclass());
    }
  }

  private static boolean isProperty(Field field) {
    return (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
        && !field.isSynthetic()
        && JacksonTypes.listOwnAnnotations(field)
            .noneMatch(annotation -> annotation.annotationType().getName().endsWith(".JsonIgnore"));
  }

  /** A library's superclass is checked through the call of its constructor. */
  private void visitSupertype(Type supertype) {
    Type rawType = supertype;
    if (supertype instanceof ParameterizedType parameterized) {
      rawType = parameterized.getRawType();
      visitTypes(parameterized.getActualTypeArguments());
    }
    if (ApplicationCode.contains((Class<?>) rawType)) {
      visitType(rawType);
    }
  }

  /** The type arguments of a library's superclass are those of a type token. */
  private void visitInheritance(Class<?> type) {
    try {
      if (type.getGenericSuperclass() instanceof ParameterizedType parent
          && !ApplicationCode.contains(type.getSuperclass())) {
        visitTypes(parent.getActualTypeArguments());
      }
      if (JacksonTypes.listSupertypes(type).anyMatch(BoundTypes::isLibraryInterface)) {
        Stream.of(type.getMethods())
            .filter(BoundTypes::isUnlistedDefaultGetter)
            .forEach(inheritedGetters::add);
      }
    } catch (LinkageError | TypeNotPresentException _) {
      // A library could not inspect the class either.
    }
  }

  /** Beans implement the frameworks' interfaces, whose default getters read no input. */
  private static boolean isLibraryInterface(Class<?> type) {
    return type.isInterface()
        && !type.getName().matches("(org\\.springframework|jakarta)\\..*")
        && !ApplicationCode.isJdkClass(type)
        && !ApplicationCode.contains(type);
  }

  private static boolean isUnlistedDefaultGetter(Method method) {
    return method.isDefault()
        && method.getParameterCount() == 0
        && isLibraryInterface(method.getDeclaringClass())
        && (method.getName().matches("(get|is).+")
            || JacksonTypes.listOwnAnnotations(method).findAny().isPresent())
        && Stream.of(Profile.values())
            .anyMatch(profile -> Allowlists.findUnlistedMethod(profile, method) != null);
  }

  /** An annotation may name subtypes, builders and serializers. */
  private void visitAnnotationValue(@Nullable Object value) {
    switch (value) {
      case Class<?> type when type.getName().matches(".*\\$(UUID|StringId)Generator") ->
          unlistedSettings.add(type.getName() + ".*");
      case Class<?> type -> visitType(type);
      case Enum<?> id when id.getDeclaringClass().getName().endsWith("JsonTypeInfo$Id") -> {
        if (!id.name().matches("NONE|NAME|SIMPLE_NAME|DEDUCTION|CUSTOM")) {
          unlistedSettings.add(JacksonTypes.CLASS_ID_MEMBER);
        }
      }
      case Object[] elements -> Stream.of(elements).forEach(this::visitAnnotationValue);
      case Annotation annotation -> {
        for (Method element : annotation.annotationType().getDeclaredMethods()) {
          Object elementValue = TypeTokens.callAccessor(element, annotation);
          // Jackson keeps a filter, so no run owns its state.
          if (element.getName().endsWith("Filter")
              && elementValue instanceof Class<?> filter
              && JacksonTypes.listSupertypes(filter)
                  .filter(ApplicationCode::contains)
                  .anyMatch(FieldAccess::hasCheckedField)) {
            unlistedSettings.add(filter.getName() + ".*");
          }
          visitAnnotationValue(elementValue);
        }
      }
      case null, default -> {}
    }
  }
}
