/** The simulated application, and what each of its calls returns when no cache exists. */
@NullMarked
package dev.pulsecache.simulator.model;

import org.jspecify.annotations.NullMarked;
