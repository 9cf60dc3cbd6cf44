/** A benchmark on several hosts with several load generators. See docs/reference/multihost.md. */
package dev.pulsecache.bench.multihost;
