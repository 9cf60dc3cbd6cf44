/** Adds the demo and the benchmarks to the {@code pulse} command. */
package dev.pulsecache.cli.tools;
