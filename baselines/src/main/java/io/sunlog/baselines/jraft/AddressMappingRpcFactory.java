package io.sunlog.baselines.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.rpc.impl.BoltRaftRpcFactory;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * SOFAJRaft's own transport, with replica ids in place of host names. A peer's name must be the
 * same on all replicas, but each reaches it at another port of the delay relay. SOFAJRaft loads
 * this class as a service, so the addresses are static.
 */
@SPI(priority = 1)
public final class AddressMappingRpcFactory extends BoltRaftRpcFactory {
  private static final Map<String, Endpoint> ADDRESSES_BY_REPLICA_ID = new ConcurrentHashMap<>();

  static void registerAddress(String replicaId, InetSocketAddress address) {
    ADDRESSES_BY_REPLICA_ID.put(
        replicaId, new Endpoint(address.getHostString(), address.getPort()));
  }

  @Override
  public RpcClient createRpcClient(@Nullable ConfigHelper<RpcClient> helper) {
    return new MappingClient(super.createRpcClient(helper));
  }

  /** Listens only on the endpoint's address; the default is all interfaces. */
  @Override
  public RpcServer createRpcServer(Endpoint endpoint, @Nullable ConfigHelper<RpcServer> helper) {
    RpcServer server =
        new BoltRpcServer(
            new com.alipay.remoting.rpc.RpcServer(endpoint.getIp(), endpoint.getPort(), true));
    if (helper != null) {
      helper.config(server);
    }
    return server;
  }

  private static Endpoint getAddress(Endpoint name) {
    return Objects.requireNonNull(ADDRESSES_BY_REPLICA_ID.get(name.getIp()), name.getIp());
  }

  private record MappingClient(RpcClient client) implements RpcClient {
    @Override
    public boolean init(RpcOptions options) {
      return client.init(options);
    }

    @Override
    public void shutdown() {
      client.shutdown();
    }

    @Override
    public boolean checkConnection(Endpoint name) {
      return client.checkConnection(getAddress(name));
    }

    @Override
    public boolean checkConnection(Endpoint name, boolean createIfAbsent) {
      return client.checkConnection(getAddress(name), createIfAbsent);
    }

    @Override
    public void closeConnection(Endpoint name) {
      client.closeConnection(getAddress(name));
    }

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicators) {
      client.registerConnectEventListener(replicators);
    }

    @Override
    public Object invokeSync(
        Endpoint name, Object request, InvokeContext context, long timeoutMillis)
        throws InterruptedException, RemotingException {
      return client.invokeSync(getAddress(name), request, context, timeoutMillis);
    }

    @Override
    public void invokeAsync(
        Endpoint name,
        Object request,
        InvokeContext context,
        InvokeCallback callback,
        long timeoutMillis)
        throws InterruptedException, RemotingException {
      client.invokeAsync(getAddress(name), request, context, callback, timeoutMillis);
    }
  }
}
