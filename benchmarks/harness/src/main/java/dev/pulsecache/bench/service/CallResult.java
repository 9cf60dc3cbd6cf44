package dev.pulsecache.bench.service;

import dev.pulsecache.checker.history.Witness;
import dev.pulsecache.workload.expression.Value;

/** The response of a workload endpoint: its result, and the evidence that the checker verifies. */
public record CallResult(Value value, Witness witness) {}
