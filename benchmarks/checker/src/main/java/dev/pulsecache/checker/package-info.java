/** Checks a recorded run of a workload against its invariants. See docs/checker.md. */
package dev.pulsecache.checker;
