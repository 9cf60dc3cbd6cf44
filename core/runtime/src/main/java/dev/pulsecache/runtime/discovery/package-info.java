/** Internal: finds the instances of services that the cluster file does not list. */
package dev.pulsecache.runtime.discovery;
