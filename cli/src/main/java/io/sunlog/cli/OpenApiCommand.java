package io.sunlog.cli;

import io.sunlog.server.http.OpenApiDocument;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code sunlog openapi}. */
@Command(
    name = "openapi",
    description = "Print the OpenAPI document that servers return for /v1/openapi.json.")
@SuppressWarnings("NullAway.Init")
public final class OpenApiCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Override
  public void run() {
    spec.commandLine().getOut().append(OpenApiDocument.formatDocument()).flush();
  }
}
