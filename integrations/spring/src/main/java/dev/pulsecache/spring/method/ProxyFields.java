package dev.pulsecache.spring.method;

import dev.pulsecache.determinism.ApplicationCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.context.event.EventListener;
import org.springframework.core.annotation.MergedAnnotations;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.InitBinder;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.service.annotation.HttpExchange;

/**
 * A proxy cannot pass a private, final or static method, or a package-private one of another
 * package, on to its target, so such a method reads the proxy's own fields. The proxy gets the
 * values of the final ones. A bean on which Spring or another bean can call such a method is
 * rejected if that may use any other field.
 */
final class ProxyFields {
  /** Spring calls a method with one of these on the bean that the context holds. */
  private static final List<String> CALLBACK_ANNOTATIONS =
      List.of(
          RequestMapping.class.getName(),
          HttpExchange.class.getName(),
          ModelAttribute.class.getName(),
          InitBinder.class.getName(),
          ExceptionHandler.class.getName(),
          EventListener.class.getName(),
          Scheduled.class.getName(),
          "org.springframework.graphql.data.method.annotation.BatchMapping",
          "org.springframework.graphql.data.method.annotation.GraphQlExceptionHandler",
          "org.springframework.graphql.data.method.annotation.SchemaMapping",
          "org.springframework.messaging.handler.annotation.MessageMapping");

  /** Ends the name of the static method that computes a Kotlin function's default arguments. */
  private static final String DEFAULTS_SUFFIX = "$default";

  private ProxyFields() {}

  static void copyFinalFields(Object bean, Object proxy) {
    for (Field field : listInstanceFields(ClassUtils.getUserClass(bean))) {
      if (Modifier.isFinal(field.getModifiers()) && field.trySetAccessible()) {
        ReflectionUtils.setField(field, proxy, ReflectionUtils.getField(field, bean));
      }
    }
  }

  /** Throws if a method of {@code beanClass} may use a field that its proxy lacks. */
  static void checkMethods(Class<?> beanClass) {
    Class<?> type = ClassUtils.getUserClass(beanClass);
    ApplicationCode.addOrganization(type);
    List<String> fieldNames =
        listInstanceFields(type).stream()
            .filter(field -> !Modifier.isFinal(field.getModifiers()))
            .map(Field::getName)
            .toList();
    if (fieldNames.isEmpty()) {
      return;
    }
    List<Method> methods = List.of(ReflectionUtils.getAllDeclaredMethods(type));
    for (Method method : methods) {
      if (runsOnProxy(method, type)
          && (isCallback(method) || isFinalEntryPoint(method) || computesDefaults(method, methods))
          && mayUseField(method, type, fieldNames, new HashSet<>())) {

        throw new IllegalStateException(
            ("@PulseCacheable needs a proxy of its bean, on which the method %s would read empty fields %s."
                    + " Make those fields final, or use them only in methods that the proxy can"
                    + " override, and in no default argument.")
                .formatted(ClassUtils.getQualifiedMethodName(method), fieldNames));
      }
    }
  }

  private static List<Field> listInstanceFields(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    ReflectionUtils.doWithFields(
        type, fields::add, field -> !Modifier.isStatic(field.getModifiers()));
    return fields;
  }

  private static boolean runsOnProxy(Method method, Class<?> type) {
    int modifiers = method.getModifiers();
    boolean isOverridable =
        Modifier.isPublic(modifiers)
            || Modifier.isProtected(modifiers)
            || method.getDeclaringClass().getPackageName().equals(type.getPackageName());
    return method.getDeclaringClass() != Object.class
        && (!isOverridable
            || (modifiers & (Modifier.PRIVATE | Modifier.FINAL | Modifier.STATIC)) != 0);
  }

  /** Other beans can call it. The target itself calls a protected one, and a library's usually. */
  private static boolean isFinalEntryPoint(Method method) {
    int modifiers = method.getModifiers();
    return Modifier.isFinal(modifiers)
        && (modifiers & (Modifier.PRIVATE | Modifier.PROTECTED | Modifier.STATIC)) == 0
        && ApplicationCode.isSelected(
            method.getDeclaringClass().getName(), method.getDeclaringClass().getProtectionDomain());
  }

  /** Only the target itself calls a private function. */
  private static boolean computesDefaults(Method method, List<Method> methods) {
    return methods.stream()
        .anyMatch(
            function ->
                method.getName().equals(function.getName() + DEFAULTS_SUFFIX)
                    && (!Modifier.isPrivate(function.getModifiers()) || isCallback(function)));
  }

  private static boolean isCallback(Method method) {
    var annotations =
        MergedAnnotations.from(method, MergedAnnotations.SearchStrategy.TYPE_HIERARCHY);
    return !Modifier.isStatic(method.getModifiers())
        && CALLBACK_ANNOTATIONS.stream().anyMatch(annotations::isPresent);
  }

  /**
   * Returns whether {@code method} names one of the fields, itself or through further code that
   * runs on the proxy of {@code type}.
   */
  private static boolean mayUseField(
      Method method, Class<?> type, List<String> fieldNames, Set<Method> visited) {
    if (!visited.add(method)) {
      return false;
    }
    for (CodeElement element : readCode(method)) {
      for (MemberRefEntry member : listMembers(element)) {
        String owner = member.owner().asInternalName().replace('/', '.');
        Class<?> ownerClass = findSupertype(owner, type);
        if (member instanceof FieldRefEntry) {
          if (ownerClass != null && fieldNames.contains(member.name().stringValue())) {
            return true;
          }
        } else if (ownerClass != null) {
          // The proxy cannot intercept a call of a superclass's implementation.
          boolean isDirect =
              element instanceof InvokeInstruction call && call.opcode() == Opcode.INVOKESPECIAL;
          for (Method callee :
              ReflectionUtils.getAllDeclaredMethods(isDirect ? ownerClass : type)) {
            if (member.name().equalsString(callee.getName())
                && (isDirect || runsOnProxy(callee, type))
                && mayUseField(callee, type, fieldNames, visited)) {
              return true;
            }
          }
        } else if (member.name().equalsString("<init>")
            && member
                .type()
                .stringValue()
                .startsWith("(" + method.getDeclaringClass().descriptorString())) {
          return true; // An inner class reads the fields of its outer instance directly.
        }
      }
    }
    return false;
  }

  private static @Nullable Class<?> findSupertype(String className, Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .filter(supertype -> supertype.getName().equals(className))
        .findFirst()
        .orElse(null);
  }

  /** Includes the body of a lambda that {@code element} creates. */
  private static List<MemberRefEntry> listMembers(CodeElement element) {
    return switch (element) {
      case FieldInstruction access -> List.of(access.field());
      case InvokeInstruction call -> List.of(call.method());
      case InvokeDynamicInstruction call ->
          call.invokedynamic().bootstrap().arguments().stream()
              .filter(MethodHandleEntry.class::isInstance)
              .map(argument -> ((MethodHandleEntry) argument).reference())
              .toList();
      default -> List.of();
    };
  }

  /** Includes the code of the overloads. */
  private static List<CodeElement> readCode(Method method) {
    Class<?> type = method.getDeclaringClass();
    try (InputStream file = type.getResourceAsStream(ClassUtils.getClassFileName(type))) {
      return file == null
          ? List.of()
          : ClassFile.of().parse(file.readAllBytes()).methods().stream()
              .filter(model -> model.methodName().equalsString(method.getName()))
              .flatMap(model -> model.code().stream())
              .flatMap(CodeModel::elementStream)
              .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
