package io.sunlog.cli;

import io.sunlog.cli.deployment.InitCommand;
import io.sunlog.cli.inventory.ChannelCommand;
import io.sunlog.cli.inventory.EventCommand;
import io.sunlog.cli.inventory.GroupCommand;
import io.sunlog.cli.inventory.HoldCommand;
import io.sunlog.cli.inventory.OrderCommand;
import io.sunlog.cli.inventory.SeatCommand;
import io.sunlog.cli.inventory.TransactionCommand;
import io.sunlog.cli.logging.NonBlockingOutput;
import io.sunlog.cli.operations.BackupCommand;
import io.sunlog.cli.operations.ControllerCommand;
import io.sunlog.cli.operations.LeaderCommand;
import io.sunlog.cli.operations.LogCommand;
import io.sunlog.cli.operations.QuorumCommand;
import io.sunlog.cli.operations.RecoverCommand;
import io.sunlog.cli.operations.RestoreCommand;
import io.sunlog.cli.operations.StatusCommand;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.node.transport.HostNameCache;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/**
 * The root command. Subcommands inherit {@code --help}, print through {@code
 * spec.commandLine().getOut()}, and fail by throwing an exception whose message is shown to the
 * user as one line.
 */
@Command(
    name = "sunlog",
    description = "A replicated log that retunes its leader, quorums and read strategy live.",
    synopsisSubcommandLabel = "COMMAND")
public final class SunlogCommand {
  private static final String DEBUG_VARIABLE = "SUNLOG_DEBUG";
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help and exit.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version and exit.")
  boolean versionRequested;

  private SunlogCommand() {}

  public static void main(String[] arguments) {
    HostNameCache.limitTimeToLive();
    if (arguments.length > 0 && List.of("serve", "gateway").contains(arguments[0])) {
      NonBlockingOutput.replaceStandardError();
    }
    reportFailedTraining();
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  /**
   * Returns the command tree. Its exit code is 2 for a usage error and 1 for any other failure. If
   * {@code arguments} start with a subcommand, the tree has only that one, which shortens the
   * start.
   */
  public static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new SunlogCommand());
    findSubcommands(arguments.length == 0 ? "" : arguments[0]).forEach(commandLine::addSubcommand);
    String version = SunlogCommand.class.getPackage().getImplementationVersion();
    commandLine.getCommandSpec().version("sunlog " + (version == null ? "development" : version));
    return commandLine
        // Unlike picocli's default, this writer reports the errors of System.out.
        .setOut(new PrintWriter(System.out, true, Charset.defaultCharset()))
        .setExecutionStrategy(SunlogCommand::executeAndCheckOutput)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .registerConverter(String.class, SunlogCommand::requireDecodedText)
        .setParameterExceptionHandler(SunlogCommand::reportUsageError)
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
  }

  private static int executeAndCheckOutput(CommandLine.ParseResult arguments) {
    CommandLine command = arguments.asCommandLineList().getLast();
    rejectOptionsOfParents(arguments, command);
    if (command.getParseResult().matchedOptionValue(JsonFailures.OPTION_NAME, false)) {
      JsonFailures.trackOutput(command);
    }
    int exitCode = new CommandLine.RunLast().execute(arguments);
    if (exitCode != CommandLine.ExitCode.OK || !command.getOut().checkError()) {
      return exitCode;
    }
    printError(
        command,
        "cannot write to standard output, so the output is incomplete; any change that the command"
            + " makes has taken effect");
    return CommandLine.ExitCode.SOFTWARE;
  }

  /** Only the last command runs, so it would ignore the options of the others. */
  private static void rejectOptionsOfParents(CommandLine.ParseResult arguments, CommandLine last) {
    for (var parent = arguments; parent.hasSubcommand(); parent = parent.subcommand()) {
      for (var option : parent.matchedOptions()) {
        if (!option.usageHelp() && !option.versionHelp()) {
          throw new ParameterException(
              last,
              "%s is an option of '%s' here; give the options of '%s' after that word"
                  .formatted(
                      option.longestName(),
                      parent.commandSpec().qualifiedName(),
                      last.getCommandName()));
        }
      }
    }
  }

  /** A replica's class path lacks the jars of other subcommands, so it loads only its own. */
  private static List<Class<?>> findSubcommands(String name) {
    if (hasName(ServeCommand.class, name)) {
      return List.of(ServeCommand.class);
    }
    if (hasName(GatewayCommand.class, name)) {
      return List.of(GatewayCommand.class);
    }
    List<Class<?>> subcommands =
        List.of(
            BenchCommand.class,
            BenchMergeCommand.class,
            BenchPlotCommand.class,
            CheckCommand.class,
            ClusterCommand.class,
            DemoCommand.class,
            InitCommand.class,
            OpenApiCommand.class,
            ServeCommand.class,
            GatewayCommand.class,
            SimulateCommand.class,
            StatusCommand.class,
            LeaderCommand.class,
            QuorumCommand.class,
            ControllerCommand.class,
            RecoverCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            LogCommand.class,
            EventCommand.class,
            SeatCommand.class,
            ChannelCommand.class,
            GroupCommand.class,
            HoldCommand.class,
            TransactionCommand.class,
            OrderCommand.class);
    List<Class<?>> named = subcommands.stream().filter(type -> hasName(type, name)).toList();
    return named.isEmpty() ? subcommands : named;
  }

  private static boolean hasName(Class<?> subcommand, String name) {
    return Objects.requireNonNull(subcommand.getAnnotation(Command.class)).name().equals(name);
  }

  /** The launcher sets the property if an earlier {@link StartTraining} has failed. */
  private static void reportFailedTraining() {
    String logFile = System.getProperty("sunlog.failedTrainingLog");
    if (logFile != null) {
      LoggerFactory.getLogger(SunlogCommand.class)
          .warn(
              "Replicas start more slowly, because the training of the class archive failed; read"
                  + " {}, and delete it to repeat the training",
              logFile);
    }
  }

  /** Java replaces undecodable bytes of an argument with U+FFFD, which would name another buyer. */
  private static String requireDecodedText(String argument) {
    if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw new CommandLine.TypeConversionException(
          "'%s' is not in the locale's character encoding, %s"
              .formatted(argument, System.getProperty("native.encoding")));
    }
    return argument;
  }

  private static int reportUsageError(ParameterException failure, String[] arguments) {
    CommandLine command = failure.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    String suggestion =
        failure instanceof CommandLine.UnmatchedArgumentException unmatched
            ? unmatched.getUnmatched().stream()
                .findFirst()
                .flatMap(argument -> Suggestions.findClosestName(command, argument))
                .map(closest -> "; did you mean '" + closest + "'?")
                .orElse("")
            : "";
    String message = describeFailure(failure) + suggestion + " (see '" + name + " --help')";
    JsonFailures.printUsageError(command, arguments, message);
    printError(command, message);
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception failure, CommandLine command) {
    if (System.getenv(DEBUG_VARIABLE) != null) {
      failure.printStackTrace(command.getErr());
    }
    List<RemoteOptions> remotes =
        command.getMixins().values().stream()
            .filter(RemoteOptions.class::isInstance)
            .map(RemoteOptions.class::cast)
            .toList();
    remotes.forEach(remote -> remote.printFailure(failure));
    String message = describeFailure(failure);
    JsonFailures.printFailure(command, failure, message);
    printError(command, message);
    remotes.forEach(RemoteOptions::clearInterruptMessage);
    return CommandLine.ExitCode.SOFTWARE;
  }

  private static void printError(CommandLine command, String message) {
    command.getErr().println("sunlog: " + message.strip().replaceAll("\\s*\\p{Cc}+\\s*", " "));
    command.getErr().flush();
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    String message = failure.getMessage();
    boolean isWrapper =
        failure instanceof ExecutionException
            || failure instanceof CompletionException
            || failure instanceof UncheckedIOException;
    if (cause != null && (message == null || (isWrapper && message.equals(cause.toString())))) {
      return describeFailure(cause);
    }
    return switch (failure) {
      case NoSuchFileException _ -> message + ": no such file or directory";
      case AccessDeniedException _ -> message + ": permission denied";
      case FileAlreadyExistsException _ -> message + ": a file with this name already exists";
      default -> message == null || message.isBlank() ? failure.toString() : message;
    };
  }
}
