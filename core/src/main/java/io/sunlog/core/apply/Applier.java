package io.sunlog.core.apply;

import io.sunlog.core.disk.FeedWriter;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.Payload;
import io.sunlog.core.log.ReplicatedLog;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.session.SessionTable;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies committed entries in order, and adds them to the change feed. */
public final class Applier {
  /** Bounds the time for which a backlog keeps the protocol thread from its messages. */
  private static final int MAX_ENTRIES_PER_CALL = 4096;

  private static final int PREFETCH_COUNT = 64;
  private static final byte[] NO_RESULT = {};

  /** Observes each entry after it has been applied. */
  @FunctionalInterface
  public interface Listener {
    void onApplied(LogEntry entry, Payload payload, SessionTable.Execution execution);
  }

  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final FeedWriter feed;
  private AppliedState state;
  private TuningPolicy policy;

  private long appliedBytes;

  public Applier(ReplicaContext context, LocalState local, AppliedState state) {
    this.context = context;
    this.log = local.log();
    this.feed = local.disk().getFeed();
    this.state = state;
    policy = state.overridePolicy(context.getConfiguredPolicy());
  }

  public AppliedState getState() {
    return state;
  }

  public long getAppliedIndex() {
    return state.getIndex();
  }

  /** Returns the configured policy with the operator's committed changes. */
  public TuningPolicy getPolicy() {
    return policy;
  }

  /** Returns the size of all entries that this start of the replica has applied. */
  public long getAppliedBytes() {
    return appliedBytes;
  }

  /** Answers {@code query} from the applied state. Null stands for a barrier, without a result. */
  public Outcome answerQuery(byte @Nullable [] query, ReadStrategy strategy) {
    byte[] result = query == null ? NO_RESULT : state.getStateMachine().executeQuery(query);
    return new Outcome.Answered(state.getIndex(), strategy, log.getLogTimeMillis(), result);
  }

  /** Returns whether {@link #applyCommitted} would apply anything. */
  public boolean hasWork() {
    return state.getIndex() < log.getCommitIndex() && !feed.isBacklogFull();
  }

  /**
   * Returns whether the committed entries that await {@link #applyCommitted} are at their bound.
   */
  public boolean isBacklogFull() {
    return log.getBytesAfter(state.getIndex()) - log.getBytesAfter(log.getCommitIndex())
        >= 2L * context.getLimits().maxBacklogBytes();
  }

  public void applyCommitted(Listener listener) {
    if (!hasWork()) {
      return;
    }
    long lastIndex = Math.min(log.getCommitIndex(), state.getIndex() + MAX_ENTRIES_PER_CALL);
    List<AppliedEntry> records = new ArrayList<>((int) (lastIndex - state.getIndex()));
    long sizeBytes = 0;
    while (state.getIndex() < lastIndex) {
      for (Payload payload : prepareNextPayloads(lastIndex)) {
        LogEntry entry = log.getEntry(state.getIndex() + 1);
        SessionTable.Execution execution = state.applyEntry(entry, payload);
        if (payload instanceof Payload.PolicyChange) {
          policy = state.overridePolicy(context.getConfiguredPolicy());
        }
        records.add(new AppliedEntry(entry, execution.disposition(), execution.result()));
        sizeBytes += entry.getEncoded().length;
        listener.onApplied(entry, payload, execution);
      }
    }
    appliedBytes += sizeBytes;
    feed.appendRecords(records, sizeBytes);
  }

  /** Decodes some of the unapplied entries up to {@code lastIndex}, and prefetches their state. */
  private Payload[] prepareNextPayloads(long lastIndex) {
    Payload[] payloads = new Payload[(int) Math.min(PREFETCH_COUNT, lastIndex - state.getIndex())];
    for (int offset = 0; offset < payloads.length; offset++) {
      payloads[offset] = log.getEntry(state.getIndex() + 1 + offset).decodePayload();
    }
    state.prefetchState(payloads);
    return payloads;
  }

  /** Replaces the state with that of a snapshot, unless that would move it backwards. */
  public void installState(AppliedState installed) {
    if (installed.getIndex() > state.getIndex()) {
      log.acceptSnapshot(installed.getPrefix());
      state = installed;
      policy = state.overridePolicy(context.getConfiguredPolicy());
    }
  }
}
