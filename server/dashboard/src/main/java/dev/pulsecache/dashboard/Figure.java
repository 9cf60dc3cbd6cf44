package dev.pulsecache.dashboard;

/**
 * A time series, reduced to the labels that the page distinguishes.
 *
 * @param endpoint empty for a figure of a whole process. All shards are the service {@link #STORE}.
 * @param name the metric, and after a colon its status, reason, mode, holder or bucket limit
 */
record Figure(String endpoint, String name, boolean isCounter) {
  static final String STORE = "$store";

  static Figure of(MetricSeries series) {
    String endpoint = series.getLabel("endpoint");
    String qualifier =
        series.getLabel("status")
            + series.getLabel("reason")
            + series.getLabel("mode")
            + series.getLabel("holder")
            + series.getLabel("le");
    return new Figure(
        endpoint.startsWith(STORE) ? STORE + endpoint.substring(endpoint.indexOf('.')) : endpoint,
        qualifier.isEmpty() ? series.name() : series.name() + ":" + qualifier,
        series.isCounter());
  }
}
