package dev.pulsecache.spring.method;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.springframework.context.event.EventListener;
import org.springframework.core.annotation.MergedAnnotations;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.InitBinder;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.service.annotation.HttpExchange;

/**
 * A proxy cannot pass a private, final or static method on to its target, so such a method reads
 * the proxy's own fields. The proxy gets the values of the final ones. A bean on which Spring would
 * call such a method is rejected if that may use any other field.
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
    List<String> fieldNames =
        listInstanceFields(type).stream()
            .filter(field -> !Modifier.isFinal(field.getModifiers()))
            .map(Field::getName)
            .toList();
    if (fieldNames.isEmpty()) {
      return;
    }
    List<Method> methods =
        Stream.of(ReflectionUtils.getAllDeclaredMethods(type))
            .filter(ProxyFields::runsOnProxy)
            .toList();
    for (Method method : methods) {
      if ((isCallback(method) && mayUseReceiver(method, fieldNames))
          || (method.getName().endsWith(DEFAULTS_SUFFIX)
              && mayUseField(method, fieldNames, methods))) {
        throw new IllegalStateException(
            ("@PulseCacheable needs a proxy of its bean, on which the method %s would read empty fields %s."
                    + " Make those fields final, or use them only in methods that are not private or"
                    + " final, and in no default argument.")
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

  private static boolean runsOnProxy(Method method) {
    return method.getDeclaringClass() != Object.class
        && (method.getModifiers() & (Modifier.PRIVATE | Modifier.FINAL | Modifier.STATIC)) != 0;
  }

  private static boolean isCallback(Method method) {
    var annotations =
        MergedAnnotations.from(method, MergedAnnotations.SearchStrategy.TYPE_HIERARCHY);
    return !Modifier.isStatic(method.getModifiers())
        && CALLBACK_ANNOTATIONS.stream().anyMatch(annotations::isPresent);
  }

  /**
   * Returns whether {@code method} names one of the fields, or calls one of {@code proxyMethods}.
   */
  private static boolean mayUseField(
      Method method, List<String> fieldNames, List<Method> proxyMethods) {
    Class<?> type = method.getDeclaringClass();
    String ownName = type.getName().replace('.', '/');
    for (CodeElement element : readCode(method)) {
      if ((element instanceof FieldInstruction access
              && access.owner().name().equalsString(ownName)
              && fieldNames.contains(access.name().stringValue()))
          || (element instanceof InvokeInstruction call
              && call.owner().name().equalsString(ownName)
              && proxyMethods.stream().map(Method::getName).anyMatch(call.name()::equalsString))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code method} uses {@code this} other than to read a final field. */
  private static boolean mayUseReceiver(Method method, List<String> fieldNames) {
    boolean hasReceiver = false;
    for (CodeElement element : readCode(method)) {
      if (element instanceof Instruction) {
        if (hasReceiver
            && !(element instanceof FieldInstruction access
                && access.opcode() == Opcode.GETFIELD
                && !fieldNames.contains(access.name().stringValue()))) {
          return true;
        }
        hasReceiver = element instanceof LoadInstruction load && load.slot() == 0;
      }
    }
    return false;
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
