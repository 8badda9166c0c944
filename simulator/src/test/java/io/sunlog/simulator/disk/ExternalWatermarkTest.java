package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.LostState;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The watermark through power losses, errors, wipes and several rollbacks. */
class ExternalWatermarkTest {
  private static final String ROLLBACK = "this replica had reached index";
  private static final Epoch ROOT = Epoch.createRoot(1, 1);
  private static final int SLOT_BYTES = 8192;

  /** The directory of a start between the last acknowledgement and a rollback. */
  enum IntermediateDirectory {
    INTACT,
    DELETED_LOG,
    EMPTIED_LOG,
    DELETED_IDENTITY,
    SNAPSHOT_WITHOUT_METADATA,
    OLDER_SNAPSHOT,
    OLDER_SNAPSHOT_WITH_CORRUPT_IDENTITY,
    FILE_COPY,
    WIPE
  }

  private final MemoryFileSystem volume = new MemoryFileSystem(1);
  private final MemoryFileSystem runtimeDirectory = new MemoryFileSystem(2);
  private final Storage storage = openStorage(volume, runtimeDirectory);
  private final MemoryFileSystem initialSnapshot = volume.copy();
  private final MemoryFileSystem olderSnapshot;
  private final MemoryFileSystem newerSnapshot;

  ExternalWatermarkTest() throws IOException {
    writeLog(storage, createVoter(1, 1), createEntries(1, 2));
    olderSnapshot = volume.copy();
    writeLog(storage, null, createEntries(3, 10));
    newerSnapshot = volume.copy();
    writeLog(storage, null, createEntries(11, 12));
  }

  @Test
  void watermarkDescribesTheLostStateAfterAPowerLoss() throws IOException {
    for (int seed = 0; seed < 6; seed++) {
      MemoryFileSystem persistentDirectory = new MemoryFileSystem(seed);
      Storage voter = openStorage(volume.copy(), persistentDirectory);
      writeLog(voter, createVoter(2, 1), List.of());
      List<LogEntry> lostEntries = createEntries(13, 14);
      writeLog(voter, null, lostEntries);

      persistentDirectory.losePower();

      RecoveredState state = openStorage(volume.copy(), persistentDirectory).getRecoveredState();
      assertThat(state.damage()).contains(ROLLBACK + " 14");
      LostState lost = Objects.requireNonNull(state.lostState());
      assertThat(Metadata.decodeMetadata(lost.metadata()).getTerm()).isEqualTo(2);
      assertThat(lost.lastPosition()).isEqualTo(lostEntries.getLast().getPosition());
    }
  }

  @Test
  void watermarkIsCreatedOnlyAtAPromotion() throws IOException {
    runtimeDirectory.wipe();
    Storage restarted = openStorage(volume.copy(), runtimeDirectory);

    writeLog(restarted, createLearner(1), createEntries(13, 13));
    assertThat(recoverState(newerSnapshot).damage()).isNull();

    writeLog(restarted, createVoter(1, 1), List.of());
    assertThat(recoverState(newerSnapshot).damage()).contains(ROLLBACK + " 13");
  }

  @Test
  void directoryThatHasRunOnAnotherMachineIsNoRollback() throws IOException {
    MemoryFileSystem moved = volume.copy();
    Metadata metadata = createVoter(1, 1);
    metadata.raiseDiskCounter(2);

    writeLog(openStorage(moved, new MemoryFileSystem(3)), metadata, createEntries(13, 14));

    assertThat(recoverState(moved).damage()).isNull();
  }

  /** LOSS-302: the original is stopped, and the clone rejoins its own cluster. */
  @ParameterizedTest(name = "the original was recovered: {0}")
  @ValueSource(booleans = {false, true})
  void cloneOfAnEarlierStateDoesNotReplaceTheWatermark(boolean recovered) throws IOException {
    Metadata original = createVoter(2, 12);
    original.enterEpoch(recovered ? ROOT.createDescendant(5, 2) : ROOT);
    writeLog(storage, original, List.of());
    MemoryFileSystem beforeSale = volume.copy();
    writeLog(storage, null, createEntries(13, 13));
    Storage clone = openStorage(olderSnapshot, runtimeDirectory);

    assertThatIOException()
        .isThrownBy(() -> writeLog(clone, createVoter(1, 3), createEntries(3, 3)))
        .withMessageContainingAll("belongs to a copy of this replica", "SUNLOG_RUNTIME_DIRECTORY");

    assertThat(recoverState(beforeSale).damage()).contains(ROLLBACK + " 13");
    assertThat(recoverState(volume).damage()).isNull();
  }

  @Test
  void cloneThatStartedBeforeTheLastWriteDoesNotReplaceTheWatermark() throws IOException {
    MemoryFileSystem beforeSale = volume.copy();
    Storage clone = openStorage(volume.copy(), runtimeDirectory);
    writeLog(storage, null, createEntries(13, 13));

    assertThatIOException()
        .isThrownBy(() -> writeLog(clone, createVoter(1, 1), List.of()))
        .withMessageContaining("has written it since this start");

    assertThat(recoverState(beforeSale).damage()).contains(ROLLBACK + " 13");
  }

  /** LOSS-302: after a reboot, the clone votes, sells and stops while the original verifies. */
  @Test
  void startThatFoundNoWatermarkDoesNotReplaceThatOfAClone() throws IOException {
    runtimeDirectory.wipe();
    Storage original = openStorage(volume.copy(), runtimeDirectory);
    MemoryFileSystem cloneVolume = volume.copy();
    MemoryFileSystem beforeSale;
    try (Storage clone = openStorage(cloneVolume, runtimeDirectory)) {
      writeLog(clone, createVoter(1, 1), List.of());
      beforeSale = cloneVolume.copy();
      writeLog(clone, null, createEntries(13, 13));
    }

    Throwable refusal = catchThrowable(() -> writeLog(original, createVoter(1, 1), List.of()));

    assertThat(recoverState(beforeSale).damage()).contains(ROLLBACK + " 13");
    assertThat(recoverState(cloneVolume).damage()).isNull();
    assertThat(refusal).hasMessageContaining("has written it since this start");
  }

  /** The stopped clone and the wiped original have each rejoined in their own cluster. */
  @Test
  @ExpectedToFail(value = "LOSS-302", withExceptions = AssertionError.class)
  void rejoinAtTheSamePositionDoesNotReplaceTheWatermarkOfAClone() throws IOException {
    MemoryFileSystem cloneVolume = new MemoryFileSystem(3);
    Storage clone = openStorage(cloneVolume, runtimeDirectory);
    writeLog(clone, createVoter(1, 13), createEntries(1, 13));
    MemoryFileSystem beforeSale = cloneVolume.copy();
    writeLog(clone, null, createEntries(14, 14));
    Storage original = openStorage(new MemoryFileSystem(4), runtimeDirectory);

    var _ = catchThrowable(() -> writeLog(original, createVoter(1, 13), createEntries(1, 13)));

    assertThat(recoverState(beforeSale).damage()).contains(ROLLBACK + " 14");
  }

  /** The original is stopped, and the clone under another path rejoins its own cluster. */
  @Test
  @ExpectedToFail(value = "OTHER-393", withExceptions = AssertionError.class)
  void cloneThatRunsAheadDoesNotFlagItsIntactOriginal() throws IOException {
    MemoryFileSystem clone = volume.copy();
    clone.setDirectoryPath("memory:/clone/");

    writeLog(openStorage(clone, runtimeDirectory), createVoter(2, 13), createEntries(13, 13));

    assertThat(recoverState(volume).damage()).isNull();
  }

  /** The replica has moved to another path. The files and calls are those of the previous test. */
  @Test
  void directoryThatHasMovedExposesItsFormerCopy() throws IOException {
    MemoryFileSystem moved = volume.copy();
    moved.setDirectoryPath("memory:/clone/");

    writeLog(openStorage(moved, runtimeDirectory), createVoter(2, 13), createEntries(13, 13));

    assertThat(recoverState(volume).damage()).contains(ROLLBACK + " 13");
  }

  @Test
  void lostTermIsARollback() throws IOException {
    MemoryFileSystem beforeVote = volume.copy();

    writeLog(storage, createVoter(2, 1), List.of());

    assertThat(recoverState(beforeVote).damage()).contains(ROLLBACK);
  }

  @Test
  void lostPeriodicWriteIsARollback() throws IOException {
    MemoryFileSystem beforeWrite = volume.copy();
    Metadata metadata = createVoter(1, 1);
    metadata.raiseDiskCounter(1);
    byte[] encoded = StorageFixture.encodeMetadata(metadata);
    DiskRequest write =
        new DiskRequest.Write(1, encoded, null, DiskRequest.Write.NO_TRUNCATION, List.of(), true);

    storage.execute(DiskRequest.Queue.LOG, List.of(write), _ -> {});

    assertThat(recoverState(volume).damage()).isNull();
    assertThat(recoverState(beforeWrite).damage()).contains(ROLLBACK);
  }

  @ParameterizedTest(name = "the intact volume restarts first: {0}")
  @ValueSource(booleans = {false, true})
  void abandonedHistoryWithMoreBytesAndALaterTermAndRejoinIsARollback(boolean restarts)
      throws IOException {
    if (restarts) {
      openStorage(volume.copy(), runtimeDirectory).close();
    }
    Storage abandoned = openStorage(newerSnapshot, new MemoryFileSystem(3));
    for (int term = 2; term < 100; term++) {
      writeLog(abandoned, createVoter(term, 9), List.of());
    }

    assertThat(recoverState(newerSnapshot).damage()).contains(ROLLBACK + " 12");
  }

  /** The process was killed between the fsync of the truncation and the watermark's write. */
  @Test
  void truncationAfterTheWatermarkIsNoRollback() throws IOException {
    MemoryFileSystem earlierWatermark = runtimeDirectory.copy();
    DiskRequest truncation = new DiskRequest.Write(2, null, null, 11, List.of());
    storage.execute(DiskRequest.Queue.LOG, List.of(truncation), _ -> {});

    assertThat(openStorage(volume.copy(), earlierWatermark).getRecoveredState().damage()).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void startThatNeverVotesChangesNoEvidenceWhereverItCrashes(IntermediateDirectory kind)
      throws IOException {
    boolean crashed = true;
    for (int operationCount = 0; crashed; operationCount++) {
      MemoryFileSystem directory = createDirectory(kind);
      directory.scheduleCrash(operationCount);
      try {
        writeLog(openStorage(directory, runtimeDirectory), createLearner(5), List.of());
        crashed = false;
      } catch (IOException | RuntimeException e) {
        assertThat(e).hasStackTraceContaining(MemoryFileSystem.CrashException.class.getName());
      }

      assertThat(recoverState(newerSnapshot).damage()).contains(ROLLBACK);
      assertThat(recoverState(volume).damage()).isNull();
    }
  }

  @Test
  void rejoinOfAWipedDiskExposesEveryEarlierDirectoryUnderAnyPath() throws IOException {
    MemoryFileSystem wiped = new MemoryFileSystem(3);
    wiped.setDirectoryPath("memory:/other/");

    writeLog(openStorage(wiped, runtimeDirectory), createVoter(1, 12), createEntries(1, 12));

    assertThat(recoverState(volume).damage()).contains(ROLLBACK);
    assertThat(recoverState(wiped).damage()).isNull();
  }

  /** Terms and indexes do not order the directories of different epochs. */
  @Test
  void recoveryExposesAnAncestorAndASiblingWithLaterTerms() throws IOException {
    MemoryFileSystem ancestor = writeDirectory(ROOT, 9, new MemoryFileSystem(3));
    MemoryFileSystem sibling =
        writeDirectory(ROOT.createDescendant(3, 2), 9, new MemoryFileSystem(3));

    MemoryFileSystem recovered = writeDirectory(ROOT.createDescendant(5, 2), 2, runtimeDirectory);

    assertThat(recoverState(ancestor).damage()).contains(ROLLBACK);
    assertThat(recoverState(sibling).damage()).contains(ROLLBACK);
    assertThat(recoverState(recovered).damage()).isNull();
  }

  @Test
  void watermarkOfALostDiskSaysNothingAboutALaterEpoch() throws IOException {
    writeLog(storage, createVoter(9, 1), List.of());

    RecoveredState state =
        recoverState(writeDirectory(ROOT.createDescendant(3, 2), 2, new MemoryFileSystem(3)));

    assertThat(state.damage()).isNull();
  }

  @Test
  void rollbackIsDetectedAtTheStartThatAddsALogId() throws IOException {
    StorageIdentity identity =
        new StorageIdentity(
            StorageFixture.IDENTITY.clusterId(),
            StorageFixture.IDENTITY.replicaId(),
            LogId.parseId("00000000-0000-4000-8000-000000000001"));

    Storage restarted =
        Storage.open(
            newerSnapshot, runtimeDirectory, identity, StorageFixture.createOptions(4096), _ -> {});

    assertThat(restarted.getRecoveredState().damage()).contains(ROLLBACK);
  }

  @Test
  void secondBootstrapUnderTheSameIdsHasItsOwnWatermark() throws IOException {
    MemoryFileSystem otherVolume = new MemoryFileSystem(3);
    Metadata otherBootstrap = createVoter(7, 1);
    otherBootstrap.enterEpoch(Epoch.createRoot(99, 1));

    Storage other = openStorage(otherVolume, runtimeDirectory);
    writeLog(other, otherBootstrap, createEntries(1, 29));
    MemoryFileSystem otherSnapshot = otherVolume.copy();
    writeLog(other, null, createEntries(30, 30));

    assertThat(recoverState(otherSnapshot).damage()).contains(ROLLBACK + " 30");
    assertThat(recoverState(volume).damage()).isNull();
    assertThat(recoverState(otherVolume).damage()).isNull();
    assertThat(recoverState(newerSnapshot).damage()).contains(ROLLBACK + " 12");
  }

  @ParameterizedTest(name = "the fsync fails: {0}")
  @ValueSource(booleans = {false, true})
  void writeIsNotReportedAsDurableWithoutItsWatermark(boolean syncFails) {
    if (syncFails) {
      runtimeDirectory.scheduleSyncFailure(0);
    } else {
      runtimeDirectory.setWritesFailing(true);
    }
    List<DiskEvent> events = new ArrayList<>();
    List<DiskRequest> write = List.of(createWrite(null, createEntries(13, 14)));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatIOException()
          .isThrownBy(() -> storage.execute(DiskRequest.Queue.LOG, write, events::add))
          .withMessageStartingWith("cannot keep the rollback watermark in memory:")
          .withMessageContaining("SUNLOG_RUNTIME_DIRECTORY");
      runtimeDirectory.setWritesFailing(false);
    }
    assertThat(events).isEmpty();
  }

  @Test
  void fullRuntimeDirectoryIsNotReportedAsAFullDataDirectory() throws IOException {
    MemoryFileSystem fullDirectory = new MemoryFileSystem(3);
    fullDirectory.setCapacity(0);
    Storage restarted = openStorage(volume.copy(), fullDirectory);

    assertThatIOException()
        .isThrownBy(() -> writeLog(restarted, createVoter(1, 1), List.of()))
        .withMessageStartingWith("cannot keep the rollback watermark");
  }

  @Test
  void unreadableWatermarkRefusesTheStartAndStaysEvidence() throws IOException {
    runtimeDirectory.setUnreadableFiles(_ -> true);

    assertThatIOException()
        .isThrownBy(() -> openStorage(newerSnapshot, runtimeDirectory))
        .withMessageStartingWith("cannot keep the rollback watermark");

    runtimeDirectory.setUnreadableFiles(_ -> false);
    assertThat(recoverState(newerSnapshot).damage()).contains(ROLLBACK + " 12");
  }

  @Test
  void corruptWatermarkIsDamageUntilARejoinReplacesIt() throws IOException {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 200; iteration++) {
      byte[] content = new byte[random.nextInt(2 * SLOT_BYTES)];
      random.nextBytes(content);
      try (FileSystem.File file = runtimeDirectory.openFile(getWatermarkName())) {
        file.truncate(0);
        file.write(ByteBuffer.wrap(content), 0);
      }
      assertThat(recoverState(volume).damage()).contains("because it is corrupt");
    }
    MemoryFileSystem rejoined = volume.copy();

    writeLog(openStorage(rejoined, runtimeDirectory), createVoter(1, 12), List.of());

    assertThat(recoverState(rejoined).damage()).isNull();
    assertThat(recoverState(newerSnapshot).damage()).contains(ROLLBACK);
  }

  /** LOSS-220: the older slot passed for the acknowledged state, as after a torn write. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rollbackOfTheLastWriteIsDetectedAlthoughOneSlotIsCorrupt(int slotIndex) throws IOException {
    for (int index = 13; index < 15; index++) {
      MemoryFileSystem beforeWrite = volume.copy();
      writeLog(storage, null, createEntries(index, index));

      runtimeDirectory.flipBit(getWatermarkName(), slotIndex * SLOT_BYTES + 17, 0);

      assertThat(recoverState(beforeWrite).damage()).contains(ROLLBACK + " " + index);
      assertThat(recoverState(volume).damage()).isNull();
    }
  }

  /** The slot begins with its earlier content, and ends with that of the last write. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void tornSlotExposesARollbackAndIsNoEvidenceOtherwise(int slotIndex) throws IOException {
    try (FileSystem.File file = runtimeDirectory.openFile(getWatermarkName())) {
      int slotOffset = slotIndex * SLOT_BYTES;
      ByteBuffer earlierSlot = ByteBuffer.allocate((int) file.getSize() - SLOT_BYTES);
      file.read(earlierSlot, slotOffset);
      MemoryFileSystem beforeWrite = volume.copy();
      writeLog(storage, createVoter(2, 1), createEntries(13, 13));

      for (int length = 1; length < earlierSlot.capacity(); length++) {
        file.write(earlierSlot.slice(0, length), slotOffset);

        assertThat(recoverState(beforeWrite).damage()).contains(ROLLBACK + " 13");
        assertThat(recoverState(volume).damage()).isNull();
      }
    }
  }

  @ParameterizedTest(name = "corrupt slots, as bits: {0}")
  @ValueSource(ints = {0b01, 0b10, 0b11})
  void corruptWatermarkStaysEvidenceWhereverAStartCrashes(int corruptSlots) throws IOException {
    for (int slotIndex = 0; slotIndex < 2; slotIndex++) {
      if ((corruptSlots >> slotIndex & 1) == 1) {
        runtimeDirectory.flipBit(getWatermarkName(), slotIndex * SLOT_BYTES + 17, 0);
      }
    }
    boolean crashed = true;
    for (int operationCount = 0; crashed; operationCount++) {
      MemoryFileSystem directory = olderSnapshot.copy();
      directory.scheduleCrash(operationCount);
      try {
        openStorage(directory, runtimeDirectory).close();
        crashed = false;
      } catch (MemoryFileSystem.CrashException _) {
        // The next iteration crashes one operation later.
      }
      directory.killProcess();
      assertThat(recoverState(directory).damage()).contains("the log ends here");

      writeLog(openStorage(directory, runtimeDirectory), createLearner(5), List.of());
      assertThat(recoverState(newerSnapshot).damage()).contains("the log ends here");
    }
  }

  @Test
  void lossOfTheLastWriteIsReportedUntilTheRejoin() throws IOException {
    Storage restarted = openStorage(newerSnapshot, runtimeDirectory);
    assertThat(restarted.getRecoveredState().damage()).contains(ROLLBACK + " 12");
    assertThat(recoverState(newerSnapshot).damage()).contains(ROLLBACK + " 12");

    writeLog(restarted, createVoter(1, 13), createEntries(11, 13));

    assertThat(recoverState(newerSnapshot).damage()).isNull();
  }

  @Test
  void deletedWatermarkReturnsWithTheNextMetadata() throws IOException {
    runtimeDirectory.deleteFile(getWatermarkName());

    writeLog(storage, createVoter(1, 1), List.of());

    assertThat(recoverState(newerSnapshot).damage()).contains(ROLLBACK + " 12");
  }

  /** The crash tears the write that it interrupts, whether that creates or updates the file. */
  @ParameterizedTest(name = "the watermark exists: {0}")
  @ValueSource(booleans = {false, true})
  void powerLossAtAnyOperationKeepsTheAcknowledgedStateAndFlagsNoIntactDisk(boolean exists)
      throws IOException {
    boolean crashed = true;
    for (int operationCount = 0; crashed; operationCount++) {
      MemoryFileSystem intact = volume.copy();
      MemoryFileSystem watermarks =
          exists ? runtimeDirectory.copy() : new MemoryFileSystem(operationCount);
      Storage restarted = openStorage(intact, watermarks);
      MemoryFileSystem beforeLastAcknowledgement = exists ? newerSnapshot : null;
      watermarks.scheduleCrash(operationCount);
      try {
        for (int index = 13; index < 17; index++) {
          MemoryFileSystem beforeWrite = intact.copy();
          writeLog(restarted, createVoter(1, 1), createEntries(index, index));
          beforeLastAcknowledgement = beforeWrite;
        }
        crashed = false;
      } catch (IOException e) {
        assertThat(e).hasRootCauseInstanceOf(MemoryFileSystem.CrashException.class);
      }
      watermarks.losePower();

      assertThat(openStorage(intact.copy(), watermarks).getRecoveredState().damage()).isNull();
      if (beforeLastAcknowledgement != null) {
        assertThat(
                openStorage(beforeLastAcknowledgement.copy(), watermarks)
                    .getRecoveredState()
                    .damage())
            .as("operation %d", operationCount)
            .contains(ROLLBACK);
      }
    }
  }

  private MemoryFileSystem createDirectory(IntermediateDirectory kind) throws IOException {
    MemoryFileSystem directory =
        switch (kind) {
          case INTACT, DELETED_LOG, EMPTIED_LOG, DELETED_IDENTITY -> volume.copy();
          case SNAPSHOT_WITHOUT_METADATA -> initialSnapshot.copy();
          case OLDER_SNAPSHOT, OLDER_SNAPSHOT_WITH_CORRUPT_IDENTITY -> olderSnapshot.copy();
          case FILE_COPY -> volume.copyFiles();
          case WIPE -> new MemoryFileSystem(3);
        };
    for (String name : directory.listFiles()) {
      if ((kind == IntermediateDirectory.DELETED_LOG && name.startsWith("log-"))
          || (kind == IntermediateDirectory.DELETED_IDENTITY && name.equals("identity"))) {
        directory.deleteFile(name);
      } else if (kind == IntermediateDirectory.EMPTIED_LOG && name.startsWith("log-")) {
        directory.deleteFile(name);
        directory.createFile(name).close();
      }
    }
    if (kind == IntermediateDirectory.OLDER_SNAPSHOT_WITH_CORRUPT_IDENTITY) {
      directory.flipBit("identity", 17, 0);
    }
    return directory;
  }

  private static MemoryFileSystem writeDirectory(Epoch epoch, long term, FileSystem watermarks)
      throws IOException {
    MemoryFileSystem directory = new MemoryFileSystem(4);
    Metadata metadata = createVoter(term, 1);
    metadata.enterEpoch(epoch);
    writeLog(openStorage(directory, watermarks), metadata, createEntries(1, 12));
    return directory;
  }

  private String getWatermarkName() throws IOException {
    assertThat(runtimeDirectory.listFiles()).hasSize(1);
    return runtimeDirectory.listFiles().getFirst();
  }

  private RecoveredState recoverState(MemoryFileSystem directory) throws IOException {
    return openStorage(directory.copy(), runtimeDirectory.copy()).getRecoveredState();
  }

  static Metadata createVoter(long term, long rejoinIndex) {
    Metadata metadata = new Metadata(null, 3);
    metadata.raiseTerm(term);
    metadata.enterEpoch(ROOT);
    metadata.recordRejoin(new LogPosition(1, rejoinIndex));
    return metadata;
  }

  private static Metadata createLearner(long term) {
    Metadata metadata = createVoter(term, 1);
    metadata.setStartMark(DurableWatermark.NONE);
    return metadata;
  }

  static Storage openStorage(FileSystem volume, @Nullable FileSystem runtimeDirectory)
      throws IOException {
    return Storage.open(
        volume,
        runtimeDirectory,
        StorageFixture.IDENTITY,
        StorageFixture.createOptions(4096),
        _ -> {});
  }

  static void writeLog(Storage storage, @Nullable Metadata metadata, List<LogEntry> entries)
      throws IOException {
    storage.execute(DiskRequest.Queue.LOG, List.of(createWrite(metadata, entries)), _ -> {});
  }

  private static DiskRequest createWrite(@Nullable Metadata metadata, List<LogEntry> entries) {
    byte[] encoded = metadata == null ? null : StorageFixture.encodeMetadata(metadata);
    return new DiskRequest.Write(1, encoded, null, DiskRequest.Write.NO_TRUNCATION, entries);
  }
}
