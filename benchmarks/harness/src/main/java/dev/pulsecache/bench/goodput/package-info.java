/** The search for the highest sustained rate, and experiments relative to that rate. */
package dev.pulsecache.bench.goodput;
