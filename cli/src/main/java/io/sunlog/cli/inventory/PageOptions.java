package io.sunlog.cli.inventory;

import io.sunlog.cli.remote.TextTable;
import picocli.CommandLine.Option;

/** The paging options of a list, as a picocli mixin. */
final class PageOptions {
  @Option(names = "--limit", paramLabel = "N", description = "The page size. Default: 100.")
  int limit;

  @Option(names = "--page-token", paramLabel = "TOKEN", description = "Continue a list.")
  String pageToken = "";

  static String formatPage(TextTable table, String nextPageToken) {
    return nextPageToken.isEmpty()
        ? table.formatRows()
        : "%s%nNext page: --page-token %s"
            .formatted(table.formatRows(), TextTable.escapeText(nextPageToken));
  }
}
