/** Starts, inspects and stops the processes of a cluster. Start at {@link LocalCluster}. */
package dev.pulsecache.launcher.local;
