package dev.pulsecache.determinism.allowlist;

import module java.base;

import dev.pulsecache.determinism.allowlist.ClassHierarchy.ClassInfo;
import dev.pulsecache.determinism.allowlist.Entry.Glob;

/** Compares the entries of one index with the libraries on the test's class path. */
public final class EntryAudit {
  /** A member that an entry permits, and the class that declares it. */
  record ListedMember(ClassInfo type, Member member) {
    @Override
    public String toString() {
      return type.name() + "." + member;
    }
  }

  final ClassPathIndex classPath = new ClassPathIndex();
  final ClassHierarchy hierarchy =
      new ClassHierarchy(ClassLoader.getSystemClassLoader(), _ -> false);
  private final List<Entry> entries;

  public EntryAudit(String indexName) throws IOException {
    entries = EntryFiles.readEntries(indexName);
  }

  /** Returns each class pattern that matches no class, and each member that matches no member. */
  public Set<String> findUnmatchedPatterns() {
    Set<String> unmatched = new TreeSet<>();
    // The entries of one line share their list of members.
    var entriesByLine = new IdentityHashMap<List<Glob>, List<Entry>>();
    for (Entry entry : entries) {
      entriesByLine.computeIfAbsent(entry.permittedMembers(), _ -> new ArrayList<>()).add(entry);
      var hostName = Glob.compile(entry.className().text().replace("$$Lambda", ""));
      if (classPath.findClassNames(hostName).isEmpty()) {
        unmatched.add(entry.className().text());
      }
    }
    for (List<Entry> line : entriesByLine.values()) {
      List<ListedMember> members = line.stream().flatMap(this::listCoveredMembers).toList();
      Entry first = line.getFirst();
      Stream.concat(first.permittedMembers().stream(), first.excludedMembers().stream())
          .filter(glob -> members.stream().noneMatch(listed -> glob.matchesMember(listed.member)))
          .forEach(glob -> unmatched.add(first.className().text() + ": " + glob.text()));
    }
    return unmatched;
  }

  /** Returns the permitted static fields that are assignable, or whose value is mutable. */
  public List<String> findMutableConstants(Profile profile) throws ReflectiveOperationException {
    var sharedValues = new SharedValues(Allowlist.load(profile), TrustedCalls.NONE, _ -> false);
    List<String> mutable = new ArrayList<>();
    for (ListedMember listed : listPermittedMembers()) {
      if (listed.member.parameters().isEmpty()
          && listed.type.hasMemberFlag(listed.member, AccessFlag.STATIC)) {
        Field field = Class.forName(listed.type.name()).getDeclaredField(listed.member.name());
        field.trySetAccessible();
        Class<?> mutableClass = sharedValues.findMutableClass(field.get(null), _ -> false);
        if (!Modifier.isFinal(field.getModifiers()) || mutableClass != null) {
          mutable.add(listed + " holds " + mutableClass);
        }
      }
    }
    return mutable;
  }

  List<ListedMember> listPermittedMembers() {
    return entries.stream()
        .flatMap(entry -> listCoveredMembers(entry).filter(it -> entry.permitsMember(it.member)))
        .toList();
  }

  private Stream<ListedMember> listCoveredMembers(Entry entry) {
    return classPath.findClassNames(entry.className()).stream()
        .map(hierarchy::listSupertypes)
        .filter(supertypes -> supertypes.getFirst().hasFlag(AccessFlag.PUBLIC))
        .flatMap(
            supertypes ->
                Stream.concat(
                    supertypes.stream().limit(1),
                    supertypes.stream().filter(type -> !type.hasFlag(AccessFlag.PUBLIC))))
        .flatMap(
            type ->
                type.memberFlags().keySet().stream()
                    .filter(
                        member ->
                            type.hasMemberFlag(member, AccessFlag.PUBLIC)
                                || type.hasMemberFlag(member, AccessFlag.PROTECTED))
                    .map(member -> new ListedMember(type, member)));
  }
}
