/** Turns the measurements of a run into its JSON and text reports. */
package dev.pulsecache.bench.report;
