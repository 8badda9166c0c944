package io.sunlog.simulator.cluster;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.checker.Operation;
import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.Payload;
import io.sunlog.server.translation.FeedTranslator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The writes that recoveries have executed at new indexes, and so with new ids. */
final class MovedWrites {
  private final Map<WriteIdentity, Request> requests = new HashMap<>();

  MovedWrites(List<AppliedEntry> records, FeedTranslator translator) {
    long lastMovedIndex = 0;
    for (AppliedEntry record : records) {
      long index = record.entry().getIndex();
      if (record.entry().decodePayload() instanceof Payload.Recovery recovery) {
        lastMovedIndex = index + recovery.movedCount();
      } else if (index <= lastMovedIndex && translator.translateEntry(record).hasWrite()) {
        WriteEntry write = translator.translateEntry(record).getWrite();
        requests.put(
            new WriteIdentity(write.getClientId(), write.getSequence(), 0), write.getRequest());
      }
    }
  }

  /** Returns {@code operation} with the new ids and no response, or null if it has not moved. */
  @Nullable Operation findMovedOperation(Operation operation) {
    if (!WriteIdentity.isWrite(operation.request())) {
      return null;
    }
    WriteIdentity identity = WriteIdentity.readFrom(operation.request());
    Request moved = requests.get(new WriteIdentity(identity.clientId(), identity.sequence(), 0));
    return moved == null
        ? null
        : new Operation(
            identity.applyTo(moved), null, operation.invokeNanos(), operation.completeNanos());
  }
}
