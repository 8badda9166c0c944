package io.sunlog.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs the command in a JVM of its own, for tests that send it a signal. */
public final class CommandProcesses {
  private CommandProcesses() {}

  public static ProcessBuilder createProcessBuilder(List<String> arguments, String... jvmOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx256m", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(jvmOptions));
    command.add(SunlogCommand.class.getName());
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }
}
