package io.sunlog.archive;

import io.sunlog.archive.store.ObjectStore;
import io.sunlog.node.NodeBuilder;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.NodeSession;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.archive.ArchiveStreams.Origin;
import io.sunlog.node.transport.LoopbackAddresses;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** A cluster of one embedded replica of {@link ListMachine}. */
final class EmbeddedReplica implements AutoCloseable {
  private final NodeConfiguration configuration;
  private final SunlogNode node;
  private final NodeSession session;

  /** Forms a new cluster in a new directory under {@code parent}. */
  EmbeddedReplica(String clusterId, Path parent) throws IOException {
    this(createConfiguration(clusterId, parent));
  }

  EmbeddedReplica(NodeConfiguration configuration) throws IOException {
    this.configuration = configuration;
    SunlogNode.permitBootstrap(configuration);
    node = SunlogNode.start(configuration, ListMachine.FACTORY);
    session = new NodeSession(node, Duration.ofSeconds(60));
    Conditions.waitUntil(node::isReady);
  }

  static NodeConfiguration createConfiguration(String clusterId, Path parent) throws IOException {
    int port = LoopbackAddresses.findUnusedAddresses(1).getFirst().getPort();
    return new NodeBuilder(clusterId, "a-1", Files.createTempDirectory(parent, clusterId))
        .setLogId(UUID.randomUUID())
        .addReplica("a-1", "a", "127.0.0.1", port)
        .buildConfiguration();
  }

  /** Restores {@code index}, starts the new cluster, and returns the size of its list. */
  static int restoreAndCount(ObjectStore store, long index, Path parent) throws Exception {
    NodeConfiguration configuration = createConfiguration("restored", parent);
    ArchiveReader.open(store).restoreIndex(index, configuration, ListMachine.FACTORY);
    try (EmbeddedReplica restored = new EmbeddedReplica(configuration)) {
      return ByteBuffer.wrap(restored.session.executeQuery(new byte[1])).getInt();
    }
  }

  /** Returns an index whose state has {@code command}, and no later one. */
  long executeCommand(byte[] command) throws Exception {
    session.executeCommand(command);
    return node.captureBackup().join().image().index();
  }

  NodeSource createSource() {
    return new NodeSource(node, configuration, ListMachine.FACTORY);
  }

  Archiver startArchiver(ObjectStore store) throws IOException {
    return Archiver.start(store, createSource(), Archiver.Options.DEFAULT);
  }

  /**
   * Adds the feed through {@code index} to a segment of {@code writer}, without a background
   * thread.
   */
  void archiveFeed(SegmentWriter writer, long index) throws IOException {
    writer.verifyOrigin(
        new Origin(configuration.clusterId(), "list", configuration.membership(), List.of()));
    Conditions.waitUntil(() -> node.getLastFeedIndex() >= index);
    while (writer.getLastIndex() < index) {
      writer.addRecord(node.readFeed(writer.getLastIndex() + 1, 1, 1 << 20).records().getFirst());
    }
    long nowMillis = System.currentTimeMillis();
    writer.markComplete(nowMillis, nowMillis, System.nanoTime());
    writer.writeSegment();
  }

  @Override
  public void close() {
    node.close();
  }
}
