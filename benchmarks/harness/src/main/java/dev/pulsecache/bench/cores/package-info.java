/**
 * Schedules the event loops of a benchmark cluster whose processes outnumber the cores of its one
 * machine. No production process loads it. See journal/core-sharing.md.
 */
package dev.pulsecache.bench.cores;
