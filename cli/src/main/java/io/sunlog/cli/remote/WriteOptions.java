package io.sunlog.cli.remote;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.Result;
import io.sunlog.client.Session;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.SunlogException;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that resend a write whose outcome was unknown, as a picocli mixin. */
public final class WriteOptions {
  @Option(
      names = "--client-id",
      paramLabel = "ID",
      description = "With --sequence: resend a write whose outcome was unknown.")
  private @Nullable String clientId;

  @Option(names = "--sequence", paramLabel = "N", description = "The sequence of that write.")
  private @Nullable Long sequence;

  private String resendArguments = "";
  private boolean submitted;

  /** Returns whether this run or an earlier one may have sent the write. */
  public boolean mayHaveEffect() {
    return submitted || isResend();
  }

  /** Returns whether the command may repeat a write that has taken effect. */
  public boolean isResend() {
    return clientId != null;
  }

  /** Makes the advice for a resend name {@code resolved} in place of the options {@code given}. */
  public void replaceResendArguments(String given, String resolved) {
    resendArguments = ", and with %s in place of %s".formatted(resolved, given);
  }

  /** Runs {@code write} and prints its result. If that is unknown, the error says how to resend. */
  public void runWrite(
      RemoteOptions remote, Request.Builder write, Function<Response, String> formatter)
      throws IOException {
    Request request = write.build();
    if (clientId != null && !clientId.isEmpty() && sequence != null && sequence >= 1) {
      request = new WriteIdentity(clientId, sequence, 0).applyTo(request);
    } else if (clientId != null || sequence != null) {
      throw remote.createUsageError("give both --client-id and a --sequence from 1, or neither");
    }
    try (SunlogClient client = remote.connectClient()) {
      executeWrite(remote, client.getDefaultSession(), request, formatter);
    }
  }

  private void printResult(
      RemoteOptions remote, Result<Response> result, Function<Response, String> formatter)
      throws IOException {
    try {
      remote.printResult(result, formatter);
    } catch (SunlogException failure) {
      Optional<WriteIdentity> identity = result.getWriteIdentity();
      if (!(result instanceof Result.Unknown<?>)
          || identity.isEmpty()
          || result.getReason().equals("session_expired")
          || result.getReason().equals("invalid_client_id")) {
        throw failure;
      }
      throw new IOException(failure.getMessage() + "; " + describeResend(identity.get()), failure);
    }
  }

  /**
   * Determines the write's identity before sending it, so that Ctrl-C can print it until the result
   * is printed.
   */
  private void executeWrite(
      RemoteOptions remote, Session session, Request request, Function<Response, String> formatter)
      throws IOException {
    WriteIdentity identity =
        clientId != null && sequence != null
            ? new WriteIdentity(clientId, sequence, 0)
            : new WriteIdentity(acquireClientId(remote, session), 1, 0);
    submitted = true;
    remote.setInterruptMessage(describeResend(identity));
    printResult(remote, session.executeRequest(request).join(), formatter);
    remote.clearInterruptMessage();
  }

  private static String acquireClientId(RemoteOptions remote, Session session) throws IOException {
    Result<String> result = session.acquireClientId().join();
    try {
      if (!(result instanceof Result.Ok<String>)) {
        remote.printResult(result, Function.identity());
      }
      return result.getValueOrThrow();
    } catch (SunlogException failure) {
      throw new IOException(failure.getMessage() + "; the write was not sent", failure);
    }
  }

  private String describeResend(WriteIdentity identity) {
    return "the write may take effect, so repeat the command with --client-id %s --sequence %d%s"
        .formatted(identity.clientId(), identity.sequence(), resendArguments);
  }
}
