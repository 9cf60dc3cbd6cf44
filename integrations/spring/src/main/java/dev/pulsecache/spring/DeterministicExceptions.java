package dev.pulsecache.spring;

import java.util.Set;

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

  private DeterministicExceptions() {}

  static boolean contains(Class<?> type) {
    return type != Throwable.class
        && (CLASS_NAMES.contains(type.getName()) || contains(type.getSuperclass()));
  }
}
