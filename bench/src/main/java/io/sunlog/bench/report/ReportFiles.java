package io.sunlog.bench.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.sunlog.bench.report.Report.RegionSecond;
import io.sunlog.bench.statistics.Latency;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes {@code report.json} and the self-contained {@code report.html}. */
public final class ReportFiles {
  public static final String JSON_FILE_NAME = "report.json";
  public static final String HTML_FILE_NAME = "report.html";

  private static final String HEAD =
      """
      <!DOCTYPE html>
      <html lang="en"><head><meta charset="utf-8"><title>sunlog benchmark</title>
      <meta name="viewport" content="width=device-width">
      <style>
      body { font: 15px system-ui, sans-serif; max-width: 1200px; margin: 2em auto; padding: 0 1em }
      h2 { font-size: 1.1em; margin: 1.5em 0 .4em }
      table { border-collapse: collapse; font-variant-numeric: tabular-nums }
      th, td { padding: .2em .7em; border-bottom: 1px solid #ddd; text-align: left }
      text { font-size: 12px; fill: #333 }
      path { fill: none }
      .plain { fill: #fff } .shaded { fill: #f4f4f4 } .fault { fill: #d00; opacity: .12 }
      .grid { stroke: #ddd } .leader { stroke: #333 } .quorum { stroke: #73c; stroke-dasharray: 4 3 }
      .series { stroke-width: 1.6; stroke-linecap: round; stroke-linejoin: round }
      </style></head><body>
      """;

  private ReportFiles() {}

  public static void writeFiles(Report report, Path directory) throws IOException {
    new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .writerWithDefaultPrettyPrinter()
        .writeValue(directory.resolve(JSON_FILE_NAME).toFile(), report);
    Files.writeString(directory.resolve(HTML_FILE_NAME), formatHtml(report));
  }

  private static String formatHtml(Report report) {
    Report.Parameters parameters = report.parameters();
    StringBuilder html = new StringBuilder(HEAD);
    html.append(Markup.format("<h1>%s on %s</h1>", parameters.workload(), parameters.cluster()));
    html.append(
        Markup.format(
            "<p>Target %s, API %s, %d clients, seed %d, time scale %s, rate scale %s, settings"
                + " %s</p><ul>",
            parameters.target(),
            parameters.api(),
            parameters.clients(),
            parameters.seed(),
            parameters.timeScale(),
            parameters.rateScale(),
            parameters.settings().toString()));
    Summary.createVerdict(report).forEach(line -> html.append(Markup.format("<li>%s</li>", line)));
    html.append("</ul>\n<p>Latencies are in milliseconds. Solid lines mark a new leader, dashed")
        .append(" lines a new replication quorum, and red bands a fault.</p>\n");
    appendTable(html, "Sales: the home region's writes", Summary.createSaleTable(report));
    html.append(Chart.formatSvg(report, "Write p99", RegionSecond::writes, Latency::p99Ms));
    html.append(Chart.formatSvg(report, "Read p99", RegionSecond::reads, Latency::p99Ms));
    html.append(Chart.formatSvg(report, "Write median", RegionSecond::writes, Latency::p50Ms));
    html.append(Chart.formatSvg(report, "Read median", RegionSecond::reads, Latency::p50Ms));
    appendTable(html, "Phases", Summary.createPhaseTable(report));
    appendTable(html, "Handoffs", Summary.createHandoffTable(report));
    appendTable(html, "Faults", Summary.createFaultTable(report));
    appendTable(html, "Regions", Summary.createRegionTable(report));
    appendTable(html, "Leader and quorum changes", Summary.createTimelineTable(report));
    return html.append("</body></html>\n").toString();
  }

  private static void appendTable(StringBuilder html, String title, Table table) {
    if (!table.rows().isEmpty()) {
      html.append(Markup.format("<h2>%s</h2>", title)).append(table.formatHtml());
    }
  }
}
