package dev.pulsecache.store.term;

import static java.util.Objects.requireNonNullElse;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.pulsecache.config.ApplicationConfig;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.Charset;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.TreeMap;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.ZipException;

/**
 * Identifies the code that computes a replica's initial values. A deploy can change them without a
 * write, so a leader with another version lets no cached row be reclaimed (R17).
 */
final class ValueVersion {
  private final HashStream64 hash = Hashing.komihash5_0().hashStream();
  private final Set<Path> visitedEntries = new HashSet<>();
  private final Set<Path> expandedRealPaths = new HashSet<>();

  private final FileHasher fileHasher;
  private final Map<Path, String> manifestClassPaths;

  private interface FileHasher {
    void hashFile(Path file, HashStream64 hash) throws IOException;
  }

  private ValueVersion(FileHasher fileHasher, Map<Path, String> manifestClassPaths) {
    this.manifestClassPaths = manifestClassPaths;
    this.fileHasher = fileHasher;
  }

  /**
   * Returns a hash of the settings, the JVM's regional defaults, the {@link ProcessInputs}, and
   * every file from which {@code loader} can load.
   */
  static long computeVersion(ApplicationConfig config, ClassLoader loader) throws IOException {
    var version =
        new ValueVersion(
            (file, hash) -> hash.putByteArray(Files.readAllBytes(file)), new HashMap<>());
    version
        .hash
        .putString(Runtime.version().toString())
        .putString(Locale.getDefault().toString())
        .putString(Locale.getDefault(Locale.Category.FORMAT).toString())
        .putString(Locale.getDefault(Locale.Category.DISPLAY).toString())
        .putString(ZoneId.systemDefault().getId())
        .putString(Charset.defaultCharset().name())
        .putString(config.className())
        .putString(new TreeMap<>(config.settings()).toString())
        .putString(ProcessInputs.readInputs(config.className(), loader).toString());
    return version.hashClassPath(loader);
  }

  /**
   * Returns a hash that changes when one of those files is added, removed or written.
   *
   * @param manifestClassPaths a cache, by jar, that is valid until the hash changes
   */
  static long hashFileAttributes(ClassLoader loader, Map<Path, String> manifestClassPaths)
      throws IOException {
    return new ValueVersion(
            (file, hash) ->
                hash.putString(
                    new TreeMap<>(Files.readAttributes(file, "unix:size,ino,ctime")).toString()),
            manifestClassPaths)
        .hashClassPath(loader);
  }

  private long hashClassPath(ClassLoader loader) throws IOException {
    if (loader instanceof URLClassLoader applicationLoader) {
      for (URL url : applicationLoader.getURLs()) {
        hashEntry(Path.of(URI.create(url.toString())));
      }
    }
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, 0)) {
      hashEntry(Path.of(entry));
    }
    return hash.getAsLong();
  }

  private void hashEntry(Path entry) throws IOException {
    if (!visitedEntries.add(entry)) {
      return;
    }
    if (Files.isRegularFile(entry)) {
      hashJar(entry);
    } else if (Files.exists(entry) && expandedRealPaths.add(entry.toRealPath())) {
      try (Stream<Path> paths = Files.walk(entry, FileVisitOption.FOLLOW_LINKS)) {
        for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
          hash.putString(entry.relativize(file).toString());
          fileHasher.hashFile(file, hash);
        }
      }
    }
  }

  private void hashJar(Path jar) throws IOException {
    fileHasher.hashFile(jar, hash);
    String classPath = manifestClassPaths.get(jar);
    if (classPath == null) {
      classPath = readManifestClassPath(jar);
      manifestClassPaths.put(jar, classPath);
    }
    var references = new StringTokenizer(classPath);
    // Resolving a path takes a system call per component, and only references can form a cycle.
    if (references.hasMoreTokens() && expandedRealPaths.add(jar.toRealPath())) {
      while (references.hasMoreTokens()) {
        hashEntry(jar.resolveSibling(URI.create(references.nextToken()).getSchemeSpecificPart()));
      }
    }
  }

  private static String readManifestClassPath(Path file) throws IOException {
    try (var jar = new JarFile(file.toFile())) {
      Manifest manifest = requireNonNullElse(jar.getManifest(), new Manifest());
      return requireNonNullElse(
          manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH), "");
    } catch (ZipException e) {
      return ""; // A class loader also ignores a file that is no jar.
    }
  }
}
