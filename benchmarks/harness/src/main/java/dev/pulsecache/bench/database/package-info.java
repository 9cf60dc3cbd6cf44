/** Runs, loads and observes the PostgreSQL database that holds a workload's tables. */
package dev.pulsecache.bench.database;
