/** Checks a recorded run of a workload against its invariants. See docs/internals/checker.md. */
package dev.pulsecache.checker;
