package dev.pulsecache.spring.tracking;

import dev.pulsecache.spring.keys.KeyEncoder;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The exceptions that follow from a run's code and tracked inputs alone. Any other may report a
 * transient condition, such as a disconnected client, for which the run then returns a fallback.
 */
final class DeterministicExceptions {
  private static final Set<String> CLASS_NAMES =
      Set.of(
          // Lookups in the application's code
          "java.lang.LinkageError",
          "java.lang.ReflectiveOperationException",
          "java.util.MissingResourceException",
          "org.springframework.beans.factory.NoSuchBeanDefinitionException",
          "org.springframework.context.NoSuchMessageException",
          // Parsing
          "java.lang.NumberFormatException",
          "java.text.ParseException",
          "java.time.DateTimeException",
          "tools.jackson.core.JacksonException",
          // Results of queries and calls
          "feign.FeignException$FeignClientException",
          "jakarta.persistence.NoResultException",
          "org.springframework.dao.EmptyResultDataAccessException",
          "org.springframework.web.client.HttpClientErrorException",
          "org.springframework.web.reactive.function.client.WebClientResponseException$NotFound");

  /**
   * These libraries use exceptions for control flow. Their only transient input is JDBC, whose
   * failures {@code ObservedConnection} records.
   */
  private static final Pattern DETERMINISTIC_LIBRARY =
      Pattern.compile(
          "(com\\.fasterxml\\.(classmate|jackson)|tools\\.jackson|net\\.bytebuddy|org\\.antlr"
              + "|org\\.apache\\.ibatis|org\\.hibernate|org\\.springframework\\.(beans|core\\.convert"
              + "|data\\.(core|jpa|mapping|projection|repository|util)))\\.");

  private DeterministicExceptions() {}

  /** Must be called inside the constructor of an exception of class {@code type}. */
  static boolean mayBeTransient(Class<?> type) {
    if (contains(type)) {
      return false;
    }
    return reportsThreadState(type)
        || CallerClassifier.findCaller(
                caller -> KeyEncoder.isJdkClass(caller) || Throwable.class.isAssignableFrom(caller))
            .filter(caller -> DETERMINISTIC_LIBRARY.matcher(caller.getName()).lookingAt())
            .isEmpty();
  }

  /** Matches a timeout, a refused or cancelled task, an interrupt, and an exhausted JVM. */
  private static boolean reportsThreadState(Class<?> type) {
    return type.getPackageName().equals("java.util.concurrent")
        || type == InterruptedException.class
        || VirtualMachineError.class.isAssignableFrom(type);
  }

  private static boolean contains(Class<?> type) {
    return type != Throwable.class
        && (CLASS_NAMES.contains(type.getName()) || contains(type.getSuperclass()));
  }
}
