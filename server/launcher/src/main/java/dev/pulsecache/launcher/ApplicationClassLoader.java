package dev.pulsecache.launcher;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives an application its own versions of the libraries that Pulse Cache also uses. As in a
 * servlet container, the application's jars are searched first, except for the JDK and the types
 * through which it talks to Pulse Cache.
 *
 * <p>A library of several jars comes wholly from one side, because versions cannot be mixed: from
 * Pulse Cache if the application has no copy or an identical one, and else from the application.
 */
final class ApplicationClassLoader extends URLClassLoader {
  private static final List<String> API_PREFIXES =
      List.of("dev.pulsecache.", "org.jspecify.", "com.fasterxml.jackson.annotation.");

  /** The modules of the default codec must not change an application's own mapper. */
  private static final String JACKSON_MODULES =
      "META-INF/services/tools.jackson.databind.JacksonModule";

  /** A package prefix, and the resources by which two versions of the library differ. */
  private record Library(String prefix, List<String> versionResources) {}

  private static final List<Library> LIBRARIES =
      List.of(
          new Library(
              "tools.jackson.",
              List.of(
                  "tools/jackson/core/json/PackageVersion.class",
                  "tools/jackson/databind/cfg/PackageVersion.class")),
          new Library(
              "io.netty.",
              List.of(
                  "META-INF/maven/io.netty/netty-common/pom.properties",
                  "io/netty/util/internal/PlatformDependent.class")),
          new Library(
              "io.micrometer.",
              List.of(
                  "META-INF/micrometer-core.properties", "META-INF/micrometer-commons.properties")),
          new Library(
              "org.slf4j.",
              List.of(
                  "META-INF/maven/org.slf4j/slf4j-api/pom.properties",
                  "org/slf4j/LoggerFactory.class",
                  "META-INF/services/org.slf4j.spi.SLF4JServiceProvider")));

  static {
    registerAsParallelCapable();
  }

  private final List<String> sharedPrefixes = new ArrayList<>(API_PREFIXES);
  private final List<String> isolatedPrefixes = new ArrayList<>();

  ApplicationClassLoader(URL[] urls, ClassLoader parent) throws IOException {
    super("application", urls, parent);
    for (Library library : LIBRARIES) {
      (hasOwnVersion(library) ? isolatedPrefixes : sharedPrefixes).add(library.prefix());
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (hasPrefix(name, sharedPrefixes)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      String path = name.replace('.', '/') + ".class";
      boolean isOwn =
          findResource(path) != null && getPlatformClassLoader().getResource(path) == null;
      return isOwn || hasPrefix(name, isolatedPrefixes)
          ? findClass(name)
          : super.loadClass(name, resolve);
    }
  }

  @Override
  public @Nullable URL getResource(String name) {
    URL own = findResource(name);
    return own != null || isIsolatedResource(name) ? own : super.getResource(name);
  }

  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    List<URL> urls = Collections.list(findResources(name));
    if (!isIsolatedResource(name)
        && !name.equals(JACKSON_MODULES)
        && (urls.isEmpty() || name.startsWith("META-INF/services/"))) {
      urls.addAll(Collections.list(getParent().getResources(name)));
    }
    return Collections.enumeration(urls);
  }

  private boolean isIsolatedResource(String name) {
    return hasPrefix(name.replace("META-INF/services/", "").replace('/', '.'), isolatedPrefixes);
  }

  private boolean hasOwnVersion(Library library) throws IOException {
    for (String resource : library.versionResources()) {
      URL own = findResource(resource);
      if (own != null
          && !Arrays.equals(readBytes(own), readBytes(getParent().getResource(resource)))) {
        return true;
      }
    }
    return false;
  }

  private static byte[] readBytes(@Nullable URL url) throws IOException {
    try (InputStream input = url == null ? InputStream.nullInputStream() : url.openStream()) {
      return input.readAllBytes();
    }
  }

  private static boolean hasPrefix(String name, List<String> prefixes) {
    return prefixes.stream().anyMatch(name::startsWith);
  }
}
