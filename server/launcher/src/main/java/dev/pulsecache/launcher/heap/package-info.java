/** Sizes the heap of a cluster process, and keeps page faults away from its requests. Internal. */
package dev.pulsecache.launcher.heap;
