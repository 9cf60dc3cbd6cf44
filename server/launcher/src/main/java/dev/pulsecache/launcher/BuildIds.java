package dev.pulsecache.launcher;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/**
 * Identifies the code of a service by its classes and the endpoints that it registers. The id
 * depends on no timestamp, path or packaging, so separate builds of one source agree.
 */
final class BuildIds {
  private static final String CLASS_SUFFIX = ".class";

  private BuildIds() {}

  static String computeBuildId(List<URL> classPath, Collection<String> endpointNames)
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

  private static void addDirectory(Path directory, SortedSet<Long> checksums) throws IOException {
    try (Stream<Path> paths = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : paths.filter(path -> path.toString().endsWith(CLASS_SUFFIX)).toList()) {
        var checksum = new CRC32();
        checksum.update(Files.readAllBytes(file));
        checksums.add(checksum.getValue());
      }
    }
  }

  /** Reads only the jar's directory, which has the checksums. */
  private static void addJar(Path file, SortedSet<Long> checksums) throws IOException {
    try (var jar = new ZipFile(file.toFile())) {
      jar.stream()
          .filter(entry -> entry.getName().endsWith(CLASS_SUFFIX))
          .forEach(entry -> checksums.add(entry.getCrc()));
    } catch (ZipException _) {
      // A class loader also ignores a file that is no jar.
    }
  }
}
