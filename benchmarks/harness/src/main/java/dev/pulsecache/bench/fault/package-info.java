/** Injects a workload's faults, and random ones, into a local cluster. None needs privileges. */
package dev.pulsecache.bench.fault;
