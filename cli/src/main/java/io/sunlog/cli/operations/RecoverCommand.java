package io.sunlog.cli.operations;

import io.sunlog.api.v1.RecoveryReport;
import io.sunlog.cli.remote.RemoteOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sunlog recover}. */
@Command(
    name = "recover",
    description = {
      "Restore service after more disks were lost than the cluster tolerates.",
      "Prints what may be lost, and acts only with --confirm."
    })
public final class RecoverCommand implements Callable<Integer> {
  @Option(names = "--confirm", description = "Accept the possible loss, and recover.")
  private boolean confirm;

  @Mixin private RemoteOptions remote = new RemoteOptions();

  @Override
  public Integer call() throws IOException {
    remote.runOperation(
        client -> client.getAdmin().recoverCluster(confirm).join(), this::formatReport);
    return 0;
  }

  private String formatReport(RecoveryReport report) {
    String text = report.getText().stripTrailing();
    return confirm
        ? text
        : "%s%nNothing was changed: recover acts only with --confirm.".formatted(text);
  }
}
