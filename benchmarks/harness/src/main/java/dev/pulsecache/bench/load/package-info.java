/**
 * The open-loop HTTP load generator. It needs only a cluster's configuration, and does not control
 * its processes.
 */
package dev.pulsecache.bench.load;
