package dev.pulsecache.config;

/**
 * Identifies a deployment that has no store, which identifies any other. It is not a field of the
 * cluster file, because production and staging may have the same file. It takes the place of a
 * {@link StateDirectoryId}.
 */
public final class DeploymentId {
  public static final String VARIABLE = "PULSE_DEPLOYMENT_ID";

  private DeploymentId() {}

  /** Returns an empty string if the variable is not set. */
  static String readId() {
    String id = System.getenv().getOrDefault(VARIABLE, "").strip();
    if (!id.isEmpty() && !MembershipCodec.isName(id)) {
      throw new InvalidInputException(
          "%s: expected %s, found \"%s\"".formatted(VARIABLE, MembershipCodec.NAME_RULE, id));
    }
    return id;
  }

  /**
   * Returns whether an outdated name could lead a process of {@code config} to another deployment.
   */
  public static boolean isRequired(ClusterConfig config) {
    return config.store().shardCount() == 0
        && config.services().values().stream().anyMatch(DeploymentId::isFoundByName);
  }

  /** Throws if {@code config} lacks an id that it requires. */
  static void checkIdentified(ClusterConfig config) {
    if (config.stateDirectoryId().isEmpty() && isRequired(config)) {
      throw new InvalidInputException(
          ("cluster %s has no store and finds instances by name, so an outdated record could lead to"
                  + " another deployment. Set %s to a name that only this deployment's processes"
                  + " have, such as %1$s-production.")
              .formatted(config.name(), VARIABLE));
    }
  }

  private static boolean isFoundByName(ServiceConfig service) {
    return service.discovery() != null
        || service.instances().stream().map(InstanceConfig::linkAddress).anyMatch(Address::isName);
  }
}
