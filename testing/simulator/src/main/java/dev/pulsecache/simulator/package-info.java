/**
 * A deterministic simulation of a cluster that runs the production protocol classes. Start at
 * {@link dev.pulsecache.simulator.Simulation}.
 */
@NullMarked
package dev.pulsecache.simulator;

import org.jspecify.annotations.NullMarked;
