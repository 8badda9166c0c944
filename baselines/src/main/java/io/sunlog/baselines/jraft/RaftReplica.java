package io.sunlog.baselines.jraft;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcProcessor;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.RpcFactoryHelper;
import io.sunlog.baselines.frontend.BaselineSettings;
import io.sunlog.baselines.frontend.ReplicaConfiguration;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import org.rocksdb.NativeLibraryLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A SOFAJRaft node with an fsynced RocksDB log and lease reads. It takes no snapshots. */
final class RaftReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);
  private static final int FORWARD_TIMEOUT_MILLIS = 5_000;

  private final String replicaId;
  private final LogClock clock = new LogClock(System::currentTimeMillis, System::nanoTime);
  private final Node node;
  private final RpcClient forwardingClient;
  private volatile long term;

  /** Starts the node. {@code applier} gets each committed entry with its term, on one thread. */
  RaftReplica(
      ReplicaConfiguration configuration,
      BaselineSettings settings,
      BiConsumer<Long, CommandBatch> applier)
      throws IOException {
    replicaId = configuration.replicaId();
    Path directory = Files.createDirectories(configuration.getDataPath());
    // By default each start leaves a copy of the library in the temporary directory if killed.
    NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    Configuration members = new Configuration();
    for (ReplicaConfiguration.Member member : configuration.replicas()) {
      members.addPeer(createPeerId(member.id()));
      AddressMappingRpcFactory.registerAddress(
          member.id(), ReplicaConfiguration.resolveAddress(member.peer()));
    }
    NodeOptions options = createOptions(settings);
    options.setInitialConf(members);
    options.setLogUri(directory.resolve("log").toString());
    options.setRaftMetaUri(directory.resolve("meta").toString());
    options.setFsm(new Listener(applier));
    InetSocketAddress address = ReplicaConfiguration.resolveAddress(configuration.listen().peer());
    RpcServer server =
        RaftRpcServerFactory.createRaftRpcServer(
            new Endpoint(address.getHostString(), address.getPort()));
    server.registerProcessor(new ForwardedEntryProcessor());
    node = new RaftGroupService("inventory", createPeerId(replicaId), options, server).start(false);
    server.init(null);
    forwardingClient = RpcFactoryHelper.rpcFactory().createRpcClient();
    forwardingClient.init(options);
  }

  private static NodeOptions createOptions(BaselineSettings settings) {
    NodeOptions options = new NodeOptions();
    options.setElectionTimeoutMs(settings.electionTimeoutMillis());
    // The unshared timers each wake a thread every millisecond.
    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
    RaftOptions raft = options.getRaftOptions();
    raft.setSync(true);
    raft.setReadOnlyOptions(
        settings.leaseReads() ? ReadOnlyOption.ReadOnlyLeaseBased : ReadOnlyOption.ReadOnlySafe);
    raft.setOpenStatistics(false);
    raft.setApplyBatch(256);
    raft.setDisruptorBufferSize(1 << 17);
    // The default of 256 is exhausted within one intercontinental round trip.
    raft.setMaxReplicatorInflightMsgs(1024);
    return options;
  }

  private static PeerId createPeerId(String id) {
    return new PeerId(id, 1);
  }

  Node getNode() {
    return node;
  }

  long getTerm() {
    return term;
  }

  /** Returns the replica that accepts entries, or an empty string if none is known to. */
  String getLeader() {
    PeerId leader = node.getLeaderId();
    if (leader == null || (leader.getIp().equals(replicaId) && !node.isLeader(false))) {
      return "";
    }
    return leader.getIp();
  }

  Status transferLeadership(String targetId) {
    return node.transferLeadershipTo(createPeerId(targetId));
  }

  /** Appends an entry, or forwards it to {@code leader}. It is lost if the leader changes. */
  void proposeEntry(String leader, byte[] entry) {
    if (leader.equals(replicaId)) {
      appendEntry(entry);
      return;
    }
    try {
      forwardingClient.invokeAsync(
          createPeerId(leader).getEndpoint(), entry, (_, _) -> {}, FORWARD_TIMEOUT_MILLIS);
    } catch (RemotingException failure) {
      LOGGER.debug("Cannot forward an entry to {}", leader, failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  long readLogTimeMillis() {
    return clock.readMillis();
  }

  private void appendEntry(byte[] entry) {
    node.apply(new Task(CommandBatch.setTime(entry, clock.readMillis()), _ -> {}));
  }

  private final class ForwardedEntryProcessor implements RpcProcessor<byte[]> {
    @Override
    public void handleRequest(RpcContext context, byte[] entry) {
      appendEntry(entry);
      context.sendResponse(new byte[0]);
    }

    @Override
    public String interest() {
      return byte[].class.getName();
    }
  }

  private final class Listener extends StateMachineAdapter {
    private final BiConsumer<Long, CommandBatch> applier;

    Listener(BiConsumer<Long, CommandBatch> applier) {
      this.applier = applier;
    }

    @Override
    public void onApply(Iterator entries) {
      while (entries.hasNext()) {
        applier.accept(entries.getTerm(), CommandBatch.decodeEntry(entries.getData()));
        var _ = entries.next();
      }
    }

    @Override
    public void onLeaderStart(long newTerm) {
      term = newTerm;
    }

    @Override
    public void onStartFollowing(LeaderChangeContext context) {
      term = context.getTerm();
    }
  }
}
