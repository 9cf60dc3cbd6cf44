/**
 * {@code bin/simulate scale}: a workload on the real service and store nodes, in simulated time.
 */
@NullMarked
package dev.pulsecache.scale;

import org.jspecify.annotations.NullMarked;
