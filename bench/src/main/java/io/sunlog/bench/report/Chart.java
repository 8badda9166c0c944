package io.sunlog.bench.report;

import io.sunlog.bench.report.Report.FaultReport;
import io.sunlog.bench.report.Report.PhaseReport;
import io.sunlog.bench.report.Report.RegionSecond;
import io.sunlog.bench.report.Report.Second;
import io.sunlog.bench.report.Report.TimelineEntry;
import io.sunlog.bench.statistics.Latency;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** An SVG chart of one latency percentile over time, with a line for each region. */
final class Chart {
  private static final List<String> COLORS =
      List.of(
          "#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#7f7f7f", "#000000");
  private static final double LEFT = 60;
  private static final double RIGHT = 1080;
  private static final double TOP = 24;
  private static final double BOTTOM = 324;
  private static final double CHARACTER_WIDTH = 7;

  /** The logarithmic axis runs from 0.1 ms to just above the client timeout. */
  private static final double MIN_MILLIS = 0.1;

  private static final double MAX_MILLIS = 20_000;

  private final Report report;
  private final double endSeconds;
  private final StringBuilder svg = new StringBuilder();

  private Chart(Report report) {
    this.report = report;
    PhaseReport last = report.phases().getLast();
    this.endSeconds = Math.max(0.001, last.startS() + last.durationS());
  }

  static String formatSvg(
      Report report,
      String title,
      Function<RegionSecond, Latency> selector,
      ToDoubleFunction<Latency> percentile) {
    Chart chart = new Chart(report);
    chart.drawPhases();
    chart.drawAxes();
    chart.drawFaults();
    chart.drawChanges();
    List<String> regions = List.copyOf(report.phases().getFirst().regions().keySet());
    for (int index = 0; index < regions.size(); index++) {
      chart.drawRegion(regions.get(index), index, selector, percentile);
    }
    return Markup.format(
            "<h2>%s</h2><svg viewBox=\"0 0 1200 350\" role=\"img\" aria-label=\"%s\">",
            title, title)
        + chart.svg
        + "</svg>\n";
  }

  private void drawPhases() {
    boolean shaded = false;
    for (PhaseReport phase : report.phases()) {
      double left = getX(phase.startS());
      double right = getX(phase.startS() + phase.durationS());
      drawBand(shaded ? "shaded" : "plain", left, right, phase.name());
      if (right - left > CHARACTER_WIDTH * phase.name().length()) {
        drawText("middle", (left + right) / 2, TOP - 8, phase.name());
      }
      shaded = !shaded;
    }
  }

  private void drawAxes() {
    for (int exponent = -1; exponent <= 4; exponent++) {
      BigDecimal millis = BigDecimal.ONE.scaleByPowerOfTen(exponent);
      double y = getY(millis.doubleValue());
      svg.append(Markup.format("<path class=\"grid\" d=\"M%.1f %.1fH%.1f\"/>", LEFT, y, RIGHT));
      drawText("end", LEFT - 6, y + 4, millis.toPlainString());
    }
    long step = Math.max(1, Math.round(Math.pow(10, Math.floor(Math.log10(endSeconds / 2)))));
    step *= endSeconds / (double) step > 12 ? 2 : 1;
    for (long second = 0; (double) second <= endSeconds; second += step) {
      drawText("middle", getX((double) second), BOTTOM + 18, second + " s");
    }
  }

  private void drawFaults() {
    for (FaultReport fault : report.faults()) {
      String label = fault.action() + " " + String.join(",", fault.targets());
      drawBand(
          "fault", getX(fault.atS()), Math.max(getX(fault.endS()), getX(fault.atS()) + 1), label);
      drawVerticalText("start", getX(fault.atS()) + 12, BOTTOM - 4, label);
    }
  }

  private void drawChanges() {
    for (TimelineEntry entry : report.timeline()) {
      if (entry.atS() < 0 || entry.atS() > endSeconds || entry.kind().equals("read_quorum")) {
        continue;
      }
      boolean quorum = entry.kind().equals("replication_quorum");
      double x = getX(entry.atS());
      svg.append(
          Markup.format(
              "<path class=\"%s\" d=\"M%.1f %.1fV%.1f\"/>",
              quorum ? "quorum" : "leader", x, TOP, BOTTOM));
      drawVerticalText(
          "end",
          x + (quorum ? -4 : 12),
          TOP + 4,
          quorum ? "w=" + entry.replicationQuorum() : entry.leader());
    }
  }

  private void drawRegion(
      String region,
      int index,
      Function<RegionSecond, Latency> selector,
      ToDoubleFunction<Latency> percentile) {
    StringBuilder path = new StringBuilder();
    boolean continuing = false;
    for (Second second : report.seconds()) {
      Latency latency = selector.apply(Objects.requireNonNull(second.regions().get(region)));
      if (latency.count() > 0) {
        double x = getX(second.atS() + second.durationS() / 2);
        path.append(
            Markup.format(
                "%s%.1f %.1fh0",
                continuing ? "L" : "M", x, getY(percentile.applyAsDouble(latency))));
      }
      continuing = latency.count() > 0;
    }
    double legendY = TOP + 10 + 18 * index;
    path.append(Markup.format("M%.1f %.1fh14", RIGHT + 10, legendY));
    svg.append(
        Markup.format(
            "<path class=\"series\" stroke=\"%s\" d=\"%s\"><title>%s</title></path>",
            COLORS.get(index % COLORS.size()), path.toString(), region));
    drawText("start", RIGHT + 30, legendY + 4, region);
  }

  private void drawBand(String styleClass, double left, double right, String title) {
    svg.append(
        Markup.format(
            "<rect class=\"%s\" x=\"%.1f\" y=\"%.1f\" width=\"%.1f\""
                + " height=\"%.1f\"><title>%s</title></rect>",
            styleClass, left, TOP, right - left, BOTTOM - TOP, title));
  }

  private void drawText(String anchor, double x, double y, String text) {
    svg.append(
        Markup.format(
            "<text text-anchor=\"%s\" x=\"%.1f\" y=\"%.1f\">%s</text>", anchor, x, y, text));
  }

  private void drawVerticalText(String anchor, double x, double y, String text) {
    svg.append(
        Markup.format(
            "<text text-anchor=\"%s\" transform=\"translate(%.1f %.1f) rotate(-90)\">%s</text>",
            anchor, x, y, text));
  }

  private double getX(double seconds) {
    return LEFT + (RIGHT - LEFT) * Math.clamp(seconds / endSeconds, 0, 1);
  }

  private static double getY(double millis) {
    double position = Math.log(Math.clamp(millis, MIN_MILLIS, MAX_MILLIS) / MIN_MILLIS);
    return BOTTOM - (BOTTOM - TOP) * position / Math.log(MAX_MILLIS / MIN_MILLIS);
  }
}
