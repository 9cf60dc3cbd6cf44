package dev.pulsecache.determinism.allowlist;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The members and fields that a user has declared unable to change a result. Immutable. */
public final class TrustedCalls {
  public static final TrustedCalls NONE = new TrustedCalls(List.of());

  private static final String IDENTIFIER =
      "\\p{javaJavaIdentifierStart}\\p{javaJavaIdentifierPart}*";
  private static final Pattern SEGMENT = Pattern.compile(IDENTIFIER);
  private static final String ALL_MEMBERS = "*";
  private static final String ALL_CLASSES = "**";

  /** {@code scope} is a class, or a package if {@code member} is {@link #ALL_CLASSES}. */
  private record Declaration(String scope, String member) {
    boolean coversAllMembers(String className) {
      return member.equals(ALL_CLASSES)
          ? className.startsWith(scope + ".") || className.equals(scope)
          : member.equals(ALL_MEMBERS) && scope.equals(className);
    }
  }

  private final List<Declaration> declarations;

  private TrustedCalls(List<Declaration> declarations) {
    this.declarations = List.copyOf(declarations);
  }

  /**
   * Parses patterns of the forms {@code com.acme.Type.member}, {@code com.acme.Type.new}, {@code
   * com.acme.Type.*} and {@code com.acme.**}.
   *
   * @throws IllegalArgumentException if one is malformed; the message names setting and value
   */
  public static TrustedCalls parse(Profile profile, List<String> patterns) {
    return parse(profile.settingName, patterns);
  }

  /** Like {@link #parse(Profile, List)}, for the patterns of {@code settingName}. */
  public static TrustedCalls parse(String settingName, List<String> patterns) {
    List<Declaration> declarations = new ArrayList<>();
    for (String pattern : patterns) {
      try {
        declarations.add(parseDeclaration(pattern.strip()));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s[%d] is \"%s\", but %s"
                .formatted(settingName, declarations.size(), pattern, e.getMessage()),
            e);
      }
    }
    return new TrustedCalls(declarations);
  }

  private static Declaration parseDeclaration(String pattern) {
    if (pattern.contains("(")) {
      throw new IllegalArgumentException(
          "a declaration covers all overloads and must have no parameter list");
    }
    String name = pattern.replace("::", ".").replace('#', '.');
    int separatorIndex = name.lastIndexOf('.');
    String scope = name.substring(0, Math.max(separatorIndex, 0));
    String member = name.substring(separatorIndex + 1).replace("<init>", Member.CONSTRUCTOR_NAME);
    List<String> segments = List.of(scope.split("\\.", -1));
    boolean isWildcard = member.equals(ALL_MEMBERS) || member.equals(ALL_CLASSES);
    if (!segments.stream().allMatch(SEGMENT.asMatchPredicate())
        || !(isWildcard || SEGMENT.matcher(member).matches())) {
      throw new IllegalArgumentException(
          "it must have the form com.acme.Type.member, com.acme.Type.* or com.acme.**");
    }
    if (!member.equals(ALL_CLASSES) && Character.isLowerCase(segments.getLast().charAt(0))) {
      throw new IllegalArgumentException(
          isWildcard
              ? "%s is a package; write %s.** for its classes".formatted(scope, scope)
              : "it names no member of a class; write %s.* for a class, or %s.** for a package"
                  .formatted(name, name));
    }
    return new Declaration(normalizeClassName(scope), member);
  }

  /**
   * Returns whether a declaration covers {@code memberName}, which is a result of {@link
   * Allowlist#findUnlistedMember}, or a class's binary name, a dot and the name of its field.
   */
  public boolean containsMember(String memberName) {
    int separatorIndex = memberName.lastIndexOf('.');
    String className = normalizeClassName(memberName.substring(0, Math.max(separatorIndex, 0)));
    var exact = new Declaration(className, memberName.substring(separatorIndex + 1));
    return declarations.contains(exact) || containsAllMembers(className);
  }

  /** Returns whether each declaration of {@code other} is also one of these. */
  public boolean containsAll(TrustedCalls other) {
    return declarations.containsAll(other.declarations);
  }

  boolean containsAllMembers(String className) {
    String name = normalizeClassName(className);
    return declarations.stream().anyMatch(declaration -> declaration.coversAllMembers(name));
  }

  boolean containsAnyMember(String className) {
    String name = normalizeClassName(className);
    return declarations.stream().anyMatch(declaration -> declaration.scope.equals(name));
  }

  /** Users write a nested class with a dot or a dollar sign. */
  private static String normalizeClassName(String className) {
    return className.replace('$', '.');
  }
}
