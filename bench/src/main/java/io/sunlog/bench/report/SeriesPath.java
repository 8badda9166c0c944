package io.sunlog.bench.report;

/** Builds short SVG path data: relative whole pixels, and one command for a horizontal run. */
final class SeriesPath {
  private final StringBuilder data = new StringBuilder();
  private boolean lineOpen;
  private long lastX;
  private long lastY;
  private long pendingWidth;

  void addPoint(double x, double y) {
    long roundedX = Math.round(x);
    long roundedY = Math.round(y);
    if (!lineOpen) {
      // The segment of length 0 makes a single point visible.
      data.append('M').append(roundedX).append(' ').append(roundedY).append("h0");
    } else if (roundedY == lastY) {
      pendingWidth += roundedX - lastX;
    } else {
      flushHorizontalRun();
      data.append('l').append(roundedX - lastX).append(' ').append(roundedY - lastY);
    }
    lineOpen = true;
    lastX = roundedX;
    lastY = roundedY;
  }

  /** Makes the next point start a new line. */
  void endLine() {
    flushHorizontalRun();
    lineOpen = false;
  }

  String formatData() {
    flushHorizontalRun();
    return data.toString();
  }

  private void flushHorizontalRun() {
    if (pendingWidth != 0) {
      data.append('h').append(pendingWidth);
      pendingWidth = 0;
    }
  }
}
