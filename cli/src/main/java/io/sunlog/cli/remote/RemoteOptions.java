package io.sunlog.cli.remote;

import io.sunlog.api.v1.Response;
import io.sunlog.bench.cluster.ClusterFile;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.SunlogException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options of every command that calls a cluster, as a picocli mixin. */
@Command(sortOptions = false)
public final class RemoteOptions {
  private static final double MAX_TIMEOUT_SECONDS = 86_400;

  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(names = "--dir", paramLabel = "D", description = "The directory of a local cluster.")
  private @Nullable Path directory;

  @Option(
      names = "--endpoints",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The gRPC addresses of the replicas.")
  private @Nullable List<String> endpoints;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for a result. Default: 15.")
  private double timeoutSeconds = 15;

  @Mixin private CredentialOptions credentials = new CredentialOptions();
  @Mixin private JsonOutput json = new JsonOutput();
  private @Nullable Response printedResponse;
  private @Nullable ShutdownHook interruptHook;

  public boolean isJson() {
    return json.isEnabled();
  }

  /** Returns whether {@code --dir} or {@code --endpoints} is given. */
  public boolean namesCluster() {
    return directory != null || endpoints != null;
  }

  public PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }

  public Duration getTimeout() {
    if (!(timeoutSeconds >= 0.001 && timeoutSeconds <= MAX_TIMEOUT_SECONDS)) {
      throw createUsageError("--timeout " + timeoutSeconds + " must be from 0.001 to 86400");
    }
    return Duration.ofMillis((long) (timeoutSeconds * 1000));
  }

  /** Returns an exception that ends the command with the exit code of a usage error. */
  public ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  /** Connects to the replicas that {@code --dir} or {@code --endpoints} names. */
  public SunlogClient connectClient() throws IOException {
    return SunlogClient.connect(
        new ClientOptions(getAddresses())
            .setTimeout(getTimeout())
            .setCredentials(
                directory == null
                    ? credentials.readCredentials()
                    : credentials.readLocalCredentials(directory)));
  }

  private List<String> getAddresses() throws IOException {
    if (directory != null && endpoints == null) {
      return ClusterFile.readRunningCluster(directory).replicas().stream()
          .map(ClusterFile.Replica::grpc)
          .toList();
    }
    if (endpoints != null && directory == null) {
      return endpoints;
    }
    throw createUsageError("give exactly one of --dir and --endpoints");
  }

  /** Connects, runs {@code operation}, and prints its result as {@link #printResult} does. */
  public <T> void runOperation(
      Function<SunlogClient, Result<T>> operation, Function<T, String> formatter)
      throws IOException {
    try (SunlogClient client = connectClient()) {
      printResult(operation.apply(client), formatter);
    }
  }

  /**
   * Prints the response as JSON, or its value as text. If the outcome is not ok it throws, after
   * printing the JSON.
   */
  public <T> void printResult(Result<T> result, Function<T, String> formatter) {
    printJsonOnce(result.response());
    T value = result.getValueOrThrow();
    if (!isJson()) {
      printLine(formatter.apply(value));
    }
  }

  /** With {@code --json}, prints the response that caused {@code failure}, if there is one. */
  public void printFailure(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SunlogException refusal) {
        printJsonOnce(refusal.getResponse());
        return;
      }
    }
  }

  private void printJsonOnce(Response response) {
    if (isJson() && !response.equals(printedResponse)) {
      printedResponse = response;
      printLine(ProtoJson.convertResponse(response).toString());
    }
  }

  /** Makes Ctrl-C print {@code message}, until {@link #clearInterruptMessage}. */
  void setInterruptMessage(String message) {
    interruptHook = new ShutdownHook(() -> System.err.println("sunlog: interrupted; " + message));
  }

  boolean hasInterruptMessage() {
    return interruptHook != null;
  }

  /** Call it once the command's result or error has been printed. */
  public void clearInterruptMessage() {
    if (interruptHook != null) {
      interruptHook.close();
      interruptHook = null;
    }
  }

  public void printLine(String line) {
    getOutput().println(line);
    getOutput().flush();
  }

  /** Prints {@code message} to standard error. */
  public void printWarning(String message) {
    spec.commandLine().getErr().println("sunlog: warning: " + message);
    spec.commandLine().getErr().flush();
  }
}
