/**
 * What runs inside the processes of a benchmark cluster besides the application: the unsafe modes,
 * injected faults and admin routes. No production process loads it.
 */
package dev.pulsecache.bench.process;
