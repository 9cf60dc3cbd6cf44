/**
 * Heuristics that decide when to avoid a peer, re-run a handler or resend a call. They affect
 * latency and load, and never whether a result is fresh.
 */
@org.jspecify.annotations.NullMarked
package dev.pulsecache.protocol.policy;
