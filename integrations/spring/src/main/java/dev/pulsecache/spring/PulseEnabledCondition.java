package dev.pulsecache.spring;

import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.context.annotation.Condition;
import org.springframework.context.annotation.ConditionContext;
import org.springframework.core.env.Environment;
import org.springframework.core.type.AnnotatedTypeMetadata;

/**
 * Matches if {@code pulse.enabled} is true. That is its default, except in a {@code SpringBootTest}
 * that has no cluster file.
 */
public final class PulseEnabledCondition implements Condition {
  /** Spring Boot sets this property in the context of each such test. */
  private static final String TEST_PROPERTY =
      "org.springframework.boot.test.context.SpringBootTestContextBootstrapper";

  @Override
  public boolean matches(ConditionContext context, AnnotatedTypeMetadata metadata) {
    Environment environment = context.getEnvironment();
    String setting = environment.getProperty("pulse.enabled");
    if (setting != null) {
      return Boolean.parseBoolean(setting);
    }
    return !environment.containsProperty(TEST_PROPERTY) || hasClusterFile(environment);
  }

  private static boolean hasClusterFile(Environment environment) {
    String path = Binder.get(environment).bind("pulse.cluster-file", String.class).orElse("");
    boolean exists = Files.isRegularFile(Path.of(path));
    if (!exists) {
      LoggerFactory.getLogger(PulseEnabledCondition.class)
          .info(
              "Pulse Cache is off in this test, because pulse.cluster-file \"{}\" is no file",
              path);
    }
    return exists;
  }
}
