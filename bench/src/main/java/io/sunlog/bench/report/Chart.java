package io.sunlog.bench.report;

import io.sunlog.bench.report.Report.FaultReport;
import io.sunlog.bench.report.Report.PhaseReport;
import io.sunlog.bench.report.Report.Second;
import io.sunlog.bench.report.Report.TimelineEntry;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An SVG chart of latencies over a run, with its phases, faults, leaders and quorums. */
final class Chart {
  static final String STYLE =
      """
      text { font-size: 12px; fill: #333 }
      path { fill: none }
      .plain { fill: #fff } .shaded { fill: #f4f4f4 } .fault { fill: #d00; opacity: .12 }
      .grid { stroke: #ddd } .leader { stroke: #333 } .quorum { stroke: #73c; stroke-dasharray: 4 3 }
      .series { stroke-width: 1.6; stroke-linecap: round; stroke-linejoin: round }
      """;

  private static final List<String> COLORS =
      List.of(
          "#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#7f7f7f", "#000000");
  private static final double LEFT = 60;
  private static final double RIGHT = 1080;
  private static final double TOP = 24;
  private static final double BOTTOM = 324;
  private static final double CHARACTER_WIDTH = 7;

  /** The highest ratio of the axis limits at which 2 and 5 get grid lines too. */
  private static final double MAX_FINE_GRID_RATIO = 5000;

  private final Report report;
  private final double endSeconds;
  private final double minMillis;
  private final double maxMillis;
  private final StringBuilder svg = new StringBuilder();
  private int seriesCount;

  /** The logarithmic axis runs from {@code minMillis} to {@code maxMillis}. */
  Chart(Report report, double minMillis, double maxMillis) {
    this.report = report;
    this.minMillis = minMillis;
    this.maxMillis = maxMillis;
    PhaseReport last = report.phases().getLast();
    this.endSeconds = Math.max(0.001, last.startS() + last.durationS());
    drawPhases();
    drawAxes();
    drawFaults();
    drawChanges();
  }

  /** Returns the {@code svg} element, with the markup {@code prologue} before the drawing. */
  String formatSvg(String title, String prologue) {
    return Markup.format(
            "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 1200 350\" role=\"img\""
                + " aria-label=\"%s\">",
            title)
        + prologue
        + svg
        + "</svg>\n";
  }

  /** Draws a line and its legend. The line has a gap where {@code getMillis} returns null. */
  void drawSeries(
      String label, List<Second> seconds, Function<Second, @Nullable Double> getMillis) {
    SeriesPath path = new SeriesPath();
    for (Second second : seconds) {
      Double millis = getMillis.apply(second);
      if (millis == null) {
        path.endLine();
      } else {
        path.addPoint(getX(second.atS() + second.durationS() / 2), getY(millis));
      }
    }
    double legendY = TOP + 10 + 18 * seriesCount;
    path.endLine();
    path.addPoint(RIGHT + 10, legendY);
    path.addPoint(RIGHT + 24, legendY);
    svg.append(
        Markup.format(
            "<path class=\"series\" stroke=\"%s\" d=\"%s\"><title>%s</title></path>",
            COLORS.get(seriesCount++ % COLORS.size()), path.formatData(), label));
    drawText("start", RIGHT + 30, legendY + 4, label);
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
    List<Integer> multiples =
        maxMillis / minMillis > MAX_FINE_GRID_RATIO ? List.of(1) : List.of(1, 2, 5);
    for (int exponent = -1; exponent <= 4; exponent++) {
      for (int multiple : multiples) {
        drawGridLine(BigDecimal.valueOf(multiple).scaleByPowerOfTen(exponent));
      }
    }
    drawText("end", LEFT - 6, TOP - 12, "ms");
    long step = Math.max(1, Math.round(Math.pow(10, Math.floor(Math.log10(endSeconds / 2)))));
    step *= endSeconds / (double) step > 12 ? 2 : 1;
    for (long second = 0; (double) second <= endSeconds; second += step) {
      drawText("middle", getX((double) second), BOTTOM + 18, second + " s");
    }
  }

  private void drawGridLine(BigDecimal millis) {
    if (millis.doubleValue() >= minMillis && millis.doubleValue() <= maxMillis) {
      double y = getY(millis.doubleValue());
      svg.append(Markup.format("<path class=\"grid\" d=\"M%.1f %.1fH%.1f\"/>", LEFT, y, RIGHT));
      drawText("end", LEFT - 6, y + 4, millis.toPlainString());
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

  private double getY(double millis) {
    double position = Math.log(Math.clamp(millis, minMillis, maxMillis) / minMillis);
    return BOTTOM - (BOTTOM - TOP) * position / Math.log(maxMillis / minMillis);
  }
}
