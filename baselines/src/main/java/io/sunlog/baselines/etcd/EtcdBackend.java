package io.sunlog.baselines.etcd;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.sunlog.api.v1.ClientResult;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.baselines.etcd.api.ClusterGrpc;
import io.sunlog.baselines.etcd.api.Empty;
import io.sunlog.baselines.etcd.api.KVGrpc;
import io.sunlog.baselines.etcd.api.MaintenanceGrpc;
import io.sunlog.baselines.etcd.api.Member;
import io.sunlog.baselines.etcd.api.MoveLeaderRequest;
import io.sunlog.baselines.etcd.api.OperationResult;
import io.sunlog.baselines.etcd.api.StatusResponse;
import io.sunlog.baselines.etcd.api.TxnRequest;
import io.sunlog.baselines.etcd.api.TxnResponse;
import io.sunlog.baselines.frontend.Backend;
import io.sunlog.baselines.frontend.BaselineSettings;
import io.sunlog.baselines.frontend.Batcher;
import io.sunlog.baselines.frontend.EventLoops;
import io.sunlog.baselines.frontend.ReplicaConfiguration;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * A client of the local etcd member. A batch of reads or of writes is one transaction, in which
 * each write is a nested transaction with its own condition.
 */
final class EtcdBackend implements Backend {
  private static final int REQUEST_TIMEOUT_SECONDS = 5;
  private static final int MAX_RESPONSE_BYTES = 64 << 20;

  private record Pending(SeatTransaction transaction, Reply reply) {}

  private final ReplicaConfiguration configuration;
  private final ManagedChannel channel;
  private final Batcher<Pending> reads;
  private final Batcher<Pending> writes;
  private final Set<TransactionCall> activeCalls = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> memberIdsByReplicaId = new ConcurrentHashMap<>();
  private volatile State state = new State("", 0, 0, 0);
  private String lastKnownLeader = "";

  EtcdBackend(ReplicaConfiguration configuration, BaselineSettings settings, EventLoops loops)
      throws IOException {
    this.configuration = configuration;
    channel =
        NettyChannelBuilder.forAddress(
                new DomainSocketAddress(
                    EtcdProcess.getSocketPath(configuration, EtcdProcess.CLIENT_SOCKET_NAME)
                        .toString()))
            .channelType(EpollDomainSocketChannel.class, DomainSocketAddress.class)
            .eventLoopGroup(loops.group())
            .overrideAuthority("localhost")
            .usePlaintext()
            .directExecutor()
            .disableRetry()
            .maxInboundMessageSize(MAX_RESPONSE_BYTES)
            .build();
    reads = new Batcher<>(loops, settings.readDelay(), settings.maxBatchSize(), this::sendBatch);
    writes = new Batcher<>(loops, settings.writeDelay(), settings.maxBatchSize(), this::sendWrites);
  }

  /** Asks the member for its status, and blocks for up to a second. One thread calls it. */
  void updateState() {
    try {
      if (memberIdsByReplicaId.isEmpty()) {
        readMemberIds();
      }
      StatusResponse status =
          MaintenanceGrpc.newBlockingStub(channel)
              .withDeadlineAfter(1, TimeUnit.SECONDS)
              .status(Empty.getDefaultInstance());
      String leader =
          memberIdsByReplicaId.entrySet().stream()
              .filter(entry -> entry.getValue() == status.getLeader())
              .map(Map.Entry::getKey)
              .findFirst()
              .orElse("");
      state =
          new State(
              leader, status.getRaftTerm(), status.getRaftIndex(), status.getRaftAppliedIndex());
      if (!leader.isEmpty() && !leader.equals(lastKnownLeader)) {
        lastKnownLeader = leader;
        // A proposal that the old leader dropped would otherwise wait for its timeout.
        List.copyOf(activeCalls).forEach(call -> call.failRequests("the leader changed"));
      }
    } catch (StatusRuntimeException _) {
      channel.resetConnectBackoff();
    }
  }

  @Override
  public State getState() {
    return state;
  }

  @Override
  public void executeRequest(Request request, Reply reply) {
    if (request.hasCreateClient()) {
      var client = ClientResult.newBuilder().setClientId(UUID.randomUUID().toString());
      reply.sendResponse(() -> Responses.createOk().setClient(client));
      return;
    }
    SeatTransaction transaction = SeatTransaction.translateRequest(request);
    (transaction.writtenKeys().isEmpty() ? reads : writes).addItem(new Pending(transaction, reply));
  }

  @Override
  public void moveLeader(String replicaId, Reply reply) {
    long memberId = memberIdsByReplicaId.getOrDefault(replicaId, 0L);
    Thread.startVirtualThread(
        () -> {
          try {
            var _ =
                MaintenanceGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .moveLeader(MoveLeaderRequest.newBuilder().setTargetId(memberId).build());
            reply.sendResponse(Responses::createOk);
          } catch (StatusRuntimeException failure) {
            reply.sendResponse(
                () -> Responses.createInvalid(Responses.REFUSED, failure.toString()));
          }
        });
  }

  @Override
  public Response.Builder readFeedPage(long fromIndex) {
    return Responses.createInvalid(Responses.REFUSED, "the etcd target has no change feed");
  }

  private void readMemberIds() {
    List<Member> members =
        ClusterGrpc.newBlockingStub(channel)
            .withDeadlineAfter(1, TimeUnit.SECONDS)
            .memberList(Empty.getDefaultInstance())
            .getMembersList();
    for (ReplicaConfiguration.Member replica : configuration.replicas()) {
      members.stream()
          .filter(
              member -> member.getPeerUrlsList().contains(EtcdProcess.formatPeerUrl(replica.id())))
          .forEach(member -> memberIdsByReplicaId.put(replica.id(), member.getId()));
    }
  }

  /** etcd refuses a transaction that writes a key twice, so such writes go into a later one. */
  private void sendWrites(List<Pending> batch) {
    for (List<Pending> remaining = batch; !remaining.isEmpty(); ) {
      Set<ByteString> keys = new HashSet<>();
      List<Pending> disjoint = new ArrayList<>();
      List<Pending> deferred = new ArrayList<>();
      for (Pending write : remaining) {
        List<ByteString> writtenKeys = write.transaction().writtenKeys();
        (writtenKeys.stream().anyMatch(keys::contains) ? deferred : disjoint).add(write);
        keys.addAll(writtenKeys);
      }
      sendBatch(disjoint);
      remaining = deferred;
    }
  }

  private void sendBatch(List<Pending> batch) {
    TxnRequest.Builder transaction = TxnRequest.newBuilder();
    batch.forEach(pending -> transaction.addOnSuccess(pending.transaction().operation()));
    TransactionCall call = new TransactionCall(batch);
    activeCalls.add(call);
    KVGrpc.newStub(channel)
        .withDeadlineAfter(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .txn(transaction.build(), call);
  }

  private final class TransactionCall implements StreamObserver<TxnResponse> {
    private final List<Pending> batch;

    TransactionCall(List<Pending> batch) {
      this.batch = batch;
    }

    @Override
    public void onNext(TxnResponse response) {
      if (activeCalls.remove(this)) {
        for (int index = 0; index < batch.size(); index++) {
          Pending pending = batch.get(index);
          OperationResult result = response.getResults(index);
          pending.reply().sendResponse(() -> pending.transaction().responseBuilder().apply(result));
        }
      }
    }

    @Override
    public void onError(Throwable cause) {
      failRequests(cause.toString());
    }

    @Override
    public void onCompleted() {}

    /** The clients retry. */
    void failRequests(String message) {
      if (activeCalls.remove(this)) {
        for (Pending pending : batch) {
          pending.reply().sendResponse(() -> Responses.createUnknown(Responses.NO_LEADER, message));
        }
      }
    }
  }
}
