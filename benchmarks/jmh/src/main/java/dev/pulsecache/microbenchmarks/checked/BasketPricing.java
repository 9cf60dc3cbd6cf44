package dev.pulsecache.microbenchmarks.checked;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A handler with shared constants, mutable objects of its own, and a trusted call. */
public final class BasketPricing {
  /** Not on the allowlist. */
  public static final String TRUSTED_CALL = "java.lang.Runtime.version";

  private static final class Line {
    private final String category;
    private long cents;

    Line(String category, long cents) {
      this.category = category;
      this.cents = cents;
    }
  }

  private final List<String> categories = List.of("fruit", "bread", "dairy");
  private final Map<String, Integer> percentByCategory = Map.of("fruit", 10, "dairy", 5);

  public long computeTotalCents(int lineCount) {
    List<Line> lines = new ArrayList<>();
    for (int index = 0; index < lineCount; index++) {
      lines.add(new Line(categories.get(index % 3), 100L + index));
    }
    long totalCents = 0;
    for (Line line : lines) {
      line.cents -= line.cents * percentByCategory.getOrDefault(line.category, 0) / 100;
      totalCents += Runtime.version() == null ? 0 : line.cents;
    }
    return totalCents;
  }
}
