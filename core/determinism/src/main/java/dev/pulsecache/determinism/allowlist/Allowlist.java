package dev.pulsecache.determinism.allowlist;

import dev.pulsecache.determinism.allowlist.ClassHierarchy.ClassInfo;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of libraries that cached code may use under one {@link Profile}. Immutable.
 *
 * <p>A reference is resolved as the JVM resolves it. A member of the application is permitted,
 * since its code is checked itself. An override of a permitted method is permitted too, because a
 * cast of the receiver would make the same call.
 */
public final class Allowlist {
  private final Map<String, List<Entry>> entriesByClassName = new HashMap<>();
  private final List<Entry> wildcardEntries = new ArrayList<>();

  private Allowlist(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.className().hasWildcard()) {
        wildcardEntries.add(entry);
      } else {
        entriesByClassName
            .computeIfAbsent(entry.className().text(), _ -> new ArrayList<>())
            .add(entry);
      }
    }
  }

  /** Parses the entry files of {@code profile}. Call it once, and keep the result. */
  public static Allowlist load(Profile profile) {
    return new Allowlist(EntryFiles.readEntries(profile.indexName));
  }

  /**
   * Checks the operand of a call, a method reference or a field read.
   *
   * @param owner an internal name, such as {@code java/time/Instant}
   * @return null if the member is permitted; otherwise its name for messages and {@link
   *     TrustedCalls}, such as {@code java.time.Instant.now} or {@code java.util.Date.new}
   */
  public @Nullable String findUnlistedMember(
      String owner, String name, String descriptor, ClassHierarchy hierarchy) {
    if (owner.startsWith("[")) {
      return name.equals("clone")
          ? null
          : findUnlistedMember("java/lang/Object", name, descriptor, hierarchy);
    }
    String ownerName = owner.replace('/', '.');
    Member member = Member.create(name, descriptor);
    List<ClassInfo> supertypes = hierarchy.listSupertypes(ownerName);
    ClassInfo declaringType =
        supertypes.stream()
            .filter(type -> type.memberFlags().containsKey(member))
            .findFirst()
            .orElse(null);
    if (declaringType == null) {
      // An application's class without a class file is generated, and is checked when it is
      // defined.
      return hierarchy.isApplicationClass(ownerName) ? null : ownerName + "." + member.name();
    }
    if (hierarchy.isApplicationClass(declaringType.name())
        || isPlainEnumMember(declaringType, member)
        || isListed(member, declaringType, supertypes, hierarchy.loader)) {
      return null;
    }
    return (hierarchy.isApplicationClass(ownerName) ? declaringType.name() : ownerName)
        + "."
        + member.name();
  }

  /** Without an interface, an enum constant has no permitted method other than those of Enum. */
  private static boolean isPlainEnumMember(ClassInfo type, Member member) {
    return type.hasFlag(AccessFlag.ENUM)
        && type.interfaces().isEmpty()
        && (type.hasMemberFlag(member, AccessFlag.ENUM)
            || member.equals(new Member("values", "()"))
            || member.equals(new Member("valueOf", "(String)")));
  }

  private boolean isListed(
      Member member, ClassInfo declaringType, List<ClassInfo> supertypes, ClassLoader loader) {
    boolean isVirtual =
        !member.parameters().isEmpty()
            && !member.name().equals(Member.CONSTRUCTOR_NAME)
            && !declaringType.hasMemberFlag(member, AccessFlag.STATIC);
    boolean precedesDeclaration = true;
    for (ClassInfo type : supertypes) {
      boolean isDeclaringType = type.name().equals(declaringType.name());
      boolean isCovered =
          isDeclaringType
              || (isVirtual && type.memberFlags().containsKey(member))
              || (precedesDeclaration && !declaringType.hasFlag(AccessFlag.PUBLIC));
      if (isCovered && findEntries(type, loader).anyMatch(entry -> entry.permitsMember(member))) {
        return true;
      }
      precedesDeclaration &= !isDeclaringType;
    }
    return false;
  }

  public boolean containsClass(Class<?> type) {
    return findEntries(type).findAny().isPresent();
  }

  /** Returns whether an entry covers the direct subtypes of {@code className}. */
  public boolean containsSubtypesOf(String className) {
    return entriesByClassName.containsKey(Entry.SUBTYPE_PREFIX + className);
  }

  public boolean containsClient(String className) {
    return findEntries(className).anyMatch(entry -> entry.kind() == Entry.Kind.CLIENT);
  }

  Stream<Entry> findEntries(Class<?> type) {
    return findEntries(
        type.getName(),
        type.getClassLoader(),
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .map(Class::getName));
  }

  private Stream<Entry> findEntries(ClassInfo type, ClassLoader loader) {
    return findEntries(
        type.name(),
        loader,
        Stream.concat(Stream.ofNullable(type.superclass()), type.interfaces().stream()));
  }

  private Stream<Entry> findEntries(
      String className, @Nullable ClassLoader loader, Stream<String> directSupertypeNames) {
    return Stream.concat(
            findEntries(className),
            directSupertypeNames.flatMap(
                name ->
                    entriesByClassName
                        .getOrDefault(Entry.SUBTYPE_PREFIX + name, List.of())
                        .stream()))
        .filter(
            entry ->
                !entry.requiresGeneratedClass() || GeneratedCode.isGenerated(className, loader));
  }

  Stream<Entry> findEntries(String className) {
    return Stream.concat(
        entriesByClassName.getOrDefault(className, List.of()).stream(),
        wildcardEntries.stream().filter(entry -> entry.className().matchesText(className)));
  }
}
