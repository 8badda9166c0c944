package io.sunlog.archive;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.ExecutionTimer;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.node.BackupFormat;
import io.sunlog.node.NodeBuilder;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.archive.ArchiveStreams.Checkpoint;
import io.sunlog.node.archive.ArchiveStreams.Origin;
import io.sunlog.node.archive.ChunkHash;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** A cluster of {@link ListMachine} without threads, whose time passes only when a test says so. */
final class ScriptedCluster implements ArchiveSource {
  /** Small, so that bases share chunks although the state is small. */
  private static final int CHUNK_BYTES = 256;

  private static final NodeConfiguration CONFIGURATION =
      createConfiguration("source", Path.of("unused"));

  /** Real time. */
  long nowMillis = 1_800_000_000_000L;

  long leaderErrorMillis;
  long sourceErrorMillis;

  /** The time that log time has omitted. */
  long outageMillis;

  /** False for a replica whose streams have format 1. */
  boolean sendsEpochIds = true;

  /** Runs between a base's capture and its manifest. */
  Closeable baseEndAction = () -> {};

  /** Every entry that ever existed, the lost ones too. */
  final NavigableMap<Long, AppliedEntry> records = new TreeMap<>();

  /** The real time at which each entry stopped being the last. */
  final NavigableMap<Long, Long> endMillis = new TreeMap<>();

  private final List<Long> epochIds = new ArrayList<>(List.of(1L));
  private final long startMillis = nowMillis;
  private AppliedState state = createEmptyState();
  private long term = 1;
  private long firstFeedIndex = 1;

  static NodeConfiguration createConfiguration(String clusterId, Path directory) {
    return new NodeBuilder(clusterId, "a-1", directory)
        .addReplica("a-1", "a", "127.0.0.1", 1)
        .buildConfiguration();
  }

  void advanceTime(Duration duration) {
    nowMillis += duration.toMillis();
  }

  long getLastIndex() {
    return state.getIndex();
  }

  long appendCommand(byte[] command) {
    return appendEntry(getLastIndex() + 1, new Payload.ScheduledCommand(command));
  }

  /** Loses the entries after {@code keptIndex}, and returns the index of the recovery's entry. */
  long recoverCluster(long keptIndex) {
    endMillis.put(getLastIndex(), nowMillis);
    state = createEmptyState();
    listHistory(keptIndex).forEach(record -> applyEntry(record.entry()));
    epochIds.addFirst(epochIds.getFirst() + 2);
    term++;
    return appendEntry(
        Math.max(records.lastKey(), IndexRanges.MIN_START_INDEX) + 2 * IndexRanges.MIN_GAP,
        new Payload.Recovery(keptIndex, 0));
  }

  /** Returns another log with the same names, whose feed starts at {@code firstIndex}. */
  ScriptedCluster createOtherLog(long firstIndex) {
    ScriptedCluster other = new ScriptedCluster();
    other.epochIds.set(0, -1L);
    LogEntry entry = LogEntry.create(firstIndex, 1, 0, new Payload.NoOp(0)).withWallTime(nowMillis);
    other.records.put(
        firstIndex, new AppliedEntry(entry, AppliedEntry.Disposition.PROTOCOL, new byte[0]));
    return other;
  }

  /** Keeps only the last entry in the feed. */
  void expireFeed() {
    firstFeedIndex = getLastIndex();
  }

  /** Returns the entries whose result is the state at {@code index}. */
  List<AppliedEntry> listHistory(long index) {
    List<AppliedEntry> history = new ArrayList<>();
    for (AppliedEntry record = records.get(index);
        record != null;
        record = records.get(record.entry().getPreviousIndex())) {
      history.add(record);
    }
    return history.reversed();
  }

  /** Returns the list that the state machine has at {@code index}. */
  List<byte[]> listCommands(long index) {
    return listHistory(index).reversed().stream()
        .map(record -> record.entry().decodePayload())
        .filter(Payload.ScheduledCommand.class::isInstance)
        .map(payload -> ((Payload.ScheduledCommand) payload).command())
        .toList();
  }

  /** The stream ends after one checkpoint. */
  @Override
  public InputStream openFeed(long fromIndex) throws IOException {
    long lastIndex = records.lastKey();
    long firstIndex = fromIndex == 0 ? lastIndex : Math.max(fromIndex, firstFeedIndex);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = startStream(bytes);
    for (AppliedEntry record : listHistory(lastIndex)) {
      if (record.entry().getIndex() >= firstIndex) {
        BackupFormat.writeRecord(output, record);
      }
    }
    output.writeByte(BackupFormat.END_OF_FEED);
    new Checkpoint(lastIndex, 0, nowMillis + sourceErrorMillis).writeTo(output);
    return new ByteArrayInputStream(bytes.toByteArray());
  }

  @Override
  public InputStream openBase(Set<ChunkHash> knownChunks) throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    state.captureSnapshot().writeTo(new DataOutputStream(snapshot));
    byte[] content = snapshot.toByteArray();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = startStream(bytes);
    output.writeLong(term);
    output.writeLong(getLastIndex());
    output.writeLong(nowMillis + sourceErrorMillis);
    // The oldest commands are last, so these chunks recur.
    for (int start = 0, end = (content.length - 1) % CHUNK_BYTES + 1;
        start < content.length;
        start = end, end += CHUNK_BYTES) {
      byte[] chunk = Arrays.copyOfRange(content, start, end);
      ChunkHash hash = ChunkHash.computeHash(chunk, chunk.length);
      output.writeInt(chunk.length);
      hash.writeTo(output);
      output.writeBoolean(!knownChunks.contains(hash));
      output.write(knownChunks.contains(hash) ? new byte[0] : chunk);
    }
    output.writeInt(0);
    return new ByteArrayInputStream(bytes.toByteArray()) {
      @Override
      public void close() throws IOException {
        baseEndAction.close();
      }
    };
  }

  private DataOutputStream startStream(ByteArrayOutputStream bytes) throws IOException {
    DataOutputStream output = new DataOutputStream(bytes);
    Membership membership = CONFIGURATION.membership();
    new Origin("source", "list", membership, sendsEpochIds ? epochIds : List.of()).writeTo(output);
    return output;
  }

  private long appendEntry(long index, Payload payload) {
    endMillis.putIfAbsent(getLastIndex(), nowMillis);
    LogEntry entry =
        LogEntry.create(index, term, nowMillis - startMillis - outageMillis, payload)
            .withWallTime(nowMillis + leaderErrorMillis);
    records.put(index, applyEntry(entry));
    return index;
  }

  private AppliedEntry applyEntry(LogEntry entry) {
    var record =
        state
            .getExecutionState()
            .applyEntry(entry, null, new ExecutionTimer(null), Integer.MAX_VALUE);
    state.observeEntry(entry, entry.hasCommands() ? null : entry.decodePayload());
    return Objects.requireNonNull(record).expandCommands().getFirst();
  }

  private static AppliedState createEmptyState() {
    return new StateLoader(ListMachine.FACTORY, CONFIGURATION.limits())
        .createEmptyState(CONFIGURATION.membership());
  }
}
