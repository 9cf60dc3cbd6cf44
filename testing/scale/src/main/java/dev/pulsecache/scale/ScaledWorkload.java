package dev.pulsecache.scale;

import dev.pulsecache.bench.service.WorkloadCodec;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.StreamSpec.RatePoint;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadEditor;
import dev.pulsecache.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A workload that is small enough for one heap, but has all its instances and its full rate.
 *
 * <p>Its keys are {@linkplain WorkloadEditor#mergeKeys merged} to {@code keyShare} of their number,
 * and the schedule is shortened equally.
 *
 * @param file without most of the padding of its responses and rows
 * @param realTimeStartS the time of the schedule from which it is not shortened
 */
record ScaledWorkload(WorkloadFile file, double keyShare, int realTimeStartS) {
  private static final int PADDING_DIVISOR = 32;

  /** The requests of a run whose caches fit a heap of 16 GiB. */
  private static final double MAX_REQUEST_COUNT = 6e6;

  /** Reads {@code files}. With a null {@code keyShare}, merges keys only as far as needed. */
  static ScaledWorkload read(
      List<Path> files,
      Overrides overrides,
      @Nullable Double keyShare,
      int instanceFactor,
      WorkloadCodec codec,
      boolean isRealTimeAfterWarmUp) {
    WorkloadFile original = WorkloadFile.read(files, overrides);
    double share =
        keyShare != null
            ? keyShare
            : 1 / Math.max(1, Math.ceil(original.workload().countArrivals() / MAX_REQUEST_COUNT));
    var editor = new WorkloadEditor(original);
    editor.mergeKeys(share);
    editor.multiplyFields("services", "instances", instanceFactor);
    editor.multiplyFields("tables", "value_bytes", 1.0 / getSizeDivisor(codec));
    editor.multiplyFields("endpoints", "response_bytes", 1.0 / getSizeDivisor(codec));
    return new ScaledWorkload(
        editor.createFile(overrides),
        share,
        isRealTimeAfterWarmUp ? original.workload().warmupS() : original.workload().durationS());
  }

  /** Returns the divisor of the sizes of responses and rows, and of the budget for results. */
  static int getSizeDivisor(WorkloadCodec codec) {
    return codec == WorkloadCodec.PADDING ? PADDING_DIVISOR : 1;
  }

  Workload getWorkload() {
    return file.workload();
  }

  /** Returns the simulated time from the start of the traffic to a time of the schedule. */
  long toSimulatedNs(double scheduleTimeS) {
    double shortenedS = Math.min(scheduleTimeS, realTimeStartS);
    return Math.round((shortenedS * keyShare + scheduleTimeS - shortenedS) * 1e9);
  }

  /** Is the inverse of {@link #toSimulatedNs}. */
  long toScheduleNs(long simulatedNs) {
    long shortenedNs = Math.min(simulatedNs, toSimulatedNs(realTimeStartS));
    return Math.round(shortenedNs / keyShare) + simulatedNs - shortenedNs;
  }

  /** Returns the rate of {@code stream} over simulated seconds. */
  List<RatePoint> getRate(StreamSpec stream) {
    List<RatePoint> points = new ArrayList<>();
    for (RatePoint point : stream.rate()) {
      if (!points.isEmpty()
          && points.getLast().timeS() < realTimeStartS
          && point.timeS() > realTimeStartS) {
        points.add(points.getLast().interpolateTo(point, realTimeStartS));
      }
      points.add(point);
    }
    return points.stream()
        .map(point -> new RatePoint(toSimulatedNs(point.timeS()) / 1e9, point.arrivalsPerSecond()))
        .toList();
  }
}
