package dev.pulsecache.determinism.allowlist;

/** An integration, which adds the members whose inputs it tracks to the base set. */
public enum Profile {
  JAVA_HANDLER("handler.index", "application.trusted_calls", "the cluster file"),
  GRPC("grpc.index", "grpc.trusted_calls", "this service's section of the cluster file"),
  SPRING("spring.index", "pulse.trusted-calls", "the application's properties");

  /** The resource that lists this profile's entry files. */
  final String indexName;

  final String settingName;
  final String settingLocation;

  Profile(String indexName, String settingName, String settingLocation) {
    this.indexName = indexName;
    this.settingName = settingName;
    this.settingLocation = settingLocation;
  }

  /** Returns the sentence of a miss message that tells how to permit a call or a field. */
  public String describeDeclaration(String memberName) {
    return "If it cannot change the result, add \"%s\" to %s in %s."
        .formatted(memberName, settingName, settingLocation);
  }

  /** Returns that sentence for code that has no name of its own, such as a {@code lambda}. */
  public String describeExtraction(String codeDescription) {
    return ("If it cannot change the result, move it from the %s into a new method, and add that"
            + " method to %s in %s.")
        .formatted(codeDescription, settingName, settingLocation);
  }
}
