package dev.pulsecache.spring;

import dev.pulsecache.determinism.ApplicationCode;
import java.security.ProtectionDomain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The classes of unlisted libraries that extend a permitted framework, such as a filter, a
 * converter or an interceptor. The framework runs them without any call in the application's code.
 * These methods run for every class that loads, so they use no lambda, which would load more.
 */
final class Plugins {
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

  private Plugins() {}

  /** The names are internal ones. */
  static boolean isPlugin(
      String className, List<String> supertypeNames, @Nullable ProtectionDomain domain) {
    boolean extendsFramework = false;
    for (String supertype : supertypeNames) {
      extendsFramework |= hasPrefix(supertype, FRAMEWORK_PREFIXES);
    }
    String binaryName = className.replace('/', '.');
    return extendsFramework
        && !hasPrefix(className, FRAMEWORK_PREFIXES)
        && !hasPrefix(className, LISTED_PREFIXES)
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
