package dev.pulsecache.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The code that the cluster runs.
 *
 * @param classpath jars and class directories in addition to Pulse Cache's own
 * @param settings passed to the application unchanged
 * @param trustedCalls the further members that cached code may use
 */
public record ApplicationConfig(
    String className,
    List<Path> classpath,
    Map<String, String> settings,
    List<String> trustedCalls) {}
