/** Estimates links, control frames and hit rates of deployments with thousands of instances. */
@NullMarked
package dev.pulsecache.simulator.scale;

import org.jspecify.annotations.NullMarked;
