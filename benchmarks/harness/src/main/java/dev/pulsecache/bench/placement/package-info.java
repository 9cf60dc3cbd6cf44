/** Assigns a workload's processes to hosts, by their expected load. */
package dev.pulsecache.bench.placement;
