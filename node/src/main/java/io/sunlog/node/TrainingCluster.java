package io.sunlog.node;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.Replica;
import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.Effects;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.codec.MessageCodec;
import io.sunlog.node.loop.DirectChannel;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes four replicas through an election, a handoff, a grant, snapshots and a failover, in memory
 * and in simulated time.
 */
public final class TrainingCluster {
  /**
   * The requests of a training.
   *
   * @param setupCommands precede all other requests
   * @param sameScopeCommand has the scope of {@code query}
   * @param otherScopeCommand has another scope
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Workload(
      StateMachineFactory factory,
      List<byte[]> setupCommands,
      byte[] query,
      byte[] sameScopeCommand,
      byte[] otherScopeCommand) {}

  /** What a training has covered. */
  public record Coverage(Set<ProtocolEvent> events, boolean scheduledCommandApplied) {}

  /** The time that a disk request, or a message but those between neighbors, takes. */
  private static final long STEP_NANOS = 50 * Timeouts.MILLISECOND;

  private static final long TOKEN_AGE_NANOS = 500 * Timeouts.MILLISECOND;
  private static final int MAX_STEP_COUNT = 400;
  private static final int REQUESTS_PER_STEP = 16;

  /** More than the calls after which the JVM compiles a method or specializes a method handle. */
  private static final int STATE_TRANSFER_COUNT = 300;

  private static final int READER = 1;
  private static final int WRITER = 2;
  private static final int NEIGHBORS = ReplicaSets.of(0) | ReplicaSets.of(READER);

  /** Unlike an operator's move, a pin puts a transition into the state that the target decodes. */
  private static final TuningPolicy POLICY =
      TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(
          TuningPolicy.Setting.PINNED_LEADERS, ReplicaSets.of(WRITER));

  private static final Limits LIMITS = new Limits.Builder().setSnapshotIntervalBytes(4096).build();

  private final Membership membership =
      new Membership(
          Stream.of("a", "b", "c", "d").map(id -> new Membership.Member(id, id)).toList());
  private final MessageCodec codec = new MessageCodec(membership.getReplicaCount());
  private final ByteBuf buffer = Unpooled.buffer();
  private final ArrayDeque<Runnable> deliveries = new ArrayDeque<>();
  private final ArrayDeque<Runnable> immediateDeliveries = new ArrayDeque<>();
  private final Set<ProtocolEvent> events = EnumSet.noneOf(ProtocolEvent.class);
  private final List<AdaptiveController> controllers =
      Stream.generate(() -> new AdaptiveController(membership))
          .limit(membership.getReplicaCount())
          .toList();
  private final Workload workload;
  private final List<Replica> replicas;
  private final DirectChannel readChannel;
  private final DirectChannel writeChannel;
  private boolean scheduledCommandApplied;
  private long nowNanos;
  private long lastSequence;
  private boolean writerStopped;
  private boolean failoverCompleted;

  public TrainingCluster(Workload workload) {
    this.workload = workload;
    replicas =
        IntStream.range(0, membership.getReplicaCount()).mapToObj(this::createReplica).toList();
    readChannel = openChannel(READER);
    writeChannel = openChannel(WRITER);
  }

  /** Runs until the writer's successor has answered a write. */
  public Coverage runTraining() {
    for (int step = 1; step <= MAX_STEP_COUNT && !failoverCompleted; step++) {
      nowNanos += STEP_NANOS;
      for (int remaining = deliveries.size(); remaining > 0; remaining--) {
        deliveries.removeFirst().run();
      }
      if (events.contains(ProtocolEvent.GRANT_RELEASED) && scheduledCommandApplied) {
        stopWriterOnce();
      } else if (events.contains(ProtocolEvent.HANDOFF_COMPLETED)) {
        for (int count = 0; count < REQUESTS_PER_STEP; count++) {
          submitRequests();
        }
      }
      for (Replica replica : replicas) {
        replica.advanceTime(readClocks());
        replica.flush(readClocks());
        replica.getStatus();
      }
      while (!immediateDeliveries.isEmpty()) {
        immediateDeliveries.removeFirst().run();
      }
    }
    for (int count = 0; count < STATE_TRANSFER_COUNT; count++) {
      controllers
          .get(READER)
          .startLeadership(controllers.get(WRITER).exportState(nowNanos), 0, true, nowNanos);
    }
    return new Coverage(events, scheduledCommandApplied);
  }

  /** The reads cause a grant once the writer leads, and writes to its scope then end it. */
  private void submitRequests() {
    if (lastSequence == 0) {
      workload
          .setupCommands()
          .forEach(setup -> writeChannel.submitRequest(createWrite(setup), _ -> {}));
    }
    byte[] command =
        events.contains(ProtocolEvent.GRANT_APPENDED)
            ? workload.sameScopeCommand()
            : workload.otherScopeCommand();
    CallerTime callerTime =
        new CallerTime(
            new ClockToken(getBootId(READER), nowNanos - TOKEN_AGE_NANOS), TOKEN_AGE_NANOS);
    readChannel.submitRequest(new Request.Read(workload.query(), callerTime), _ -> {});
    writeChannel.submitRequest(createWrite(command), _ -> {});
  }

  /** The reader must then resend a write to the next leader. */
  private void stopWriterOnce() {
    if (!writerStopped) {
      writerStopped = true;
      for (Replica replica : replicas) {
        replica.handleLinkEvent(WRITER, LinkEvent.DATA_STREAM_CLOSED, readClocks());
        replica.handleLinkEvent(WRITER, LinkEvent.CONNECT_FAILED, readClocks());
      }
      readChannel.submitRequest(
          createWrite(workload.sameScopeCommand()), _ -> failoverCompleted = true);
    }
  }

  private Request.Write createWrite(byte[] command) {
    return new Request.Write(
        new Payload.ClientCommand(new ClientId(1, 1), ++lastSequence, 0, command));
  }

  private void deliverMessage(int sender, int recipient, Message message) {
    if (!writerStopped || (sender != WRITER && recipient != WRITER)) {
      replicas.get(recipient).receiveMessage(sender, getBootId(sender), message, readClocks());
    }
  }

  private DirectChannel openChannel(int replica) {
    return new DirectChannel(
        replicas.get(replica),
        this::readClocks,
        immediateDeliveries::addLast,
        immediateDeliveries::addLast,
        immediateDeliveries::addLast);
  }

  private ClockReading readClocks() {
    return new ClockReading(nowNanos, nowNanos);
  }

  private static DiskEvent discardSnapshot(DiskRequest.SaveSnapshot save) {
    var output = new DataOutputStream(OutputStream.nullOutputStream());
    try {
      save.content().writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new DiskEvent.SnapshotSaved(
        new SnapshotDescriptor(save.position(), output.size()), output.size(), Long.MAX_VALUE);
  }

  private static long getBootId(int replica) {
    return replica + 1L;
  }

  private Replica createReplica(int self) {
    var options = new ReplicaOptions(membership, self, getBootId(self), POLICY, LIMITS);
    return new Replica(
        options,
        RecoveredState.EMPTY,
        new StateLoader(workload.factory(), options.limits()),
        new AdaptiveController(membership),
        new SplittableRandom(self),
        new QueuedEffects(options),
        BatchExecutor.NONE,
        readClocks());
  }

  private final class QueuedEffects implements Effects {
    private final ReplicaOptions options;

    QueuedEffects(ReplicaOptions options) {
      this.options = options;
    }

    @Override
    public void sendMessage(int recipients, Message message) {
      codec.encodeMessage(message, buffer.clear());
      Message decoded = codec.decodeMessage(buffer);
      for (int index = 0; index < replicas.size(); index++) {
        int recipient = index;
        if (ReplicaSets.contains(recipients, index)) {
          boolean immediate = (ReplicaSets.of(index) | ReplicaSets.of(options.self())) == NEIGHBORS;
          (immediate ? immediateDeliveries : deliveries)
              .addLast(() -> deliverMessage(options.self(), recipient, decoded));
        }
      }
    }

    @Override
    public void submitDiskRequest(DiskRequest request) {
      if (request instanceof DiskRequest.AppendFeed feed) {
        for (FeedRecord record : feed.records()) {
          CommandBatch batch = record.entry().getBatch();
          scheduledCommandApplied |= batch != null && !batch.getOrigin().hasGateway();
        }
      }
      if (request instanceof DiskRequest.DeleteSnapshots
          || request instanceof DiskRequest.CompactLog) {
        return;
      }
      DiskEvent event =
          switch (request) {
            case DiskRequest.Write write -> new DiskEvent.Written(write.sequence());
            case DiskRequest.AppendFeed feed ->
                new DiskEvent.FeedAppended(feed.records().getLast().entry().getLastIndex());
            case DiskRequest.SaveSnapshot save -> discardSnapshot(save);
            default -> throw new IllegalStateException("the training has no disk for " + request);
          };
      deliveries.addLast(
          () -> replicas.get(options.self()).completeDiskRequest(event, readClocks()));
    }

    @Override
    public void reportEvent(ProtocolEvent event, String detail) {
      events.add(event);
    }
  }
}
