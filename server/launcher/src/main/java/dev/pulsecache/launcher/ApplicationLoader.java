package dev.pulsecache.launcher;

import dev.pulsecache.api.Application;
import dev.pulsecache.config.ApplicationConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.runtime.ApplicationRegistry;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Instantiates the application class that a cluster file names. */
final class ApplicationLoader {
  private ApplicationLoader() {}

  /**
   * Runs the application's registration. Makes its class loader the context class loader of the
   * calling thread, and so of every thread that the process creates afterwards.
   */
  static ApplicationRegistry loadApplication(@Nullable ApplicationConfig config)
      throws IOException {
    if (config == null) {
      return ApplicationRegistry.load(_ -> {}, Map.of());
    }
    List<URL> urls = new ArrayList<>();
    for (Path entry : config.classpath().isEmpty() ? getDefaultClassPath() : config.classpath()) {
      for (Path file : expandEntry(entry)) {
        urls.add(file.toUri().toURL());
      }
    }
    var loader =
        new ApplicationClassLoader(urls.toArray(URL[]::new), Application.class.getClassLoader());
    Thread.currentThread().setContextClassLoader(loader);
    try {
      return ApplicationRegistry.loadChecked(
          createInstance(config, loader), config.settings(), config.trustedCalls());
    } catch (ExceptionInInitializerError e) {
      if (e.getCause() instanceof IllegalArgumentException cause) {
        throw new InvalidInputException("application.class: " + cause.getMessage());
      }
      throw e;
    }
  }

  /** Returns the installation's {@code lib/applications/*}, if it exists. */
  private static List<Path> getDefaultClassPath() {
    URL jar = ApplicationLoader.class.getProtectionDomain().getCodeSource().getLocation();
    Path directory = Path.of(URI.create(jar.toString())).resolveSibling("applications");
    return Files.isDirectory(directory) ? List.of(directory.resolve("*")) : List.of();
  }

  /** As on a java command line, {@code DIRECTORY/*} stands for the jars in that directory. */
  private static List<Path> expandEntry(Path entry) throws IOException {
    Path path = entry.endsWith("*") ? entry.resolveSibling("") : entry;
    if (!Files.exists(path)) {
      throw new InvalidInputException("application.classpath: " + path + " does not exist");
    }
    if (path.equals(entry)) {
      return List.of(path);
    }
    try (Stream<Path> files = Files.list(path)) {
      return files.filter(file -> file.toString().endsWith(".jar")).sorted().toList();
    }
  }

  private static Application createInstance(ApplicationConfig config, ClassLoader loader) {
    String problem;
    try {
      Class<?> type = loader.loadClass(config.className());
      if (Application.class.isAssignableFrom(type)) {
        return type.asSubclass(Application.class).getConstructor().newInstance();
      }
      problem = "does not implement " + Application.class.getName();
    } catch (ClassNotFoundException e) {
      problem = "was not found in application.classpath " + config.classpath();
    } catch (InvocationTargetException e) {
      throw new IllegalStateException("The constructor of " + config.className() + " failed", e);
    } catch (ReflectiveOperationException e) {
      problem = "must be a public class with a public constructor that has no parameters";
    }
    throw new InvalidInputException("application.class: " + config.className() + " " + problem);
  }
}
