package io.sunlog.baselines.etcd;

import io.sunlog.baselines.frontend.BaselineSettings;
import io.sunlog.baselines.frontend.ReplicaConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One etcd member, as a child that is killed together with this JVM.
 *
 * <p>A member's peer URL must be the same on all members, but each reaches it at another port of
 * the delay relay. So the URLs name Unix sockets, which etcd looks up in its own working directory.
 */
final class EtcdProcess {
  static final String PID_FILE_NAME = "etcd.pid";
  static final String CLIENT_SOCKET_NAME = "client:1";

  private EtcdProcess() {}

  static String formatPeerUrl(String replicaId) {
    return "unix://" + replicaId + ":1";
  }

  /** Returns a socket's path from the working directory, since at most 107 bytes are allowed. */
  static Path getSocketPath(ReplicaConfiguration configuration, String name) throws IOException {
    return Path.of("")
        .toRealPath()
        .relativize(configuration.getDataPath().toRealPath())
        .resolve(name);
  }

  /** The member is killed when the calling thread ends. */
  static Process startMember(ReplicaConfiguration configuration, BaselineSettings settings)
      throws IOException {
    Path directory = Files.createDirectories(configuration.getDataPath());
    Files.deleteIfExists(directory.resolve(CLIENT_SOCKET_NAME));
    for (ReplicaConfiguration.Member member : configuration.replicas()) {
      SocketForwarder.startForwarding(
          getSocketPath(configuration, member.id() + ":1"),
          ReplicaConfiguration.resolveAddress(member.peer()));
    }
    String members =
        configuration.replicas().stream()
            .map(member -> member.id() + "=" + formatPeerUrl(member.id()))
            .collect(Collectors.joining(","));
    ProcessBuilder builder =
        new ProcessBuilder(
                List.of(
                    "setpriv",
                    "--pdeathsig=KILL",
                    "etcd",
                    "--name=" + configuration.replicaId(),
                    "--data-dir=etcd",
                    "--initial-cluster=" + members,
                    "--initial-cluster-token=" + configuration.clusterId(),
                    "--initial-advertise-peer-urls=" + formatPeerUrl(configuration.replicaId()),
                    "--listen-peer-urls=http://" + configuration.listen().peer(),
                    "--listen-client-urls=unix://" + CLIENT_SOCKET_NAME,
                    "--advertise-client-urls=unix://" + CLIENT_SOCKET_NAME,
                    "--election-timeout=" + settings.electionTimeoutMillis(),
                    "--heartbeat-interval=" + settings.electionTimeoutMillis() / 10,
                    "--pre-vote",
                    "--max-txn-ops=8192",
                    "--quota-backend-bytes=" + (8L << 30),
                    "--experimental-backend-bbolt-freelist-type=map",
                    "--logger=zap",
                    "--log-level=error"))
            .directory(directory.toFile())
            .inheritIO();
    // As many processors as the other targets' JVMs see, and a heap that is not given back.
    int processorCount = Runtime.getRuntime().availableProcessors();
    builder.environment().putIfAbsent("GOMAXPROCS", Integer.toString(processorCount));
    builder.environment().putIfAbsent("GOGC", "400");
    builder.environment().putIfAbsent("GODEBUG", "madvdontneed=0");
    Process process = builder.start();
    Path partialFile = directory.resolve(PID_FILE_NAME + ".partial");
    Files.writeString(partialFile, Long.toString(process.pid()));
    Files.move(partialFile, directory.resolve(PID_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    return process;
  }
}
