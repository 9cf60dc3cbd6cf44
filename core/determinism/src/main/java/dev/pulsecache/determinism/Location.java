package dev.pulsecache.determinism;

import dev.pulsecache.determinism.allowlist.Profile;
import java.util.regex.Pattern;

/**
 * The method of the application that contains a checked instruction.
 *
 * @param isInLambda whether the instruction is in a lambda or a method reference of that method
 */
record Location(Class<?> type, String methodName, boolean isInLambda) {
  private static final Pattern LAMBDA_BODY_NAME = Pattern.compile("^lambda\\$(.+)\\$\\d+$");

  /** {@code methodName} may be that of a lambda's body. */
  Location(Class<?> type, String methodName) {
    this(type, methodName, methodName.contains("lambda$"));
  }

  /** Returns the name of the class and of the method in the source code. */
  String getMemberName() {
    String name = LAMBDA_BODY_NAME.matcher(methodName).replaceFirst("$1");
    return type.getName() + "." + (name.equals("<init>") ? "new" : name);
  }

  /**
   * Returns whether a declaration of {@link #getMemberName} means this code. It never covers a
   * lambda, since one method may contain all handlers, and a field's name means the field.
   */
  boolean isDeclarable() {
    return !isInLambda && !FieldAccess.declaresField(type, methodName);
  }

  /** Returns the sentence of a miss message that tells how to permit what this code uses. */
  String describeDeclaration(Profile profile) {
    return isDeclarable()
        ? profile.describeDeclaration(getMemberName())
        : profile.describeExtraction(isInLambda ? "lambda" : "method, which has a field's name,");
  }
}
