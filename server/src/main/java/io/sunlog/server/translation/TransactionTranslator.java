package io.sunlog.server.translation;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.ExecuteTransactionRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.TransactionResult;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.Limits;
import io.sunlog.inventory.Result;
import java.util.ArrayList;
import java.util.List;

/** Converts transactions and their results. */
final class TransactionTranslator {
  private static final WriteIdentity NO_IDENTITY = new WriteIdentity("", 0, 0);

  private TransactionTranslator() {}

  static Command parseTransaction(ExecuteTransactionRequest transaction) {
    Limits.checkRange(
        "the number of writes", transaction.getWritesCount(), 1, Limits.MAX_TRANSACTION_WRITES);
    List<Command.EventCommand> writes = new ArrayList<>();
    for (Request write : transaction.getWritesList()) {
      try {
        writes.add(parseWrite(write));
      } catch (IllegalArgumentException invalid) {
        throw new IllegalArgumentException(
            "writes[" + writes.size() + "]: " + invalid.getMessage(), invalid);
      }
    }
    return new Command.Transaction(writes);
  }

  static ExecuteTransactionRequest.Builder formatTransaction(Command.Transaction transaction) {
    ExecuteTransactionRequest.Builder request = ExecuteTransactionRequest.newBuilder();
    transaction.writes().forEach(write -> request.addWrites(CommandFormatter.formatCommand(write)));
    return request;
  }

  static TransactionResult.Builder formatCommitted(long index, Result.Committed committed) {
    TransactionResult.Builder message = TransactionResult.newBuilder();
    committed
        .results()
        .forEach(item -> message.addResults(ResultTranslator.formatResult(index, item, 0)));
    return message;
  }

  static Response.Builder formatAborted(long index, Result.Aborted aborted) {
    Response.Builder response = ResultTranslator.formatResult(index, aborted.rejection(), 0);
    TransactionResult.Builder message =
        TransactionResult.newBuilder().setFailedWrite(aborted.failedWrite());
    if (response.hasOrder()) {
      message.setPurchasedOrder(response.getOrder());
    }
    return response.setTransactionResult(message);
  }

  private static Command.EventCommand parseWrite(Request write) {
    Command command =
        WriteIdentity.isWrite(write) && !write.hasExecuteTransaction()
            ? CommandTranslator.parseCommand(write)
            : null;
    if (command == null || !Command.Transaction.isAllowed(command)) {
      throw new IllegalArgumentException(
          "operation must act on holds or orders, block or unblock seats, or open or close an"
              + " event, but is "
              + Responses.formatName(write.getOperationCase()));
    }
    if (!WriteIdentity.readFrom(write).equals(NO_IDENTITY)) {
      throw new IllegalArgumentException(
          "client_id, sequence and first_unanswered_sequence belong to the transaction, not to its"
              + " writes");
    }
    return Command.Transaction.checkWrite(command);
  }
}
