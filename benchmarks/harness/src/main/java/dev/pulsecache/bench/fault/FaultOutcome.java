package dev.pulsecache.bench.fault;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What became of one fault.
 *
 * @param targets the ids of the affected processes
 * @param startS when the injection began; null if it never did
 * @param endS when the fault had been undone; null if it never was
 * @param error why the fault was not injected or not undone
 */
public record FaultOutcome(
    String action,
    double atS,
    boolean injected,
    List<String> targets,
    @Nullable Double startS,
    @Nullable Double endS,
    @Nullable String error) {}
