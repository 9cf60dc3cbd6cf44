package dev.pulsecache.bench.placement;

/**
 * A process that has no host yet.
 *
 * @param role a service, or one of the names below, which no service can have
 * @param index that of the instance, or of a replica's shard
 */
record ProcessId(String role, int index) {
  static final ProcessId CLIENT = new ProcessId("the clients", 0);

  /** The replica at {@code position} 0 of its shard's list is the preferred leader. */
  static ProcessId ofReplica(int shardIndex, int position) {
    return new ProcessId("replica " + position, shardIndex);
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
