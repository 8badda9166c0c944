package io.sunlog.cli.inventory;

import io.sunlog.api.v1.ExecuteTransactionRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.WriteOptions;
import io.sunlog.server.http.JsonRequestReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code sunlog transaction}. */
@Command(name = "transaction", description = "Execute up to 100 writes on any events, all or none.")
public final class TransactionCommand implements Callable<Integer> {
  private static final int MAX_FILE_BYTES = 4 << 20;

  @Parameters(
      index = "0",
      paramLabel = "FILE",
      description =
          "JSON, or - for standard input: {\"writes\": [{\"operation\": \"create_hold\","
              + " \"event_id\": ...}]}")
  private String file = "";

  @Mixin private RemoteOptions remote = new RemoteOptions();
  @Mixin private WriteOptions write = new WriteOptions();

  @Override
  public Integer call() throws IOException {
    var transaction = ExecuteTransactionRequest.newBuilder();
    try {
      JsonRequestReader.readBody(readFile(), transaction);
    } catch (IllegalArgumentException malformed) {
      throw remote.createUsageError(file + ": " + malformed.getMessage());
    }
    if (!transaction.getClientId().isEmpty() || transaction.getSequence() != 0) {
      throw remote.createUsageError(
          file + ": give client_id and sequence as --client-id and --sequence");
    }
    write.runWrite(
        remote,
        Request.newBuilder().setExecuteTransaction(transaction),
        TransactionCommand::formatResults);
    return 0;
  }

  private byte[] readFile() throws IOException {
    try (InputStream input = file.equals("-") ? System.in : Files.newInputStream(Path.of(file))) {
      byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
      if (content.length > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(
            "the file must have at most " + MAX_FILE_BYTES + " bytes");
      }
      return content;
    }
  }

  static String formatResults(Response response) {
    return response.getTransactionResult().getResultsList().stream()
        .map(TransactionCommand::formatResult)
        .collect(Collectors.joining(System.lineSeparator()));
  }

  private static String formatResult(Response result) {
    return switch (result.getResultCase()) {
      case HOLD_RESULT -> InventoryText.formatHoldResult(result);
      case ORDER_RESULT -> InventoryText.formatOrderResult(result);
      case REFUND_RESULT -> InventoryText.formatRefundResult(result);
      case EXCHANGE_RESULT -> InventoryText.formatExchangeResult(result);
      case TRANSFER_RESULT -> InventoryText.formatTransferResult(result);
      case CHECK_IN_RESULT -> InventoryText.formatCheckInResult(result);
      case BLOCK_RESULT -> InventoryText.formatBlockResult(result);
      default -> InventoryText.formatAcknowledgement(result);
    };
  }
}
