/** The {@code pulse bench} command: it composes the cluster, load, faults, check and report. */
package dev.pulsecache.bench;
