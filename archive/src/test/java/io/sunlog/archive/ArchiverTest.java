package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.archive.store.DirectoryStore;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.node.BackupFormat;
import io.sunlog.node.archive.ArchiveStreams;
import io.sunlog.node.archive.ChunkHash;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
final class ArchiverTest {
  private static final Duration SHORTEST_RETENTION = Duration.ofNanos(1);

  @TempDir Path directory;
  private ObjectStore store;
  private Archive archive;
  private EmbeddedReplica replica;

  @BeforeEach
  void startReplica() throws IOException {
    store = new DirectoryStore(directory.resolve("archive"));
    archive = new Archive(store);
    replica = new EmbeddedReplica("source", directory);
  }

  @AfterEach
  void stopReplica() {
    replica.close();
  }

  @Test
  void writesWithUnknownOutcomesAreRepeated() throws Exception {
    AtomicInteger stepCount = new AtomicInteger();
    long index;
    // The second step follows the first segment's creation, and the sixth its head's.
    try (Archiver archiver =
        replica.startArchiver(
            new FaultyStore(
                store, () -> List.of(2, 6, 7, 13).contains(stepCount.incrementAndGet())))) {
      Conditions.waitForIndex(archiver, 0);
      index = replica.executeCommand(new byte[1]);
      Conditions.waitForIndex(archiver, index);
    }

    assertThat(stepCount.get()).isGreaterThan(13);
    assertThat(ArchiveReader.open(store).verifyObjects()).isEmpty();
    assertThat(EmbeddedReplica.restoreAndCount(store, index, directory)).isEqualTo(1);
  }

  @Test
  void killAtAnyStepLosesNothingAndResumes() throws Exception {
    long index = replica.executeCommand(new byte[1]);
    writeRound(store, index);
    int commandCount = 1;
    boolean completed = false;
    for (int killStep = 1; !completed; killStep++) {
      AtomicInteger remainingSteps = new AtomicInteger(killStep);
      long earlierIndex = index;
      index = replica.executeCommand(new byte[1]);
      commandCount++;
      try {
        writeRound(new FaultyStore(store, () -> remainingSteps.decrementAndGet() <= 0), index);
        completed = true;
      } catch (IOException killed) {
        assertThat(killed).hasMessage("injected fault");
      }
      ArchiveReader reader = ArchiveReader.open(store);
      assertThat(reader.verifyObjects()).as("step %d", killStep).isEmpty();
      assertThat(reader.listRanges())
          .singleElement()
          .matches(range -> range.lastIndex() >= earlierIndex);
      writeRound(store, index);
    }

    assertThat(commandCount).isGreaterThan(25);
    assertThat(archive.listBases()).hasSize(1);
    assertThat(archive.listChunks()).hasSize(1);
    assertThat(EmbeddedReplica.restoreAndCount(store, index, directory)).isEqualTo(commandCount);
  }

  @Test
  void baseStoresOnlyChangedChunksAndPruningKeepsTheRetention() throws Exception {
    Random random = new Random(1);
    byte[] command = new byte[1 << 20];
    SegmentWriter writer = new SegmentWriter(archive, null);
    List<Long> indexes = new ArrayList<>();
    for (int count = 0; count < 8; count++) {
      random.nextBytes(command);
      indexes.add(replica.executeCommand(command));
    }
    replica.archiveFeed(writer, indexes.getLast());
    BaseId first = new BaseWriter(archive, writer).writeBase(replica.createSource());
    int firstChunkCount = archive.listChunks().size();
    // This shifts all earlier bytes of the state.
    long index = replica.executeCommand(new byte[777]);
    replica.archiveFeed(writer, index);
    BaseId second = new BaseWriter(archive, writer).writeBase(replica.createSource());

    assertThat(firstChunkCount).isGreaterThan(7);
    assertThat(archive.listChunks()).hasSize(firstChunkCount + 1);

    new Pruner(archive, writer).pruneArchive(Duration.ofHours(1));
    assertThat(archive.listBases()).containsExactly(first, second);

    // The second base is still within the retention, by the replica's last checkpoint.
    new Pruner(archive, writer).pruneArchive(Duration.ofMillis(1));
    assertThat(EmbeddedReplica.restoreAndCount(store, first.index(), directory)).isEqualTo(8);

    replica.archiveFeed(writer, index);
    new Pruner(archive, writer).pruneArchive(SHORTEST_RETENTION);
    assertThat(archive.listBases()).containsExactly(second);
    assertThat(archive.listChunks()).hasSize(firstChunkCount);
    assertThat(archive.listSegments(0, second.segment())).isEmpty();
    assertThatThrownBy(() -> ArchiveReader.open(store).verifyIndex(first.index()))
        .hasMessageContaining("it has the indexes " + second.index());
    assertThat(EmbeddedReplica.restoreAndCount(store, index, directory)).isEqualTo(9);
  }

  @Test
  void secondWriterStopsTheFirstAlsoAfterPruningItsNextSegment() throws Exception {
    long index = replica.executeCommand(new byte[1]);
    SegmentWriter first = new SegmentWriter(archive, null);
    replica.archiveFeed(first, index);
    SegmentWriter second = new SegmentWriter(archive, archive.readHead());
    SegmentWriter paused = new SegmentWriter(archive, archive.readHead());
    byte[] head = store.readObject(Archive.HEAD);
    second.writeSegment();
    // As before the head's write, so only the segment's creation can expose the conflict.
    store.replaceObject(Archive.HEAD, head);

    assertThatThrownBy(first::writeSegment).hasMessageContaining("only one writer");

    writeRound(store, index);
    assertThat(store.readObject(Archive.getSegmentKey(2))).isNull();
    assertThatThrownBy(paused::writeSegment).hasMessageContaining("only one writer");
    assertThat(ArchiveReader.open(store).verifyObjects()).isEmpty();
  }

  @Test
  void anotherClusterOrAnotherHistoryIsRefused() throws Exception {
    long index = replica.executeCommand(new byte[1]);
    writeRound(store, index);
    byte[] head = store.readObject(Archive.HEAD);

    try (EmbeddedReplica restored = new EmbeddedReplica("restored", directory);
        Archiver archiver = restored.startArchiver(store)) {
      assertThatThrownBy(archiver.getTerminationFuture()::join)
          .hasMessageContaining("a restored cluster needs a new archive");
    }
    try (EmbeddedReplica formedAgain = new EmbeddedReplica("source", directory)) {
      while (formedAgain.executeCommand(new byte[2]) < index) {
        // Its log must reach the archive's.
      }
      try (Archiver archiver = formedAgain.startArchiver(store)) {
        assertThatThrownBy(archiver.getTerminationFuture()::join)
            .hasMessageContaining("has another entry at index " + index);
      }
    }
    assertThat(store.readObject(Archive.HEAD)).isEqualTo(head);
  }

  @Test
  void fastReplicaClockExtendsNoRestorableTime() throws Exception {
    long index = replica.executeCommand(new byte[1]);
    writeRound(store, index);
    SegmentHeader header = archive.readHead();
    Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(stream);
    header.origin().writeTo(output);
    LogEntry entry = LogEntry.create(index + 1, 1, 0, new Payload.NoOp(0));
    BackupFormat.writeRecord(
        output, new AppliedEntry(entry, AppliedEntry.Disposition.PROTOCOL, new byte[0]));
    output.writeByte(BackupFormat.END_OF_FEED);
    new ArchiveStreams.Checkpoint(index + 1, 0, tomorrow.toEpochMilli()).writeTo(output);
    ArchiveSource source =
        new ArchiveSource() {
          @Override
          public InputStream openFeed(long fromIndex) {
            return new ByteArrayInputStream(stream.toByteArray());
          }

          @Override
          public InputStream openBase(Set<ChunkHash> knownChunks) {
            throw new UnsupportedOperationException();
          }
        };

    assertThatThrownBy(new FeedFollower(source, new SegmentWriter(archive, header))::followStream)
        .isInstanceOf(EOFException.class);

    ArchiveReader reader = ArchiveReader.open(store);
    assertThat(reader.getLastIndex()).isEqualTo(index + 1);
    assertThatThrownBy(() -> reader.findIndex(tomorrow.minusSeconds(1)))
        .hasMessageContaining("cannot restore the time");
  }

  @Test
  void entriesAfterAGapNeedANewBase() throws Exception {
    long index = replica.executeCommand(new byte[1]);
    writeRound(store, index);
    SegmentWriter writer = new SegmentWriter(archive, archive.readHead());
    long laterMillis = System.currentTimeMillis() + 60_000;
    LogEntry entry =
        LogEntry.create(index + 10, 1, 0, new Payload.NoOp(0)).withWallTime(laterMillis);
    writer.addRecord(new AppliedEntry(entry, AppliedEntry.Disposition.PROTOCOL, new byte[0]));
    writer.writeSegment();

    ArchiveReader reader = ArchiveReader.open(store);
    assertThat(reader.listRanges()).singleElement().matches(range -> range.lastIndex() == index);
    assertThatThrownBy(() -> reader.verifyIndex(reader.getLastIndex()))
        .hasMessageContaining("cannot restore index " + (index + 10));
    assertThatThrownBy(() -> reader.findIndex(Instant.ofEpochMilli(laterMillis - 1)))
        .hasMessageContaining("cannot restore the time");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "1, true"})
  void timeBeforeARecoveryIncludesTheEntriesThatItMoved(int archivedCount, boolean replaced)
      throws Exception {
    long keptIndex = replica.executeCommand(new byte[1]);
    writeRound(store, keptIndex);
    SegmentWriter writer = new SegmentWriter(archive, archive.readHead());
    long recoveryIndex = 1L << 52;
    Instant start = Instant.now().plusSeconds(60);
    if (archivedCount > 0) {
      addEntry(writer, keptIndex + 1, start.plusMillis(replaced ? 11 : 10), new Payload.NoOp(0));
    }
    addEntry(writer, recoveryIndex, start.plusSeconds(30), new Payload.Recovery(keptIndex, 3));
    addEntry(writer, recoveryIndex + 1, start.plusMillis(10), new Payload.NoOp(0));
    addEntry(writer, recoveryIndex + 2, start.plusMillis(20), new Payload.NoOp(0));
    writer.writeSegment();
    if (!replaced) {
      assertThatThrownBy(() -> ArchiveReader.open(store).findIndex(start.plusSeconds(1)))
          .hasMessageContaining("cannot restore the time");
    }
    addEntry(writer, recoveryIndex + 3, start.plusMillis(30), new Payload.NoOp(0));
    addEntry(writer, recoveryIndex + 4, start.plusSeconds(31), new Payload.NoOp(0));
    writer.writeSegment();

    ArchiveReader reader = ArchiveReader.open(store);
    assertThat(reader.findIndex(start)).isEqualTo(keptIndex);
    assertThat(reader.findIndex(start.plusMillis(25)))
        .isEqualTo(replaced ? keptIndex + 1 : recoveryIndex + 2);
    assertThat(reader.findIndex(start.plusSeconds(1)))
        .isEqualTo(replaced ? keptIndex + 1 : recoveryIndex + 3);
  }

  private static void addEntry(SegmentWriter writer, long index, Instant time, Payload payload)
      throws IOException {
    LogEntry entry =
        LogEntry.create(index, 1, time.toEpochMilli(), payload).withWallTime(time.toEpochMilli());
    writer.addRecord(new AppliedEntry(entry, AppliedEntry.Disposition.PROTOCOL, new byte[0]));
  }

  /** Resumes the archive, adds the feed and a base, and prunes all that is older. */
  private void writeRound(ObjectStore target, long index) throws Exception {
    Archive resumed = new Archive(target);
    Archive.End end = resumed.findEnd();
    SegmentWriter writer = new SegmentWriter(resumed, end == null ? null : end.header());
    replica.archiveFeed(writer, index);
    new BaseWriter(resumed, writer).writeBase(replica.createSource());
    replica.archiveFeed(writer, index);
    new Pruner(resumed, writer).pruneArchive(SHORTEST_RETENTION);
  }
}
