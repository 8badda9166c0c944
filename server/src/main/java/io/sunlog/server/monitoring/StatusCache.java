package io.sunlog.server.monitoring;

import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.node.loop.ProtocolClock;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers probes from one encoded status, with current indexes, until the replica's role or
 * readiness changes. A translation takes up to 1 ms. It is thread-safe.
 */
public final class StatusCache {
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(1).toNanos();

  private record Entry(List<Object> key, byte[] fields, long createdNanos) {}

  private final Function<ReplicaStatus, Response.Builder> translator;
  private volatile @Nullable Entry entry;

  public StatusCache(Function<ReplicaStatus, Response.Builder> translator) {
    this.translator = translator;
  }

  /** Writes the fields of the {@link Response} for {@code status}. */
  public void encodeResponse(ReplicaStatus status, ProtoOutput output) {
    output.writeNumber(Response.OUTCOME_FIELD_NUMBER, Outcome.OUTCOME_OK_VALUE);
    output.writeNumber(Response.INDEX_FIELD_NUMBER, status.appliedIndex());
    int start = output.startMessage(Response.STATUS_FIELD_NUMBER);
    output.writeFields(getFields(status));
    output.writeFields(
        io.sunlog.api.v1.ReplicaStatus.newBuilder()
            .setCommitIndex(status.commitIndex())
            .setAppliedIndex(status.appliedIndex())
            .setLastIndex(status.lastIndex())
            .setWallClockMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()))
            .build());
    output.endMessage(start);
  }

  private byte[] getFields(ReplicaStatus status) {
    long nowNanos = ProtocolClock.readNanos();
    HealthChecks.Failure failure = HealthChecks.checkReadiness(status, nowNanos);
    List<Object> key =
        List.of(
            failure == null ? "" : failure.reason(),
            status.role(),
            status.voterState(),
            status.term(),
            status.leader(),
            status.suspectsLeader(),
            status.handoffTarget(),
            status.quorums(),
            status.quorumReaders(),
            status.policy());
    Entry cached = entry;
    if (cached == null
        || !cached.key().equals(key)
        || nowNanos - cached.createdNanos() >= MAX_AGE_NANOS) {
      var message = translator.apply(status).getStatusBuilder();
      message.clearCommitIndex().clearAppliedIndex().clearLastIndex().clearWallClockMicros();
      cached = new Entry(key, message.build().toByteArray(), nowNanos);
      entry = cached;
    }
    return cached.fields();
  }
}
