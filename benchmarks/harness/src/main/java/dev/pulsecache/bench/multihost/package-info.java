/** A benchmark on several hosts with several load generators. See docs/multihost.md. */
package dev.pulsecache.bench.multihost;
