package io.sunlog.core.gateway;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayList;
import java.util.List;

/** Converts between the results of a proxied batch and the messages that return them. */
final class ProxyReplies {
  /** The transport's limit on a message, less the other fields. */
  private static final int MAX_RESULT_BYTES = (4 << 20) - 1024;

  private ProxyReplies() {}

  /** Sends {@code results} in messages of about {@code maxBatchBytes}. */
  static void sendResults(
      ReplicaContext context, LargeResults largeResults, ProxyOrigin origin, ResultBatch results) {
    List<Message.ProxyResults.Result> part = new ArrayList<>();
    long sizeBytes = 0;
    for (int offset = 0; offset < results.getCount(); offset++) {
      Outcome outcome = results.getOutcome(offset);
      part.add(new Message.ProxyResults.Result(results.getPosition(offset), outcome));
      sizeBytes += results.getResultBytes(offset);
      if (offset + 1 == results.getCount()
          || sizeBytes + results.getResultBytes(offset + 1) > context.getLimits().maxBatchBytes()) {
        if (part.size() == 1 && sizeBytes > MAX_RESULT_BYTES) {
          largeResults.offerResult(origin, results.getPosition(offset), outcome);
        } else {
          context.sendMessage(
              origin.sender(), new Message.ProxyResults(origin.bootId(), origin.id(), part));
        }
        part = new ArrayList<>();
        sizeBytes = 0;
      }
    }
  }

  static ResultBatch readResults(Message.ProxyResults message) {
    ResultBatch results = new ResultBatch(message.results().size());
    message.results().forEach(result -> results.addOutcome(result.position(), result.outcome()));
    return results;
  }

  /** A batch of writes has one deadline at its gateway and its proxy, so either may detect it. */
  static boolean reportsTimeout(Message.ProxyResults message) {
    return reportsReason(message, Outcome.Reason.TIMEOUT)
        || reportsReason(message, Outcome.Reason.NO_LEADER);
  }

  static boolean reportsOverload(Message.ProxyResults message) {
    return reportsReason(message, Outcome.Reason.OVERLOADED);
  }

  private static boolean reportsReason(Message.ProxyResults message, Outcome.Reason reason) {
    return !message.results().isEmpty()
        && message.results().getFirst().outcome() instanceof Outcome.Unknown unknown
        && unknown.reason() == reason;
  }
}
