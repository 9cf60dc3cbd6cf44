package dev.pulsecache.determinism.allowlist;

import java.util.List;

/**
 * One entry of an entry file: {@code KIND CLASS...: MEMBER...}.
 *
 * <p>A member is a name, which covers all overloads, or a name with the simple names of its
 * parameter types. {@code new} is a constructor, {@code *} matches any text, and a leading {@code
 * !} excepts a member from the others. An entry covers the members that its class declares or
 * inherits from a class that is not public, and the methods that override those.
 *
 * <p>With {@code <} before the first class, the entry is for the direct subtypes of its classes
 * instead. Such an entry, and one whose class starts with {@code *}, covers only {@link
 * GeneratedCode}.
 *
 * <p>A lone {@code *} also admits what later versions add. Use it only for a class whose contract
 * is that of a value, or of a builder of values.
 */
record Entry(Kind kind, Glob className, List<Glob> permittedMembers, List<Glob> excludedMembers) {
  static final String SUBTYPE_PREFIX = "<";

  /** What an entry states about the shared instances of its class. */
  enum Kind {
    /** Nothing, so a run may use only the instances that it creates or receives as arguments. */
    CLASS,

    /** An instance of exactly this class is deeply immutable. */
    VALUE,

    /** An instance of exactly this class is immutable if its elements or captured values are. */
    CONTAINER,

    /** The permitted members of any subtype's instance are tracked, or return no state. */
    CLIENT
  }

  /** A text in which {@code *} matches any characters. */
  record Glob(String text, List<String> literals) {
    static Glob compile(String text) {
      return new Glob(text, List.of(text.split("\\*", -1)));
    }

    boolean hasWildcard() {
      return literals.size() > 1;
    }

    boolean matchesText(String candidate) {
      if (!hasWildcard() || !candidate.startsWith(literals.getFirst())) {
        return text.equals(candidate);
      }
      int offset = literals.getFirst().length();
      for (String literal : literals.subList(1, literals.size() - 1)) {
        int index = candidate.indexOf(literal, offset);
        if (index < 0) {
          return false;
        }
        offset = index + literal.length();
      }
      return candidate.substring(offset).endsWith(literals.getLast());
    }

    boolean matchesMember(Member member) {
      return matchesText(text.contains("(") ? member.toString() : member.name());
    }
  }

  boolean requiresGeneratedClass() {
    return className.text().startsWith(SUBTYPE_PREFIX) || className.text().startsWith("*");
  }

  boolean permitsMember(Member member) {
    return permittedMembers.stream().anyMatch(glob -> glob.matchesMember(member))
        && excludedMembers.stream().noneMatch(glob -> glob.matchesMember(member));
  }
}
