package dev.pulsecache.grpc;

import io.grpc.InternalConfiguratorRegistry;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The options of a server's or a channel's builder that a cacheable call would skip. Every option
 * that is not listed as supported counts, so one that a later grpc-java adds selects plain gRPC.
 */
final class BuilderOptions {
  private static final Logger logger = LoggerFactory.getLogger(BuilderOptions.class);

  private final Set<String> supportedNames;
  private final Set<String> unsupportedNames = new TreeSet<>();

  BuilderOptions(Set<String> supportedNames) {
    this.supportedNames = supportedNames;
  }

  /** Records the method that has called {@code delegate()}, which must be this one's caller. */
  void recordForwardedOption() {
    String name =
        StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .skip(1)
                        .map(StackWalker.StackFrame::getMethodName)
                        .dropWhile("delegate"::equals)
                        .findFirst())
            .orElseThrow();
    if (!supportedNames.contains(name)) {
      addUnsupportedOption(name);
    }
  }

  /** A method's configuration has timeouts, size limits and retries, which a transport applies. */
  void recordServiceConfig(@Nullable Map<String, ?> serviceConfig) {
    if (serviceConfig != null && serviceConfig.containsKey("methodConfig")) {
      addUnsupportedOption("the methodConfig of its service config");
    }
  }

  void addUnsupportedOption(String description) {
    unsupportedNames.add(description);
  }

  /**
   * Returns whether the cache honors all options. If not, logs that {@code subject} is uncached.
   */
  boolean checkSupported(String subject) {
    // Each builder of grpc-java applies these, and they add interceptors and stream tracers.
    if (!InternalConfiguratorRegistry.getConfigurators().isEmpty()) {
      addUnsupportedOption("the global configurators, such as that of GrpcOpenTelemetry");
    }
    if (!unsupportedNames.isEmpty()) {
      logger.warn(
          "{} is not cached, because a cacheable call would bypass {}.",
          subject,
          String.join(" and ", unsupportedNames));
    }
    return unsupportedNames.isEmpty();
  }
}
