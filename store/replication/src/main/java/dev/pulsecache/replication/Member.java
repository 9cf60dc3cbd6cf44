package dev.pulsecache.replication;

import java.net.InetSocketAddress;

/**
 * One replica of a shard.
 *
 * @param id the replica's identity, unique in the cluster
 * @param address where the replica listens for replication traffic
 */
public record Member(String id, InetSocketAddress address) {}
