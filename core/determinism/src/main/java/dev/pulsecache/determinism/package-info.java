/**
 * Checks that cached code uses only what is known to be deterministic or tracked.
 *
 * <p>{@link dev.pulsecache.determinism.ApplicationCode} instruments the application's classes.
 * While a thread is in a {@link dev.pulsecache.determinism.CheckedRun}, each of their calls into
 * other code and each of their reads of shared state is checked against a {@link
 * dev.pulsecache.determinism.CodePolicy}. See journal/checked-runs.md.
 */
package dev.pulsecache.determinism;
