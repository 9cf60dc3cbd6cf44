/** Composes one process of a cluster: a service instance or a store replica. */
package dev.pulsecache.launcher;
