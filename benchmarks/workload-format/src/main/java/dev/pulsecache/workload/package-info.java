/** The immutable model of a workload file, after scaling. Start at {@link WorkloadFile}. */
package dev.pulsecache.workload;
