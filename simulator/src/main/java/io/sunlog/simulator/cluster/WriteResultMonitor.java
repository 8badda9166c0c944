package io.sunlog.simulator.cluster;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.simulator.invariant.InvariantViolation;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Checks that a write's result equals that of an applied entry with its sequence, byte for byte.
 * The history checker cannot compare {@code expires_in_s}, because it sees no entry of a resend.
 */
final class WriteResultMonitor {
  private record WriteResult(ClientId clientId, long sequence, ByteBuffer bytes) {
    WriteResult(Payload.ClientCommand command, byte[] bytes) {
      this(command.clientId(), command.sequence(), ByteBuffer.wrap(bytes));
    }
  }

  /** The commit index at the delivery of each result that has not been checked. */
  private final Map<WriteResult, Long> commitIndexesByResult = new LinkedHashMap<>();

  void observeOutcome(Request request, Outcome outcome, long commitIndex) {
    if (request instanceof Request.Write write && outcome instanceof Outcome.Written written) {
      commitIndexesByResult.putIfAbsent(
          new WriteResult(write.command(), written.result()), commitIndex);
    }
  }

  /** Omits the results whose entry a recovery may have discarded. */
  void checkResults(List<AppliedEntry> records, LongPredicate isDiscarded) {
    for (AppliedEntry record : records) {
      if (record.entry().decodePayload() instanceof Payload.ClientCommand command) {
        commitIndexesByResult.remove(new WriteResult(command, record.result()));
      }
    }
    commitIndexesByResult.forEach(
        (result, commitIndex) -> {
          if (!isDiscarded.test(commitIndex)) {
            throw new InvariantViolation(
                InvariantViolation.Kind.HISTORY,
                "sequence %d of %s returned a result that none of its entries has"
                    .formatted(result.sequence(), result.clientId()));
          }
        });
  }
}
