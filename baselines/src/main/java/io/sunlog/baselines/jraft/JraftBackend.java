package io.sunlog.baselines.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.Response;
import io.sunlog.baselines.frontend.Backend;
import io.sunlog.baselines.frontend.BaselineSettings;
import io.sunlog.baselines.frontend.Batcher;
import io.sunlog.baselines.frontend.EventLoops;
import io.sunlog.baselines.frontend.ReplicaConfiguration;
import io.sunlog.core.execution.session.SessionTable.Execution;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.Payload.ClientCommand;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Executes requests on a {@link RaftReplica}. A batch of writes is one log entry, and a batch of
 * reads shares one read index. Requests wait through a leader change and are then sent again, so
 * that the clients' retry delays do not add to SOFAJRaft's outage.
 */
final class JraftBackend implements Backend {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int LEADER_POLL_MILLIS = 20;
  private static final int EXPIRY_INTERVAL_MILLIS = 500;
  private static final int FEED_PAGE_SIZE = 2_000;
  private static final byte[] NO_CONTEXT = {};

  /** A read's own timer would wake a thread every millisecond. Its RPC and its client time out. */
  private static final long NO_TIMEOUT = -1;

  private record WriteKey(ClientId clientId, long sequence) {
    WriteKey(ClientCommand command) {
      this(command.clientId(), command.sequence());
    }
  }

  private record Pending<R extends Request>(R request, Reply reply, long startNanos) {
    boolean hasTimedOut(long nowNanos) {
      return nowNanos - startNanos > REQUEST_TIMEOUT_NANOS;
    }
  }

  private final String replicaId;
  private final EventLoops loops;
  private final RequestTranslator translator;
  private final FeedTranslator feedTranslator;
  private final InventoryState state = new InventoryState();
  private final Map<WriteKey, Pending<Request.Write>> pendingWrites = new ConcurrentHashMap<>();
  private final Batcher<ClientCommand> writes;
  private final Batcher<Pending<Request.Read>> reads;
  private final SecureRandom random = new SecureRandom();
  private final RaftReplica replica;
  private volatile String leader = "";

  JraftBackend(ReplicaConfiguration configuration, BaselineSettings settings, EventLoops loops)
      throws IOException {
    this.loops = loops;
    replicaId = configuration.replicaId();
    translator = new RequestTranslator(configuration.clusterId());
    feedTranslator =
        new FeedTranslator(
            configuration.clusterId(),
            new Membership(
                configuration.replicas().stream()
                    .map(member -> new Membership.Member(member.id(), member.region()))
                    .toList()));
    writes =
        new Batcher<>(loops, settings.writeDelay(), settings.maxBatchSize(), this::proposeWrites);
    reads = new Batcher<>(loops, settings.readDelay(), settings.maxBatchSize(), this::executeReads);
    replica =
        new RaftReplica(
            configuration,
            settings,
            (term, batch) -> state.applyBatch(term, batch, this::completeWrite));
    schedulePeriodically(this::updateLeader, LEADER_POLL_MILLIS);
    schedulePeriodically(this::expireHoldsAndWrites, EXPIRY_INTERVAL_MILLIS);
  }

  @Override
  public State getState() {
    long index = state.getIndex();
    return new State(leader, replica.getTerm(), index, index);
  }

  @Override
  public void executeRequest(io.sunlog.api.v1.Request apiRequest, Reply reply) {
    Request request = translator.translateRequest(apiRequest);
    if (request instanceof Request.Read read) {
      reads.addItem(new Pending<>(read, reply, System.nanoTime()));
    } else if (request instanceof Request.Write write) {
      Pending<Request.Write> replaced =
          pendingWrites.put(
              new WriteKey(write.command()), new Pending<>(write, reply, System.nanoTime()));
      if (replaced != null) {
        sendTimeout(replaced);
      }
      writes.addItem(write.command());
    } else {
      Outcome issued =
          new Outcome.ClientIdIssued(new ClientId(state.getIndex(), random.nextLong()));
      reply.sendResponse(() -> translator.translateOutcome(request, issued));
    }
  }

  @Override
  public void moveLeader(String targetId, Reply reply) {
    Status status = replica.transferLeadership(targetId);
    reply.sendResponse(
        () ->
            status.isOk()
                ? Responses.createOk()
                : Responses.createInvalid(Responses.REFUSED, status.toString()));
  }

  @Override
  public Response.Builder readFeedPage(long fromIndex) {
    long firstIndex = fromIndex == 0 ? state.getFirstFeedIndex() : fromIndex;
    List<InventoryState.FeedRecord> records =
        state.readFeed(firstIndex, FEED_PAGE_SIZE).orElse(null);
    if (records == null) {
      return Responses.createInvalid(
              Responses.LOG_COMPACTED, "index " + firstIndex + " is not kept")
          .setLogPage(LogPage.newBuilder().setNextIndex(state.getFirstFeedIndex()));
    }
    LogPage.Builder page = LogPage.newBuilder().setNextIndex(firstIndex + records.size());
    records.forEach(
        record -> page.addEntries(feedTranslator.translateEntry(record.createAppliedEntry())));
    return Responses.createOk().setIndex(state.getIndex()).setLogPage(page);
  }

  private void proposeWrites(List<ClientCommand> commands) {
    String target = leader;
    if (!target.isEmpty()) {
      replica.proposeEntry(target, CommandBatch.encodeCommands(commands));
    }
  }

  private void completeWrite(ClientCommand command, Execution execution) {
    Pending<Request.Write> write = pendingWrites.remove(new WriteKey(command));
    if (write != null) {
      sendOutcome(
          write,
          switch (execution.disposition()) {
            case SEQUENCE_REUSED -> new Outcome.SequenceReused();
            case SESSION_EXPIRED -> new Outcome.SessionExpired();
            default -> new Outcome.Written(execution.index(), execution.result());
          });
    }
  }

  private void executeReads(List<Pending<Request.Read>> batch) {
    if (leader.isEmpty()) {
      retryReads(batch);
      return;
    }
    replica
        .getNode()
        .readIndex(
            NO_CONTEXT,
            new ReadIndexClosure(NO_TIMEOUT) {
              @Override
              public void run(Status status, long index, byte[] context) {
                if (status.isOk()) {
                  batch.forEach(
                      read -> sendOutcome(read, state.executeQuery(read.request().query())));
                } else {
                  retryReads(batch);
                }
              }
            });
  }

  /** Joins the reads to a later batch, so that the number of batches does not grow in an outage. */
  private void retryReads(List<Pending<Request.Read>> batch) {
    Runnable retry =
        () -> {
          long nowNanos = System.nanoTime();
          for (Pending<Request.Read> read : batch) {
            if (read.hasTimedOut(nowNanos)) {
              sendTimeout(read);
            } else {
              reads.addItem(read);
            }
          }
        };
    var _ = loops.group().schedule(retry, LEADER_POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void updateLeader() {
    String latest = replica.getLeader();
    if (!latest.equals(leader)) {
      leader = latest;
      pendingWrites.values().forEach(write -> writes.addItem(write.request().command()));
    }
  }

  private void expireHoldsAndWrites() {
    if (leader.equals(replicaId)) {
      state
          .getDueCommands(replica.readLogTimeMillis())
          .forEach(command -> writes.addItem(CommandBatch.wrapExpiry(command)));
    }
    long nowNanos = System.nanoTime();
    pendingWrites.forEach(
        (key, write) -> {
          if (write.hasTimedOut(nowNanos) && pendingWrites.remove(key, write)) {
            sendTimeout(write);
          }
        });
  }

  private void schedulePeriodically(Runnable task, int intervalMillis) {
    var _ = loops.group().scheduleWithFixedDelay(task, 0, intervalMillis, TimeUnit.MILLISECONDS);
  }

  private void sendTimeout(Pending<?> pending) {
    sendOutcome(pending, new Outcome.Unknown(Outcome.Reason.TIMEOUT));
  }

  private void sendOutcome(Pending<?> pending, Outcome outcome) {
    pending
        .reply()
        .sendResponse(
            () -> {
              Response.Builder response = translator.translateOutcome(pending.request(), outcome);
              return outcome instanceof Outcome.Answered
                  ? response.setReadStrategy("lease")
                  : response;
            });
  }
}
