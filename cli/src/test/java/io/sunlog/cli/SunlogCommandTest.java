package io.sunlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class SunlogCommandTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();

  @TempDir Path directory;

  private int runCommand(String commandLine) {
    String[] arguments =
        Stream.of(commandLine.split(" ", -1))
            .map(word -> word.replace("DIR", directory.toString()))
            .toArray(String[]::new);
    return SunlogCommand.createCommandLine(arguments)
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(errors))
        .execute(arguments);
  }

  private static Stream<CommandLine> listCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(SunlogCommandTest::listCommands));
  }

  @Test
  void everyCommandHasHelp() {
    for (CommandLine command : listCommands(SunlogCommand.createCommandLine()).toList()) {
      String name = command.getCommandSpec().qualifiedName();
      assertThat(runCommand((name + " --help").substring("sunlog ".length()))).as(name).isZero();
      assertThat(output.toString()).contains("Usage: " + name);
    }
  }

  /** WRONG-414. */
  @ParameterizedTest
  @CsvSource({"--stream=cart, --stream", "--json, --json", "--dir=DIR, --dir"})
  void optionBeforeASubcommandIsAUsageError(String option, String name) {
    assertThat(runCommand("log " + option + " append x --dir=DIR")).isEqualTo(2);
    assertThat(errors.toString()).contains(name + " is an option of 'sunlog log' here");
  }

  @Test
  void everyCommandWithJsonPrintsAUsageErrorAsJson() {
    for (CommandLine command : listCommands(SunlogCommand.createCommandLine()).toList()) {
      String name = command.getCommandSpec().qualifiedName();
      output.getBuffer().setLength(0);

      assertThat(runCommand((name + " --typo --json").substring("sunlog ".length()))).isEqualTo(2);

      if (command.getCommandSpec().findOption("--json") == null) {
        assertThat(output.toString()).as(name).isEmpty();
      } else {
        assertThat(output.toString())
            .as(name)
            .hasLineCount(1)
            .startsWith("{\"outcome\":\"invalid\"");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "TRUE, 1", "false, 0"})
  void usageErrorFollowsTheValueOfTheJsonOption(String value, int lineCount) {
    assertThat(runCommand("event list --typo --json=" + value)).isEqualTo(2);
    assertThat(output.toString().lines())
        .hasSize(lineCount)
        .allMatch(line -> line.startsWith("{\"outcome\":\"invalid\""));
  }

  @Test
  void failureOfALocalCommandIsPrintedAsJson() {
    assertThat(runCommand("cluster down --dir DIR --json")).isOne();
    assertThat(output.toString()).hasLineCount(1).contains("command_failed", "holds no cluster");
  }

  @Test
  void rootHelpListsEverySubcommand() {
    assertThat(runCommand("--help")).isZero();
    assertThat(output.toString()).contains("bench-merge", "serve", "order");
  }

  @Test
  void onlyTheNamedSubcommandIsLoaded() {
    assertThat(SunlogCommand.createCommandLine("serve", "--help").getSubcommands())
        .containsOnlyKeys("serve");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster                                       | 2 | Missing required subcommand
          stauts --dir DIR                              | 2 | did you mean 'status'
          cluster status                                | 2 | index 1: 'status' (see
          status --endpoint a                           | 2 | did you mean '--endpoints'
          order list e --buyer Zo\uFFFD --dir DIR       | 2 | character encoding
          cluster fault --dir DIR explode leader        | 2 | explode
          cluster fault --dir DIR kill                  | 2 | needs at least one target
          cluster fault --dir DIR heal leader           | 2 | takes no target
          cluster fault --dir DIR cut leader            | 2 | needs --peers
          cluster fault --dir DIR delay leader          | 2 | needs --extra-ms
          cluster fault --dir DIR kill leader --one-way | 2 | does not take --one-way
          cluster down --dir DIR                        | 1 | holds no cluster
          cluster up --dir DIR --set controller         | 2 | KEY=VALUE
          cluster up --dir DIR --topology DIR/none.yaml | 1 | none.yaml: no such file
          cluster up --dir DIR --base-port 65500        | 1 | but is 65500
          cluster up --dir DIR --set leader=atlantis    | 1 | atlantis
          serve --config DIR/none.yaml                  | 1 | none.yaml
          """)
  void aFailureIsOneLine(String commandLine, int expectedExitCode, String expectedMessage) {
    assertThat(runCommand(commandLine)).isEqualTo(expectedExitCode);
    assertThat(errors.toString()).startsWith("sunlog: ").contains(expectedMessage).hasLineCount(1);
    assertThat(output.toString()).isEmpty();
  }
}
