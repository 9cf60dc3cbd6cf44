package dev.pulsecache.replication.raft;

/**
 * What a replica reports to a peer that has restarted.
 *
 * @param complete false from a start with an empty or corrupt disk until the replica has caught up
 * @param quarantined whether the replica has ever found its data corrupt
 * @param recovered whether this process has caught up
 * @param recoveryEpoch see {@link Recovery#getRecoveryEpoch}
 * @param members the ids and addresses of the group, as the replica is configured
 */
record ReplicaStatus(
    int term,
    LogPosition lastEntry,
    boolean complete,
    boolean quarantined,
    boolean recovered,
    long recoveryEpoch,
    String members) {}
