/** Configures a cluster for a workload, and observes it through its admin servers. */
package dev.pulsecache.bench.cluster;
