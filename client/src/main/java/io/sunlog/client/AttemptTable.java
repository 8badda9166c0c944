package io.sunlog.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one link by attempt id. The ids are consecutive, so their low bits are the hash, and
 * the calls themselves form the chains: an attempt allocates nothing.
 */
final class AttemptTable {
  private @Nullable Call[] buckets = new Call[4];
  private int callCount;

  void addCall(Call call) {
    if (++callCount > buckets.length / 2) {
      List<Call> calls = listCalls();
      buckets = new Call[2 * buckets.length];
      calls.forEach(this::linkCall);
    }
    linkCall(call);
  }

  @Nullable Call findCall(long attemptId) {
    Call call = buckets[getBucketIndex(attemptId)];
    while (call != null && call.attemptId != attemptId) {
      call = call.nextInBucket;
    }
    return call;
  }

  void removeCall(Call call) {
    int index = getBucketIndex(call.attemptId);
    Call predecessor = null;
    for (Call other = buckets[index];
        other != null && other.attemptId != call.attemptId;
        other = other.nextInBucket) {
      predecessor = other;
    }
    if (predecessor == null) {
      buckets[index] = call.nextInBucket;
    } else {
      predecessor.nextInBucket = call.nextInBucket;
    }
    call.nextInBucket = null;
    callCount--;
  }

  /** Returns a copy, in the order of the attempt ids. */
  List<Call> listCalls() {
    List<Call> calls = new ArrayList<>(callCount);
    for (Call first : buckets) {
      for (Call call = first; call != null; call = call.nextInBucket) {
        calls.add(call);
      }
    }
    calls.sort(Comparator.comparingLong(call -> call.attemptId));
    return calls;
  }

  private void linkCall(Call call) {
    int index = getBucketIndex(call.attemptId);
    call.nextInBucket = buckets[index];
    buckets[index] = call;
  }

  private int getBucketIndex(long attemptId) {
    return (int) attemptId & (buckets.length - 1);
  }
}
