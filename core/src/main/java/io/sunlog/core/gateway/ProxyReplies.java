package io.sunlog.core.gateway;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.message.Message;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.ResultBatch;
import java.util.ArrayList;
import java.util.List;

/** Converts between the results of a proxied batch and the messages that return them. */
final class ProxyReplies {
  private ProxyReplies() {}

  /** Sends {@code results} in messages of about {@code maxBatchBytes}. */
  static void sendResults(ReplicaContext context, ProxyOrigin origin, ResultBatch results) {
    List<Message.ProxyResults.Result> part = new ArrayList<>();
    long sizeBytes = 0;
    for (int offset = 0; offset < results.getCount(); offset++) {
      Outcome outcome = results.getOutcome(offset);
      part.add(new Message.ProxyResults.Result(results.getPosition(offset), outcome));
      sizeBytes += results.getResultBytes(offset);
      if (offset + 1 == results.getCount()
          || sizeBytes + results.getResultBytes(offset + 1) > context.getLimits().maxBatchBytes()) {
        context.sendMessage(
            origin.sender(), new Message.ProxyResults(origin.bootId(), origin.id(), part));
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
}
