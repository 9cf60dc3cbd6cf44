package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.cluster.Usage;
import dev.pulsecache.bench.cluster.UsageLog;
import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.bench.process.Metric;
import dev.pulsecache.bench.report.HostReport;
import dev.pulsecache.bench.report.Measurements;
import dev.pulsecache.bench.report.PeriodReport;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.Recorder;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.Zones;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Collects the participants' samples at the coordinator. Thread-safe. */
final class ProgressMonitor {
  final UsageLog processes = new UsageLog();

  private final UsageLog hosts = new UsageLog();

  /** Lacks the requests that were incomplete when they were reported. */
  private final LoadStatistics requests = new LoadStatistics(List.of());

  private final Map<String, Long> lastReportNs = new HashMap<>();
  private final Map<String, List<ProcessConfig>> processesByHost;
  private final Recorder recorder;
  private boolean isRecording = true;

  ProgressMonitor(ClusterConfig config, Recorder recorder) {
    this.recorder = recorder;
    processesByHost =
        config.getProcesses().stream()
            .collect(Collectors.groupingBy(process -> process.linkAddress().host()));
  }

  synchronized void addProgress(CoordinatorMessages.Progress progress) {
    long timeNs = progress.host().timeNs();
    if (!isRecording
        || timeNs <= lastReportNs.getOrDefault(progress.sender().name(), Long.MIN_VALUE)) {
      return;
    }
    lastReportNs.put(progress.sender().name(), timeNs);
    hosts.addSample(progress.host());
    progress.processes().forEach(processes::addSample);
    progress.processes().forEach(sample -> sample.toMemoryEvent().ifPresent(recorder::recordEvent));
    LoadStatistics.Snapshot snapshot = progress.requests();
    if (snapshot != null) {
      requests.addSnapshot(snapshot);
    }
  }

  /** Records the processes that ran out of memory, and ignores all later samples. */
  synchronized void finishRecording(List<String> outOfMemoryIds) {
    outOfMemoryIds.stream().map(Event.OutOfMemory::new).forEach(recorder::recordEvent);
    isRecording = false;
  }

  /** Returns the figures of {@code [startS, endS)} on two lines. */
  synchronized String formatProgress(int startS, int endS) {
    PeriodReport figures =
        new Measurements(requests, processes, Zones.NONE).getPeriod(startS, endS);
    List<HostReport> reports = listHosts(startS, endS);
    return String.format(
        Locale.ROOT,
        "%4d s %s%n       %.1f calls, %.1f frames/req  %,d links  %s  %s",
        endS,
        figures.formatLine(),
        figures.remoteCallsPerRequest(),
        figures.framesPerRequest(),
        figures.linkCount(),
        reports.stream()
            .max(Comparator.comparingDouble(HostReport::sentPacketsPerS))
            .map(
                host ->
                    String.format(
                        Locale.ROOT,
                        "most packets: %s %,.0f/s",
                        host.name(),
                        host.sentPacketsPerS()))
            .orElse(""),
        reports.stream()
            .max(Comparator.comparingDouble(HostReport::cpuCores))
            .map(
                host ->
                    String.format(
                        Locale.ROOT, "most CPU: %s %.1f cores", host.name(), host.cpuCores()))
            .orElse(""));
  }

  /** Returns the usage of each participant that has sent samples. */
  List<HostReport> listHosts(int startS, int endS) {
    Map<String, Usage> processUsage = processes.getUsageBySource(startS, endS);
    double durationS = endS - startS;
    return hosts.getUsageBySource(startS, endS).entrySet().stream()
        .map(
            entry -> {
              Usage host = entry.getValue();
              List<ProcessConfig> configs = processesByHost.getOrDefault(entry.getKey(), List.of());
              List<Usage> servers =
                  configs.stream()
                      .map(process -> processUsage.get(process.id()))
                      .filter(Objects::nonNull)
                      .toList();
              return new HostReport(
                  entry.getKey(),
                  configs.size(),
                  host.getValue(Metric.CPU_TIME_NS) / 1e9 / durationS,
                  sumValues(servers, Metric.CPU_TIME_NS) / 1e9 / durationS,
                  host.getValue(Metric.SENT_PACKETS) / durationS,
                  host.getValue(Metric.RECEIVED_PACKETS) / durationS,
                  host.getValue(Metric.RETRANSMITTED_SEGMENTS) / durationS,
                  Math.round(sumValues(servers, Metric.LINKS)),
                  Math.round(host.getValue(Metric.USED_MEMORY_BYTES)));
            })
        .toList();
  }

  private static double sumValues(List<Usage> usages, Metric metric) {
    return usages.stream().mapToDouble(usage -> usage.getValue(metric)).sum();
  }
}
