package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.checker.SampledClockBounds;
import java.util.List;

/** What a generator sends to the coordinator after its history. */
record GeneratorResult(
    LoadStatistics.Snapshot statistics,
    List<SampledClockBounds.Exchange> clockExchanges,
    List<String> failures) {}
