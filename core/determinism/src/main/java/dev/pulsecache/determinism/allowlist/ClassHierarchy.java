package dev.pulsecache.determinism.allowlist;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The supertypes and members of one class loader's classes. It reads class files and loads no
 * class, so a class file transformer may use it. Thread-safe; keep one for each loader.
 */
public final class ClassHierarchy {
  /** Has binary names, and the access flags of the class and of each declared member. */
  record ClassInfo(
      String name,
      int flags,
      @Nullable String superclass,
      List<String> interfaces,
      Map<Member, Integer> memberFlags) {
    boolean hasFlag(AccessFlag flag) {
      return (flags & flag.mask()) != 0;
    }

    boolean hasMemberFlag(Member member, AccessFlag flag) {
      return (memberFlags.getOrDefault(member, 0) & flag.mask()) != 0;
    }
  }

  final ClassLoader loader;
  private final Predicate<String> isApplicationClass;
  private final Map<String, Optional<ClassInfo>> classesByName = new ConcurrentHashMap<>();

  /**
   * Creates an empty hierarchy, which reads each class file at its first use.
   *
   * @param isApplicationClass tells by a binary name, such as {@code com.acme.Outer$Inner}, whether
   *     the class is instrumented
   */
  public ClassHierarchy(@Nullable ClassLoader loader, Predicate<String> isApplicationClass) {
    this.loader = requireNonNullElse(loader, ClassLoader.getPlatformClassLoader());
    this.isApplicationClass = isApplicationClass;
  }

  /** Adds a class that may have no class file, such as a generated one that is being defined. */
  public void addClass(ClassModel model) {
    ClassInfo info = describeClass(model);
    classesByName.put(info.name, Optional.of(info));
  }

  boolean isApplicationClass(String className) {
    return isApplicationClass.test(className);
  }

  /** Returns the class, its superclasses and then its interfaces, without the unreadable ones. */
  List<ClassInfo> listSupertypes(String className) {
    List<ClassInfo> types = new ArrayList<>();
    Set<String> names = new LinkedHashSet<>();
    for (String name = className; name != null && names.add(name); ) {
      Optional<ClassInfo> type = findClass(name);
      type.ifPresent(types::add);
      name = type.map(ClassInfo::superclass).orElse(null);
    }
    for (int index = 0; index < types.size(); index++) {
      for (String name : types.get(index).interfaces) {
        if (names.add(name)) {
          findClass(name).ifPresent(types::add);
        }
      }
    }
    return types;
  }

  private Optional<ClassInfo> findClass(String className) {
    // Not computeIfAbsent: reading a resource may load a class, whose transformation recurses.
    Optional<ClassInfo> info = classesByName.get(className);
    if (info == null) {
      info = readModel(className, loader).map(ClassHierarchy::describeClass);
      classesByName.putIfAbsent(className, info);
    }
    return info;
  }

  static Optional<ClassModel> readModel(String className, @Nullable ClassLoader loader) {
    try (InputStream file =
        requireNonNullElse(loader, ClassLoader.getPlatformClassLoader())
            .getResourceAsStream(className.replace('.', '/') + ".class")) {
      return file == null
          ? Optional.empty()
          : Optional.of(ClassFile.of().parse(file.readAllBytes()));

    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty(); // Its members count as unlisted.
    }
  }

  private static ClassInfo describeClass(ClassModel model) {
    Map<Member, Integer> memberFlags = new HashMap<>();
    for (var field : model.fields()) {
      memberFlags.put(new Member(field.fieldName().stringValue(), ""), field.flags().flagsMask());
    }
    for (var method : model.methods()) {
      // A bridge only forwards to a method of this class or to an inherited one.
      if (!method.flags().has(AccessFlag.BRIDGE)) {
        memberFlags.put(
            Member.create(method.methodName().stringValue(), method.methodType().stringValue()),
            method.flags().flagsMask());
      }
    }
    return new ClassInfo(
        getBinaryName(model.thisClass()),
        model.flags().flagsMask(),
        model.superclass().map(ClassHierarchy::getBinaryName).orElse(null),
        model.interfaces().stream().map(ClassHierarchy::getBinaryName).toList(),
        memberFlags);
  }

  private static String getBinaryName(ClassEntry entry) {
    return entry.asInternalName().replace('/', '.');
  }
}
