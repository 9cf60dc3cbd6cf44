package dev.pulsecache.replication.raft;

import io.microraft.RaftEndpoint;

/** A member as MicroRaft identifies it. */
record Endpoint(String id) implements RaftEndpoint {
  static String getIdOf(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).id;
  }

  @Override
  public String getId() {
    return id;
  }
}
