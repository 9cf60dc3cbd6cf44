package dev.pulsecache.launcher.local;

import dev.pulsecache.config.ProcessConfig;
import java.util.OptionalLong;

/**
 * The observed state of one process.
 *
 * @param pid empty if the process is not running on this machine
 * @param leader whether the process is a store replica that leads its shard
 * @param removed whether the process is running although the cluster file no longer lists it
 */
public record ProcessStatus(
    ProcessConfig process, OptionalLong pid, boolean ready, boolean leader, boolean removed) {}
