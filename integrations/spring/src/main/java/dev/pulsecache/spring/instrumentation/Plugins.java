package dev.pulsecache.spring.instrumentation;

import dev.pulsecache.determinism.ApplicationCode;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The classes of unlisted libraries that extend a permitted framework, such as a filter, a
 * converter or an interceptor. The framework runs them without any call in the application's code.
 * The methods that run for every class that loads use no lambda, which would load more.
 */
public final class Plugins {
  private static final List<String> FRAMEWORK_PREFIXES =
      List.of(
          "feign/",
          "jakarta/",
          "org/apache/ibatis/",
          "org/hibernate/",
          "org/mybatis/",
          "org/springframework/");

  /** The servers and the libraries whose effects are in the key, are tracked, or reach a hook. */
  private static final List<String> LISTED_PREFIXES =
      List.of(
          "com/fasterxml/",
          "dev/pulsecache/",
          "io/github/resilience4j/",
          "io/micrometer/",
          "io/opentelemetry/",
          "org/apache/catalina/",
          "org/apache/coyote/",
          "org/apache/el/",
          "org/apache/tomcat/",
          "org/eclipse/jetty/",
          "tools/jackson/");

  /** A hidden class cannot be instrumented, so any run may have called one of these. */
  private static final Set<Class<?>> lambdaClasses = ConcurrentHashMap.newKeySet();

  private Plugins() {}

  /** Records {@code type} if it is the hidden class of a plug-in, as that of a lambda is. */
  public static void recordClass(@Nullable Class<?> type) {
    if (type != null
        && type.isHidden()
        && implementsFramework(type)
        && !isPermitted(type.getName().replace('.', '/'))) {
      lambdaClasses.add(type);
    }
  }

  /** Returns the names of the unchecked classes that have created a lambda that is a plug-in. */
  public static List<String> listLambdaSources() {
    // Whether a class is the application's may not be known yet when it creates a lambda.
    lambdaClasses.removeIf(ApplicationCode::contains);
    return lambdaClasses.stream().map(ApplicationCode::getSourceClassName).toList();
  }

  private static boolean implementsFramework(Class<?> type) {
    for (Class<?> supertype : type.getInterfaces()) {
      if (hasPrefix(supertype.getName().replace('.', '/'), FRAMEWORK_PREFIXES)
          || implementsFramework(supertype)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isPermitted(String className) {
    return hasPrefix(className, FRAMEWORK_PREFIXES) || hasPrefix(className, LISTED_PREFIXES);
  }

  /** The names are internal ones. */
  static boolean isPlugin(
      String className, List<String> supertypeNames, @Nullable ProtectionDomain domain) {
    boolean extendsFramework = false;
    for (String supertype : supertypeNames) {
      extendsFramework |= hasPrefix(supertype, FRAMEWORK_PREFIXES);
    }
    String binaryName = className.replace('/', '.');
    return extendsFramework
        && !isPermitted(className)
        && !ApplicationCode.isGenerated(binaryName)
        && !ApplicationCode.isSelected(binaryName, domain);
  }

  private static boolean hasPrefix(String name, List<String> prefixes) {
    for (String prefix : prefixes) {
      if (name.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }
}
