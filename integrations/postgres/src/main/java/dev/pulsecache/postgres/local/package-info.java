/** A disposable PostgreSQL server on this machine, for tests and benchmarks. */
package dev.pulsecache.postgres.local;
