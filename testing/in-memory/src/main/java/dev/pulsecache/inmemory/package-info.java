/**
 * Internal: event loops, clocks, links and a replicated log in simulated time, on which the real
 * service and store nodes run. Start with {@link dev.pulsecache.inmemory.InMemorySimulation}.
 */
@NullMarked
package dev.pulsecache.inmemory;

import org.jspecify.annotations.NullMarked;
