package io.sunlog.cli;

import java.io.PrintWriter;
import java.io.StringWriter;

/** The result of a command that ran in this process. */
public record Execution(int exitCode, String output, String error) {
  public static Execution executeCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    int exitCode =
        SunlogCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(error))
            .execute(arguments);
    return new Execution(exitCode, output.toString(), error.toString());
  }
}
