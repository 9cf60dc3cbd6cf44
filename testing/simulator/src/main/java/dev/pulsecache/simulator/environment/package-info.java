/** Virtual time, clocks, processes and connections. Everything runs on one thread. */
@NullMarked
package dev.pulsecache.simulator.environment;

import org.jspecify.annotations.NullMarked;
