package dev.pulsecache.launcher.local;

import dev.pulsecache.config.ProcessConfig;
import java.util.OptionalLong;

/**
 * The observed state of one process.
 *
 * @param pid empty if the process is not running on this machine
 * @param leader whether the process is a store replica that leads its shard
 */
public record ProcessStatus(
    ProcessConfig process, OptionalLong pid, boolean ready, boolean leader) {}
