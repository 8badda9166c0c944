package io.sunlog.simulator.cluster;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.checker.Operation;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.simulator.invariant.InvariantViolation;
import io.sunlog.simulator.invariant.LogMonitor;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The writes that recoveries have executed at new indexes. */
final class MovedWrites {
  /** An index, in the text format of a feed entry. */
  private static final Pattern INDEX_FIELD = Pattern.compile("(index: )(\\d+)");

  private final Map<WriteIdentity, Request> requests = new HashMap<>();

  /** Throws if a moved entry differs from its earlier execution by more than its indexes. */
  MovedWrites(LogMonitor logs, FeedTranslator translator) {
    Payload.Recovery recovery = new Payload.Recovery(0, 0);
    long offset = 0;
    for (AppliedEntry record : logs.getAppliedEntries()) {
      long index = record.entry().getIndex();
      if (record.entry().decodePayload() instanceof Payload.Recovery next) {
        recovery = next;
        offset = index - next.lastKeptIndex();
      } else if (recovery.isMoved(index - offset) && record.entry().hasCommands()) {
        var entry = translator.translateEntry(record);
        AppliedEntry former = logs.findFormerExecution(index);
        if (former != null) {
          requireEqualText(
              shiftIndexes(translator.translateEntry(former).toString(), recovery, offset),
              entry.toString());
        }
        if (entry.hasWrite()) {
          WriteEntry write = entry.getWrite();
          requests.put(
              new WriteIdentity(write.getClientId(), write.getSequence(), 0), write.getRequest());
        }
      }
    }
  }

  private static String shiftIndexes(String text, Payload.Recovery recovery, long offset) {
    return INDEX_FIELD
        .matcher(text)
        .replaceAll(
            match -> {
              long index = Long.parseLong(match.group(2));
              return match.group(1) + (recovery.isMoved(index) ? index + offset : index);
            });
  }

  private static void requireEqualText(String expected, String actual) {
    if (!removeTerm(expected).equals(removeTerm(actual))) {
      throw new InvariantViolation(
          InvariantViolation.Kind.APPLY_MISMATCH,
          "a moved entry must be {%s}, but is {%s}"
              .formatted(expected, actual)
              .replaceAll("\\s+", " "));
    }
  }

  private static String removeTerm(String text) {
    return text.replaceFirst("(?m)^term: .*", "");
  }

  /**
   * Returns {@code operation} without its response, whose index has changed, or null if it has not
   * moved.
   */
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
