package dev.pulsecache.bench.load;

import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.StreamSpec.RatePoint;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The arrival times of one stream. An arrival is due when the integral of the rate has grown by 1
 * (even) or by an exponential draw (Poisson) since the previous one. Equal seeds give equal times,
 * so threads share a stream by each taking every n-th arrival. Not thread-safe.
 */
public final class ArrivalSchedule {
  /** Keeps rounding from placing an arrival at the exclusive end of a segment. */
  private static final double AREA_TOLERANCE = 1e-7;

  private record Segment(double startS, double endS, double startRate, double slope) {
    double getArea() {
      return (endS - startS) * (startRate + slope * (endS - startS) / 2);
    }

    /** Solves the quadratic equation in the form that is stable for a slope near zero. */
    double findTimeS(double area) {
      return area == 0
          ? startS
          : startS
              + 2
                  * area
                  / (startRate + Math.sqrt(Math.max(0, startRate * startRate + 2 * slope * area)));
    }
  }

  private final Queue<Segment> segments = new ArrayDeque<>();
  private final boolean isEven;
  private final RandomGenerator random;

  /** The integral from the start of the first segment to the next arrival. */
  private double nextArea;

  private double burstEndS = -1;
  private long sequence;

  public ArrivalSchedule(StreamSpec.Arrival arrival, long seed) {
    isEven = arrival == StreamSpec.Arrival.EVEN;
    random = new SplittableRandom(seed);
    nextArea = drawGap();
  }

  /** Appends the part of {@code points} before {@code endS}; they follow all earlier points. */
  public void appendRate(List<RatePoint> points, double endS) {
    for (int index = 1; index < points.size(); index++) {
      RatePoint from = points.get(index - 1);
      RatePoint to = points.get(index);
      double clippedEndS = Math.min(to.timeS(), endS);
      if (from.timeS() < clippedEndS && from.arrivalsPerSecond() + to.arrivalsPerSecond() > 0) {
        double slope =
            (to.arrivalsPerSecond() - from.arrivalsPerSecond()) / (to.timeS() - from.timeS());
        segments.add(new Segment(from.timeS(), clippedEndS, from.arrivalsPerSecond(), slope));
      }
    }
  }

  /** Returns whether the appended rates contain another arrival. */
  public boolean hasArrival() {
    for (Segment segment; (segment = segments.peek()) != null; segments.remove()) {
      if (isEven && segment.startS > burstEndS) {
        nextArea = 0;
      }
      burstEndS = segment.endS;
      if (nextArea < segment.getArea() - AREA_TOLERANCE) {
        return true;
      }
      nextArea = Math.max(0, nextArea - segment.getArea());
    }
    return false;
  }

  /** Returns the time of the next arrival, after {@link #hasArrival} returned true. */
  public double getDueS() {
    return segments.element().findTimeS(nextArea);
  }

  /** Returns the index of the next arrival. */
  public long getSequence() {
    return sequence;
  }

  public void removeArrival() {
    nextArea += drawGap();
    sequence++;
  }

  private double drawGap() {
    return isEven ? 1 : random.nextExponential();
  }
}
