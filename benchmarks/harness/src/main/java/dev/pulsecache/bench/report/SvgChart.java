package dev.pulsecache.bench.report;

import com.google.errorprone.annotations.FormatMethod;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A line chart as a stand-alone SVG element. The x axis is linear and starts at zero. */
final class SvgChart {
  /** Distinguishable with the common color vision deficiencies. */
  static final List<String> COLORS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");

  private static final int DEFAULT_WIDTH = 960;
  private static final int LEFT = 56;
  private static final int RIGHT_MARGIN = 24;
  private static final int LEGEND_ITEM_WIDTH = 150;
  private static final int LEGEND_ROW_HEIGHT = 18;
  private static final int TOP = 34;
  private static final int MAX_LABELED_INTERVAL_COUNT = 20;
  private static final int MAX_MARKED_POINT_COUNT = 40;

  record Point(double x, double y) {}

  enum LineStyle {
    SOLID,
    DASHED
  }

  private record Series(String name, String color, LineStyle style, List<List<Point>> segments) {}

  private record Interval(double start, double end, String label, String tooltip) {}

  private record Axis(boolean isLogarithmic, List<Double> ticks) {
    static Axis createLinear(double max) {
      double end = max > 0 ? max : 1;
      double magnitude = Math.pow(10, Math.floor(Math.log10(end)));
      double step = magnitude / (end / magnitude < 2 ? 5 : end / magnitude < 4 ? 2 : 1);
      return new Axis(
          false,
          IntStream.rangeClosed(0, (int) Math.ceil(end / step))
              .mapToObj(index -> index * step)
              .toList());
    }

    static Axis createLogarithmic(double min, double max) {
      return new Axis(
          true,
          IntStream.rangeClosed(
                  (int) Math.floor(Math.log10(min)), (int) Math.floor(Math.log10(max)) + 1)
              .mapToObj(exponent -> Math.pow(10, exponent))
              .toList());
    }

    double toPixel(double value, int startPixel, int endPixel) {
      double share =
          isLogarithmic
              ? Math.log(value / ticks.getFirst()) / Math.log(ticks.getLast() / ticks.getFirst())
              : value / ticks.getLast();
      return startPixel + Math.clamp(share, 0, 1) * (endPixel - startPixel);
    }
  }

  private final String title;
  private final String xLabel;
  private final boolean isLogarithmic;
  private final int bottom;
  private final List<Series> series = new ArrayList<>();
  private final List<Interval> intervals = new ArrayList<>();
  private final StringBuilder svg = new StringBuilder();
  private double maxX;
  private int right;

  SvgChart(String title, String xLabel, boolean isLogarithmic, int plotHeight) {
    this.title = title;
    this.xLabel = xLabel;
    this.isLogarithmic = isLogarithmic;
    this.bottom = TOP + plotHeight;
  }

  static String escapeText(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }

  /** In a logarithmic chart, a point at zero is a gap in the line. */
  void addSeries(String name, String color, LineStyle style, Stream<Point> points) {
    List<Point> allPoints = points.toList();
    allPoints.forEach(point -> maxX = Math.max(maxX, point.x));
    List<List<Point>> segments = new ArrayList<>(List.of(new ArrayList<>()));
    for (Point point : allPoints) {
      if (!isLogarithmic || point.y > 0) {
        segments.getLast().add(point);
      } else {
        segments.add(new ArrayList<>());
      }
    }
    series.add(new Series(name, color, style, segments));
  }

  /** Shades a range of x. */
  void addInterval(double start, double end, String label, String tooltip) {
    intervals.add(new Interval(start, end, label, tooltip));
  }

  String renderSvg() {
    return renderSvg(DEFAULT_WIDTH);
  }

  String renderSvg(int width) {
    right = width - RIGHT_MARGIN;
    int legendColumnCount = (right - LEFT) / LEGEND_ITEM_WIDTH;
    int legendTop = bottom + 50;
    List<Point> points =
        series.stream().flatMap(line -> line.segments.stream()).flatMap(List::stream).toList();
    double maxY = points.stream().mapToDouble(Point::y).max().orElse(1);
    Axis xAxis = Axis.createLinear(maxX);
    Axis yAxis =
        isLogarithmic
            ? Axis.createLogarithmic(points.stream().mapToDouble(Point::y).min().orElse(1), maxY)
            : Axis.createLinear(maxY);
    svg.setLength(0);
    appendElement(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' role='img' font-family='sans-serif' font-size='12' fill='#333'>",
        width, legendTop + LEGEND_ROW_HEIGHT * Math.ceilDiv(series.size(), legendColumnCount));
    appendElement("<rect width='100%%' height='100%%' fill='white'/>");
    appendElement(
        "<text x='%d' y='20' font-size='14' font-weight='bold'>%s</text>", LEFT, escapeText(title));
    appendGrid(xAxis, yAxis);
    intervals.forEach(interval -> appendInterval(interval, xAxis));
    for (int index = 0; index < series.size(); index++) {
      var legend =
          new Point(
              LEFT + (right - LEFT) * (double) (index % legendColumnCount) / legendColumnCount,
              legendTop + LEGEND_ROW_HEIGHT * Math.floorDiv(index, legendColumnCount));
      appendSeries(series.get(index), legend, xAxis, yAxis);
    }
    return svg + "</svg>\n";
  }

  private void appendGrid(Axis xAxis, Axis yAxis) {
    var format = new DecimalFormat("#,##0.###", DecimalFormatSymbols.getInstance(Locale.ROOT));
    for (double tick : xAxis.ticks) {
      double x = xAxis.toPixel(tick, LEFT, right);
      appendElement("<path d='M%.1f %dV%d' stroke='#eee'/>", x, TOP, bottom);
      appendElement(
          "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
          x, bottom + 16, format.format(tick));
    }
    for (double tick : yAxis.ticks) {
      double y = yAxis.toPixel(tick, bottom, TOP);
      appendElement("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y, right);
      appendElement(
          "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
          LEFT - 8, y + 4, format.format(tick));
    }
    appendElement(
        "<text x='%d' y='%d' text-anchor='middle'>%s</text>",
        (LEFT + right) / 2, bottom + 34, escapeText(xLabel));
  }

  private void appendInterval(Interval interval, Axis xAxis) {
    double x = xAxis.toPixel(interval.start, LEFT, right);
    double width = Math.max(1.5, xAxis.toPixel(Math.min(interval.end, maxX), LEFT, right) - x);
    appendElement(
        "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#e69f00' opacity='.2'><title>%s</title></rect>",
        x, TOP, width, bottom - TOP, escapeText(interval.tooltip));
    if (intervals.size() <= MAX_LABELED_INTERVAL_COUNT) {
      appendElement(
          "<text transform='translate(%.1f %d) rotate(-90)' text-anchor='end' font-size='11' fill='#7a5400'>%s</text>",
          x - 3, TOP + 2, escapeText(interval.label));
    }
  }

  private void appendSeries(Series line, Point legend, Axis xAxis, Axis yAxis) {
    var coordinates = new StringBuilder();
    boolean hasFewPoints =
        line.segments.stream().mapToInt(List::size).sum() < MAX_MARKED_POINT_COUNT;
    for (List<Point> segment : line.segments) {
      String command = "M";
      for (Point point : segment) {
        double x = xAxis.toPixel(point.x, LEFT, right);
        double y = yAxis.toPixel(point.y, bottom, TOP);
        coordinates.append(String.format(Locale.ROOT, "%s%.1f %.1f", command, x, y));
        command = "L";
        if (hasFewPoints || segment.size() == 1) {
          appendElement("<circle cx='%.1f' cy='%.1f' r='2.5' fill='%s'/>", x, y, line.color);
        }
      }
    }
    appendElement(
        "<g fill='none' stroke='%s' stroke-width='1.5' stroke-linejoin='round' stroke-dasharray='%s'><path d='%s'/><path d='M%.0f %.0fh22'/></g>",
        line.color,
        line.style == LineStyle.DASHED ? "4 3" : "none",
        coordinates,
        legend.x,
        legend.y);
    appendElement(
        "<text x='%.0f' y='%.0f'>%s</text>", legend.x + 28, legend.y + 4, escapeText(line.name));
  }

  @FormatMethod
  private void appendElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
