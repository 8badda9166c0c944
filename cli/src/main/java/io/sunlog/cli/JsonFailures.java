package io.sunlog.cli;

import io.sunlog.api.v1.Response;
import io.sunlog.cli.remote.ProtoJson;
import io.sunlog.cli.remote.WriteOptions;
import io.sunlog.server.translation.Responses;
import java.io.PrintWriter;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import picocli.CommandLine;

/** With {@code --json}, prints the failure of any command that has printed nothing else. */
final class JsonFailures {
  static final String OPTION_NAME = "--json";

  private JsonFailures() {}

  /** Enables {@link #printFailure} for {@code command}. Call it before the execution. */
  static void trackOutput(CommandLine command) {
    command.setOut(new TrackingWriter(command.getOut()));
  }

  static void printFailure(CommandLine command, Exception failure, String message) {
    if (command.getOut() instanceof TrackingWriter output && !output.linePrinted) {
      printResponse(command, createResponse(command, failure, message));
    }
  }

  /** Searches {@code arguments}, because the parser may have stopped before {@code --json}. */
  static void printUsageError(CommandLine command, String[] arguments, String message) {
    if (command.getCommandSpec().findOption(OPTION_NAME) != null
        && Stream.of(arguments)
            .takeWhile(argument -> !argument.equals("--"))
            .anyMatch(argument -> argument.matches(OPTION_NAME + "(=(?i:true))?"))) {
      printResponse(command, Responses.createInvalid(Responses.INVALID_ARGUMENT, message));
    }
  }

  private static Response.Builder createResponse(
      CommandLine command, Exception failure, String message) {
    if (command.getMixins().values().stream()
        .anyMatch(mixin -> mixin instanceof WriteOptions write && !write.mayHaveEffect())) {
      return Responses.createInvalid(Responses.INVALID_ARGUMENT, message);
    }
    return Responses.createUnknown(
        failure instanceof TimeoutException ? Responses.TIMEOUT : "command_failed", message);
  }

  private static void printResponse(CommandLine command, Response.Builder response) {
    command.getOut().println(ProtoJson.convertResponse(response.build()));
    command.getOut().flush();
  }

  private static final class TrackingWriter extends PrintWriter {
    private volatile boolean linePrinted;

    TrackingWriter(PrintWriter output) {
      super(output, true);
    }

    /** Every other {@code println} calls this one. */
    @Override
    public void println() {
      linePrinted = true;
      super.println();
    }
  }
}
