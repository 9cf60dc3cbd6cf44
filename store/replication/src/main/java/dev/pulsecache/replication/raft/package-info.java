/**
 * Internal: runs MicroRaft on an event loop, with this module's disk and network.
 *
 * <p>Only {@code RaftCore} uses the library's internals.
 */
@NullMarked
package dev.pulsecache.replication.raft;

import org.jspecify.annotations.NullMarked;
