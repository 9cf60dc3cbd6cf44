package dev.pulsecache.store.client;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.jar.JarFile;
import java.util.zip.CRC32;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/**
 * Identifies the code of a service by its classes and the endpoints that it registers. The id
 * depends on no timestamp, path or packaging, so separate builds of one source agree.
 */
public final class BuildIds {
  private static final String CLASS_SUFFIX = ".class";

  private BuildIds() {}

  public static String computeBuildId(List<URL> classPath, Collection<String> endpointNames)
      throws IOException {
    SortedSet<Long> checksums = new TreeSet<>();
    for (URL url : classPath) {
      Path entry = Path.of(URI.create(url.toString()));
      if (Files.isDirectory(entry)) {
        addDirectory(entry, checksums);
      } else {
        addJar(entry, checksums);
      }
    }
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    checksums.forEach(hash::putLong);
    endpointNames.stream().sorted().forEach(hash::putString);
    return Long.toHexString(hash.getAsLong());
  }

  /** Returns the id of an application that starts its own JVM. */
  public static String computeClassPathId() {
    return computeClassPathId(System.getProperty("java.class.path"));
  }

  static String computeClassPathId(String entries) {
    try {
      List<URL> classPath = new ArrayList<>();
      for (String entry : entries.split(File.pathSeparator, -1)) {
        if (!entry.isEmpty() && Files.isReadable(Path.of(entry))) {
          classPath.add(Path.of(entry).toUri().toURL());
        }
      }
      // A manifest's Class-Path adds further jars. The system class loader also has agents' jars.
      try (var loader = new URLClassLoader(classPath.toArray(URL[]::new), null)) {
        for (URL manifest : Collections.list(loader.findResources(JarFile.MANIFEST_NAME))) {
          if (manifest.openConnection() instanceof JarURLConnection jar
              && jar.getJarFileURL().getProtocol().equals("file")) {
            classPath.add(jar.getJarFileURL());
          }
        }
      }
      return computeBuildId(classPath, List.of());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the classes in java.class.path", e);
    }
  }

  private static void addDirectory(Path directory, SortedSet<Long> checksums) throws IOException {
    Files.walkFileTree(
        directory,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (file.toString().endsWith(CLASS_SUFFIX)
                && attributes.isRegularFile()
                && Files.isReadable(file)) {
              var checksum = new CRC32();
              checksum.update(Files.readAllBytes(file));
              checksums.add(checksum.getValue());
            }
            return FileVisitResult.CONTINUE;
          }

          // A class loader ignores a cycle of links, and a directory that it cannot read.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return FileVisitResult.CONTINUE;
          }
        });
  }

  /** Reads only the jar's directory, which has the checksums of classes and nested jars. */
  private static void addJar(Path file, SortedSet<Long> checksums) throws IOException {
    try (var jar = new ZipFile(file.toFile())) {
      jar.stream()
          .filter(
              entry -> entry.getName().endsWith(CLASS_SUFFIX) || entry.getName().endsWith(".jar"))
          .forEach(entry -> checksums.add(entry.getCrc()));
    } catch (ZipException _) {
      // A class loader also ignores a file that is no jar.
    }
  }
}
