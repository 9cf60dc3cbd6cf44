package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.net.URL;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Identifies the code of a function by the class files of its source file, and by those that they
 * reach in the same jar, directory or organization. Thread-safe.
 */
final class FunctionHashes {
  private static final String CLASS_SUFFIX = ".class";

  private static final ClassValue<Long> HASHES =
      new ClassValue<>() {
        @Override
        protected Long computeValue(Class<?> host) {
          try {
            return computeHash(host);
          } catch (IOException e) {
            throw new UncheckedIOException("cannot read the classes of " + host.getName(), e);
          }
        }
      };

  private FunctionHashes() {}

  /** Returns 0 if {@code body} has no class file. */
  static long getHash(Object body) {
    return HASHES.get(body.getClass().getNestHost());
  }

  /** Returns up to two leading names of the package of {@code classFile}, such as com and acme. */
  private static List<String> getOrganization(String classFile) {
    List<String> names = List.of(classFile.split("/", -1));
    return names.subList(0, Math.min(2, names.size() - 1));
  }

  private static long computeHash(Class<?> host) throws IOException {
    ClassLoader loader = host.getClassLoader();
    String hostFile = host.getName().replace('.', '/') + CLASS_SUFFIX;
    URL hostUrl = loader == null ? null : loader.getResource(hostFile);
    if (hostUrl == null) {
      return 0;
    }
    String root = hostUrl.toString().replace(hostFile, "");
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    Set<String> knownFiles = new HashSet<>(List.of(hostFile));
    Queue<String> pendingFiles = new ArrayDeque<>(knownFiles);
    while (!pendingFiles.isEmpty()) {
      String file = pendingFiles.remove();
      URL url = requireNonNull(loader).getResource(file);
      if (url == null
          || !(url.toString().startsWith(root)
              || getOrganization(file).equals(getOrganization(hostFile)))) {
        continue;
      }
      byte[] bytes;
      try (InputStream input = url.openStream()) {
        bytes = input.readAllBytes();
      }
      hash.putByteArray(bytes);
      for (PoolEntry entry : ClassFile.of().parse(bytes).constantPool()) {
        if (entry instanceof ClassEntry type
            && knownFiles.add(type.asInternalName() + CLASS_SUFFIX)) {
          pendingFiles.add(type.asInternalName() + CLASS_SUFFIX);
        }
      }
    }
    return hash.getAsLong();
  }
}
