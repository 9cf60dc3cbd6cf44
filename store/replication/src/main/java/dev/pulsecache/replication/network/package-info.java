/** Internal: the connections between the replicas of one shard. */
@NullMarked
package dev.pulsecache.replication.network;

import org.jspecify.annotations.NullMarked;
