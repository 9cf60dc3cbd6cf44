/**
 * Internal: runs MicroRaft on an event loop, with this module's disk and network.
 *
 * <p>MicroRaft's public API cannot step down, sync or snapshot in the background, or reset a
 * follower's progress, so this package also uses {@code io.microraft.impl}. When upgrading, check
 * each such use against the new source.
 */
@NullMarked
package dev.pulsecache.replication.raft;

import org.jspecify.annotations.NullMarked;
