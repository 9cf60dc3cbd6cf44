package dev.pulsecache.spring;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.security.ProtectionDomain;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells the application's own classes from those of libraries, by the first two package components
 * of its {@code @SpringBootApplication} and of its cacheable methods. Thread-safe.
 */
final class ApplicationClasses {
  private static final Pattern ORGANIZATION_PREFIX = Pattern.compile("([^.]+\\.){1,2}");
  private static final Set<String> prefixes = new CopyOnWriteArraySet<>();

  private ApplicationClasses() {}

  /** {@code name} is that of a class, or that of a package with a final dot. */
  static void addOrganization(String name) {
    Matcher matcher = ORGANIZATION_PREFIX.matcher(name);
    String prefix = matcher.lookingAt() ? matcher.group() : name;
    if (prefixes.add(prefix)) {
      Agent.retransformClasses(type -> type.getName().startsWith(prefix) && contains(type));
    }
  }

  static boolean hasPrefix(String className) {
    for (String prefix : prefixes) {
      if (className.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  static boolean contains(Class<?> type) {
    return !KeyEncoder.isJdkClass(type) && contains(type.getName(), type.getProtectionDomain());
  }

  static boolean contains(String className, @Nullable ProtectionDomain domain) {
    return hasPrefix(className) && !VolatileInputs.isFrameworkClass(className, domain);
  }

  /** Parses a class without loading it. Returns null if {@code loader} has no file for it. */
  static @Nullable ClassModel readClassFile(String internalName, @Nullable ClassLoader loader) {
    try (InputStream file =
        loader == null ? null : loader.getResourceAsStream(internalName + ".class")) {
      return file == null ? null : ClassFile.of().parse(file.readAllBytes());
    } catch (IOException _) {
      return null; // The class cannot be loaded either.
    }
  }

  /** Matches the fields that compilers, proxy generators and coverage tools add. */
  static boolean isGeneratedField(String name) {
    return name.startsWith("$") || name.startsWith("CGLIB$");
  }
}
