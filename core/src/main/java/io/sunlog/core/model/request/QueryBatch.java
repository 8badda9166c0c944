package io.sunlog.core.model.request;

import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable reads that share their rounds, their waits and one caller time. Only its {@link
 * #getResults results} change, so any thread may use it.
 *
 * <p>A query has a position, and each distinct scope has a slot.
 */
public final class QueryBatch {
  /** Collects the queries of one batch, on one thread. */
  public static final class Builder {
    private static final int NO_SLOT = -1;

    /** Up to this many scopes, a linear search is faster than a hash table. */
    private static final int MAX_SEARCHED_SCOPE_COUNT = 16;

    private final List<byte @Nullable []> queries = new ArrayList<>();
    private final IntArrayList slots = new IntArrayList();
    private final LongArrayList scopes = new LongArrayList();
    private @Nullable Long2LongHashMap furtherSlotsByScope;
    private int barrierCount;
    private long sizeBytes;

    /**
     * Adds {@code query} at the next position.
     *
     * @param scope the result of {@link StateMachine#getQueryScope}
     */
    public void addQuery(byte[] query, long scope) {
      sizeBytes += query.length;
      addPosition(query, scope);
    }

    /** Adds a {@link Request.ReadBarrier}. */
    public void addBarrier() {
      barrierCount++;
      addPosition(null, StateMachine.GLOBAL_SCOPE);
    }

    public int getCount() {
      return queries.size();
    }

    public long getSizeBytes() {
      return sizeBytes;
    }

    /** Returns the batch, which must not be empty. The builder must not be used afterwards. */
    public QueryBatch buildBatch(@Nullable CallerTime callerTime, ResultSink sink) {
      return new QueryBatch(this, callerTime, sink);
    }

    private void addPosition(byte @Nullable [] query, long scope) {
      slots.addInt(findOrAddSlot(scope));
      queries.add(query);
    }

    private int findOrAddSlot(long scope) {
      for (int slot = 0; slot < Math.min(scopes.size(), MAX_SEARCHED_SCOPE_COUNT); slot++) {
        if (scopes.getLong(slot) == scope) {
          return slot;
        }
      }
      if (scopes.size() >= MAX_SEARCHED_SCOPE_COUNT) {
        if (furtherSlotsByScope == null) {
          furtherSlotsByScope = new Long2LongHashMap(NO_SLOT);
        }
        long slot = furtherSlotsByScope.putIfAbsent(scope, scopes.size());
        if (slot != NO_SLOT) {
          return (int) slot;
        }
      }
      scopes.addLong(scope);
      return scopes.size() - 1;
    }
  }

  private final List<byte @Nullable []> queries;
  private final IntArrayList slots;
  private final LongArrayList scopes;
  private final int[] queryCountsBySlot;
  private final int barrierCount;
  private final long sizeBytes;
  private final @Nullable CallerTime callerTime;
  private final PendingResults results;

  private QueryBatch(Builder builder, @Nullable CallerTime callerTime, ResultSink sink) {
    queries = builder.queries;
    slots = builder.slots;
    scopes = builder.scopes;
    barrierCount = builder.barrierCount;
    sizeBytes = builder.sizeBytes;
    this.callerTime = callerTime;
    results = new PendingResults(queries.size(), sink);
    queryCountsBySlot = new int[scopes.size()];
    for (int position = 0; position < queries.size(); position++) {
      queryCountsBySlot[slots.getInt(position)]++;
    }
  }

  /** Returns the number of positions, which includes the barriers. */
  public int getCount() {
    return queries.size();
  }

  public int getBarrierCount() {
    return barrierCount;
  }

  /** Returns the total length of the queries. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the query at {@code position}, or null for a barrier. */
  public byte @Nullable [] getQuery(int position) {
    return queries.get(position);
  }

  public int getScopeSlot(int position) {
    return slots.getInt(position);
  }

  public int getScopeCount() {
    return scopes.size();
  }

  public long getScope(int slot) {
    return scopes.getLong(slot);
  }

  /** Returns the number of positions that have the scope in {@code slot}. */
  public int getQueryCount(int slot) {
    return queryCountsBySlot[slot];
  }

  /** Returns the time that lets the gateway confirm a lease for all the queries, or null. */
  public @Nullable CallerTime getCallerTime() {
    return callerTime;
  }

  public PendingResults getResults() {
    return results;
  }
}
