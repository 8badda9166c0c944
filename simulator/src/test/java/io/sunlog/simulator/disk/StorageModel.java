package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createEntry;
import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Sends random requests to storage, and checks each answer and recovery against a model. */
final class StorageModel {
  /** The log after one write. Compaction does not remove {@code entries}. */
  private record State(byte[] metadata, LogPosition base, List<LogEntry> entries) {
    long getLastIndex() {
      return base.index() + entries.size();
    }

    LogPosition getPosition(long index) {
      return index == base.index() ? base : getEntries(index, index).getFirst().getPosition();
    }

    List<LogEntry> getEntries(long firstIndex, long lastIndex) {
      return entries.subList(
          (int) (firstIndex - base.index() - 1), (int) (lastIndex - base.index()));
    }

    /** Returns the state that recovery makes of this one, given the newest {@code snapshot}. */
    State alignWith(LogPosition snapshot) {
      return snapshot.index() <= getLastIndex() && getPosition(snapshot.index()).equals(snapshot)
          ? this
          : new State(metadata, snapshot, List.of());
    }
  }

  private final SplittableRandom random;
  private final FileSystem fileSystem;
  private final StorageOptions options;

  /** The acknowledged state, followed by the state after each unacknowledged write. */
  private final List<State> states = new ArrayList<>();

  private StorageFixture fixture;
  private LogPosition snapshot = LogPosition.ORIGIN;
  private LogPosition pendingSnapshot = LogPosition.ORIGIN;
  private long compactedIndex;
  private long term = 1;
  private long sequence;

  /** The feed must keep those of these records that are not after the snapshot. */
  private IndexSet feedIndexes = IndexSet.EMPTY;

  StorageModel(SplittableRandom random, FileSystem fileSystem, int segmentBytes) {
    this.random = random;
    this.fileSystem = fileSystem;
    this.options = createOptions(segmentBytes);
    states.add(new State(null, LogPosition.ORIGIN, List.of()));
  }

  /** Opens storage, and checks what it recovered. */
  void recoverStorage() throws IOException {
    fixture = new StorageFixture(fileSystem, options);
    RecoveredState recovered = fixture.recovered;
    assertThat(recovered.damage()).isNull();
    LogPosition position =
        recovered.snapshot() == null ? LogPosition.ORIGIN : recovered.snapshot().position();
    assertThat(position).isIn(snapshot, pendingSnapshot);
    if (recovered.snapshot() != null) {
      assertThat(fixture.snapshotContent).isEqualTo(fixture.createSnapshotContent(position));
    }
    snapshot = position;
    pendingSnapshot = position;
    State state =
        states.reversed().stream()
            .map(candidate -> candidate.alignWith(position))
            .filter(candidate -> Arrays.equals(candidate.metadata(), recovered.metadata()))
            .filter(
                candidate ->
                    candidate
                        .getEntries(position.index() + 1, candidate.getLastIndex())
                        .equals(recovered.entries()))
            .findFirst()
            .orElseThrow(() -> new AssertionError(recovered + " is none of " + states));
    setAcknowledgedState(state);
    checkStoredLog(state, recovered);
    assertThat(fixture.storage.getFeedLastIndex()).isEqualTo(position.index());
    feedIndexes = feedIndexes.intersectWith(IndexSet.ofRange(1, position.index()));
    assertThat(feedIndexes.withoutIndexes(fixture.storage.getFeedCoverage().stored()))
        .isEqualTo(IndexSet.EMPTY);
    fixture.checkFeed();
  }

  void closeStorage() throws IOException {
    fixture.close();
  }

  void runRandomStep() throws IOException {
    switch (random.nextInt(16)) {
      case 0, 1 -> saveSnapshot();
      case 2 -> installSnapshot();
      case 3, 4 -> compactLog();
      case 5, 6, 7 -> fixture.storage.runMaintenance();
      case 8 -> readEntries();
      case 9 -> fetchFeedExtent();
      default -> writeBatch(null);
    }
  }

  private void checkStoredLog(State state, RecoveredState recovered) throws IOException {
    long baseIndex = recovered.logBase().index();
    assertThat(baseIndex)
        .isBetween(state.base().index(), Math.max(compactedIndex, state.base().index()));
    assertThat(recovered.logBase()).isEqualTo(state.getPosition(baseIndex));
    List<LogEntry> stored = state.getEntries(baseIndex + 1, state.getLastIndex());
    assertThat(fixture.readEntries(baseIndex + 1, Long.MAX_VALUE, Integer.MAX_VALUE))
        .isEqualTo(stored);
    Set<Long> terms = new HashSet<>();
    assertThat(recovered.termStarts())
        .isEqualTo(
            stored.stream()
                .filter(entry -> terms.add(entry.getTerm()))
                .map(LogEntry::getPosition)
                .toList());
  }

  private void writeBatch(LogPosition resetTo) throws IOException {
    List<DiskRequest> batch = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      batch.add(createWrite(batch.isEmpty() ? resetTo : null));
    }
    assertThat(fixture.execute(batch)).containsExactly(new DiskEvent.Written(sequence));
    setAcknowledgedState(states.getLast());
  }

  private DiskRequest.Write createWrite(LogPosition resetTo) {
    State state = states.getLast();
    byte[] metadata = random.nextInt(4) == 0 ? createEntry(0, sequence).getEncoded() : null;
    LogPosition base = resetTo == null ? state.base() : resetTo;
    List<LogEntry> entries = new ArrayList<>(resetTo == null ? state.entries() : List.of());
    long truncateFrom = DiskRequest.Write.NO_TRUNCATION;
    if (random.nextInt(5) == 0) {
      term++;
      truncateFrom = random.nextLong(snapshot.index(), base.index() + entries.size() + 1) + 1;
      entries.subList((int) (truncateFrom - base.index() - 1), entries.size()).clear();
    }
    List<LogEntry> appended = new ArrayList<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      appended.add(createEntry(term, base.index() + entries.size() + 1));
      entries.add(appended.getLast());
    }
    states.add(new State(metadata == null ? state.metadata() : metadata, base, entries));
    return new DiskRequest.Write(++sequence, metadata, resetTo, truncateFrom, appended);
  }

  private void setAcknowledgedState(State state) {
    states.clear();
    states.add(state);
  }

  private void saveSnapshot() throws IOException {
    State state = states.getLast();
    if (state.getLastIndex() > snapshot.index()) {
      long index = random.nextLong(snapshot.index(), state.getLastIndex()) + 1;
      long appliedIndex = random.nextLong(index, state.getLastIndex() + 1);
      fixture.appendFeed(snapshot.index() + 1, appliedIndex);
      feedIndexes = feedIndexes.withIndexes(IndexSet.ofRange(snapshot.index() + 1, appliedIndex));
      pendingSnapshot = state.getPosition(index);
      snapshot = fixture.saveSnapshot(pendingSnapshot).position();
      fixture.checkFeed();
    }
  }

  /** Installs a snapshot that is either after the log's end, or inside a divergent tail. */
  private void installSnapshot() throws IOException {
    LogPosition position = new LogPosition(++term, snapshot.index() + random.nextInt(1, 20));
    try (StorageFixture source = new StorageFixture(new MemoryFileSystem(0), options)) {
      SnapshotDescriptor descriptor = source.saveSnapshot(position);
      for (long offset = 0; offset < descriptor.sizeBytes(); offset += 500) {
        byte[] chunk = source.readChunk(descriptor, offset, 500);
        assertThat(fixture.execute(new DiskRequest.WriteSnapshotChunk(offset, chunk)))
            .isEqualTo(new DiskEvent.ChunkWritten(chunk.length));
      }
      pendingSnapshot = position;
      assertThat(fixture.installSnapshot(descriptor)).isTrue();
    }
    assertThat(fixture.snapshotContent).isEqualTo(fixture.createSnapshotContent(position));
    snapshot = position;
    writeBatch(position);
  }

  private void fetchFeedExtent() throws IOException {
    IndexSet missing = fixture.storage.getFeedCoverage().getMissing();
    if (!missing.isEmpty()) {
      try (StorageFixture source = new StorageFixture(new MemoryFileSystem(0), options)) {
        source.appendFeed(1, missing.ranges().getLast().last());
        fixture.fetchExtent(source);
      }
      IndexSet fetched = missing.intersectWith(fixture.storage.getFeedCoverage().stored());
      assertThat(fetched.ranges()).isNotEmpty();
      feedIndexes = feedIndexes.withIndexes(fetched);
    }
  }

  private void compactLog() throws IOException {
    compactedIndex = random.nextLong(compactedIndex, snapshot.index() + 1);
    fixture.execute(new DiskRequest.CompactLog(compactedIndex));
    fixture.deleteSnapshots(snapshot.index());
  }

  private void readEntries() throws IOException {
    State state = states.getLast();
    long baseIndex = Math.max(compactedIndex, state.base().index());
    if (baseIndex < state.getLastIndex()) {
      long fromIndex = random.nextLong(baseIndex, state.getLastIndex()) + 1;
      long throughIndex = random.nextLong(fromIndex, state.getLastIndex() + 1);
      List<LogEntry> entries = fixture.readEntries(fromIndex, throughIndex, random.nextInt(600));
      assertThat(entries)
          .isNotEmpty()
          .hasSizeLessThanOrEqualTo((int) (throughIndex - fromIndex + 1));
      assertThat(entries).isEqualTo(state.getEntries(fromIndex, fromIndex + entries.size() - 1));
    }
  }
}
