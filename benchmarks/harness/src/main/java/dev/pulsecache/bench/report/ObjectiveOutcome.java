package dev.pulsecache.bench.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One limit of an objective.
 *
 * @param value null if it was not measured: the run ended before the window, or has no baseline
 */
public record ObjectiveOutcome(
    String stream,
    String name,
    double limit,
    @Nullable Double value,
    boolean met,
    List<Integer> windowS) {}
