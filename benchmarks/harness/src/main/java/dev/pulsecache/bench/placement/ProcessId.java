package dev.pulsecache.bench.placement;

/**
 * A process that has no host yet.
 *
 * @param role a service, or one of the names below, which no service can have
 * @param index that of the instance, or of a replica's shard
 */
record ProcessId(String role, int index) {
  static final ProcessId CLIENT = new ProcessId("the clients", 0);

  /** Replica 0 is the preferred leader. */
  static ProcessId ofReplica(int shardIndex, int replicaIndex) {
    return new ProcessId("replica " + replicaIndex, shardIndex);
  }

  boolean isInstance() {
    return !role.contains(" ");
  }

  /** Returns the id of a service instance. */
  @Override
  public String toString() {
    return role + "-" + index;
  }
}
