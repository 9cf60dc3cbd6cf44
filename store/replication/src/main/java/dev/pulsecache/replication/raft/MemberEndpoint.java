package dev.pulsecache.replication.raft;

import io.microraft.RaftEndpoint;

/** A member as MicroRaft identifies it. */
record MemberEndpoint(String id) implements RaftEndpoint {
  static String getIdOf(RaftEndpoint endpoint) {
    return ((MemberEndpoint) endpoint).id;
  }

  @Override
  public String getId() {
    return id;
  }
}
