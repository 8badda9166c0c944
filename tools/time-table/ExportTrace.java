import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.zip.GZIPOutputStream;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/**
 * Converts a replica's recording for time_table.py: {@code java ExportTrace.java RECORDING
 * OUTPUT.csv.gz}. It keeps every status, and the other events of the first 2 s of each 7 s.
 */
final class ExportTrace {
  private static final long PERIOD_MICROS = 7_000_000;
  private static final long WINDOW_MICROS = 2_000_000;

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 2) {
      System.err.println("usage: java ExportTrace.java RECORDING OUTPUT.csv.gz");
      System.exit(2);
    }
    try (RecordingFile recording = new RecordingFile(Path.of(arguments[0]));
        PrintStream output =
            new PrintStream(new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[1]))))) {
      while (recording.hasMoreEvents()) {
        RecordedEvent event = recording.readEvent();
        if (event.getEventType().getName().equals("sunlog.WriteStage")) {
          writeEvent(event, output);
        }
      }
    }
  }

  private static void writeEvent(RecordedEvent event, PrintStream output) {
    long micros = ChronoUnit.MICROS.between(Instant.EPOCH, event.getStartTime());
    String stage = event.getString("stage");
    if (stage.equals("STATUS") || micros % PERIOD_MICROS < WINDOW_MICROS) {
      output.println(
          "%d,%s,%d,%d,%d"
              .formatted(
                  micros,
                  stage,
                  event.getInt("peer"),
                  event.getLong("value"),
                  event.getLong("detail")));
    }
  }
}
