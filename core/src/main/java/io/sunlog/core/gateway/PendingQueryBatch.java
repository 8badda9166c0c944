package io.sunlog.core.gateway;

import io.sunlog.core.execution.StateLoads;
import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.PendingResults;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.request.ResultSink;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads that share one caller time. */
final class PendingQueryBatch extends PendingBatch {
  final QueryBatch queries;

  PendingQueryBatch(
      QueryBatch.Builder builder, @Nullable CallerTime callerTime, ResultSink clientSink) {
    super(clientSink);
    queries = builder.buildBatch(callerTime, this);
  }

  /** Returns the batch of a peer, whose clock tokens have no meaning here. */
  static PendingQueryBatch createFromMessage(Message.ProxyQueries message) {
    QueryBatch.Builder builder = new QueryBatch.Builder();
    for (Message.ProxyQueries.Query query : message.queries()) {
      byte[] encoded = query.encoded();
      if (encoded == null) {
        builder.addBarrier();
      } else {
        builder.addQuery(encoded, query.scope());
      }
    }
    return new PendingQueryBatch(builder, null, ResultSink.NONE);
  }

  @Override
  public PendingResults getResults() {
    return queries.getResults();
  }

  @Override
  public int getRequestCount() {
    return queries.getCount();
  }

  @Override
  long getSizeBytes() {
    return queries.getSizeBytes();
  }

  @Override
  Message createProxyMessage(long nowNanos) {
    List<Message.ProxyQueries.Query> copies = new ArrayList<>(queries.getCount());
    for (int position = 0; position < queries.getCount(); position++) {
      copies.add(
          new Message.ProxyQueries.Query(
              queries.getQuery(position), queries.getScope(queries.getScopeSlot(position))));
    }
    return new Message.ProxyQueries(id, copies);
  }

  @Override
  public void prefetchState(StateLoads loads) {
    loads.prefetchQueries(queries);
  }
}
