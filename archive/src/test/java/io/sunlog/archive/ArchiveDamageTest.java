package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.archive.store.DirectoryStore;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each test repairs what it damages. Segments 4, 5 and 6 have one command each. */
@Timeout(120)
final class ArchiveDamageTest {
  @TempDir static Path directory;
  private static ObjectStore store;
  private static Archive archive;
  private static final long[] INDEXES = new long[3];

  /** A time after each command, and before the next. */
  private static final Instant[] TIMES = new Instant[3];

  @BeforeAll
  static void writeArchive() throws Exception {
    store = new DirectoryStore(directory.resolve("archive"));
    archive = new Archive(store);
    SegmentWriter writer = new SegmentWriter(archive, null);
    try (EmbeddedReplica replica = new EmbeddedReplica("source", directory)) {
      replica.archiveFeed(writer, replica.executeCommand(new byte[1]));
      new BaseWriter(archive, writer).writeBase(replica.createSource());
      for (int slot = 0; slot < INDEXES.length; slot++) {
        INDEXES[slot] = replica.executeCommand(new byte[1]);
        Thread.sleep(20);
        TIMES[slot] = Instant.now();
        Thread.sleep(20);
        replica.archiveFeed(writer, INDEXES[slot]);
      }
    }
  }

  @Test
  void eachMissingOrDamagedPartIsNamed() throws Exception {
    BaseId base = archive.listBases().getFirst();
    String chunkKey = archive.listChunks().getFirst().getKey();
    for (String key :
        List.of(
            Archive.HEAD,
            base.getKey(),
            chunkKey,
            Archive.getSegmentKey(4),
            Archive.getSegmentKey(6))) {
      byte[] intact = store.readObject(key);
      byte[] flipped = intact.clone();
      flipped[flipped.length / 2] ^= 1;
      byte[] other = store.readObject(Archive.getSegmentKey(key.equals(Archive.HEAD) ? 6 : 5));
      for (byte[] damaged :
          Arrays.asList(null, flipped, Arrays.copyOf(intact, intact.length - 1), other)) {
        if (key.equals(Archive.HEAD) && Arrays.equals(damaged, other)) {
          continue; // A segment starts with the content of its head.
        }
        store.deleteObject(key);
        if (damaged != null) {
          store.createObject(key, damaged);
        }
        ArchiveReader reader = ArchiveReader.open(store);
        assertThat(reader.verifyObjects())
            .singleElement()
            .asString()
            .contains(store.getLocation(key));
        assertThatThrownBy(
                () ->
                    reader.restoreIndex(
                        reader.getLastIndex(), createConfiguration(), ListMachine.FACTORY))
            .isInstanceOf(ArchiveException.class)
            .hasMessageContaining(store.getLocation(key));
      }
      store.replaceObject(key, intact);
    }
    assertThat(ArchiveReader.open(store).verifyObjects()).isEmpty();
  }

  @Test
  void failedRestoreStartsNoReplicaAndEarlierMomentsRemain() throws Exception {
    String key = Archive.getSegmentKey(5);
    byte[] intact = store.readObject(key);
    store.deleteObject(key);
    try {
      ArchiveReader reader = ArchiveReader.open(store);
      NodeConfiguration configuration = createConfiguration();
      assertThatThrownBy(() -> reader.restoreIndex(INDEXES[2], configuration, ListMachine.FACTORY))
          .hasMessageContaining(key);
      assertThatThrownBy(() -> SunlogNode.start(configuration, ListMachine.FACTORY))
          .hasMessageContaining("interrupted restore");
      assertThatThrownBy(() -> new ArchiveFeed(reader).readRecords(INDEXES[0], _ -> true))
          .hasMessageContaining(key);
      assertThatThrownBy(() -> reader.findIndex(TIMES[0])).hasMessageContaining(key);

      reader.restoreIndex(INDEXES[0], configuration, ListMachine.FACTORY);
      assertThat(EmbeddedReplica.restoreAndCount(store, INDEXES[0], directory)).isEqualTo(2);
    } finally {
      store.replaceObject(key, intact);
    }
  }

  @Test
  void timeSelectsTheLastEarlierEntryAndNeverAShorterHistory() throws Exception {
    ArchiveReader reader = ArchiveReader.open(store);

    for (int slot = 0; slot < INDEXES.length; slot++) {
      assertThat(reader.findIndex(TIMES[slot])).isEqualTo(INDEXES[slot]);
    }
    for (Instant outside :
        List.of(
            TIMES[2].plusSeconds(3600), TIMES[0].minusSeconds(3600), Instant.MIN, Instant.MAX)) {
      assertThatThrownBy(() -> reader.findIndex(outside))
          .hasMessageContaining("cannot restore the time " + outside);
    }
    assertThatThrownBy(() -> reader.verifyIndex(INDEXES[2] + 1))
        .hasMessageContaining("to " + INDEXES[2] + " (");
  }

  @Test
  void anotherStateMachineOrAnotherResultIsRefused() throws Exception {
    ArchiveReader reader = ArchiveReader.open(store);

    assertThatThrownBy(
            () ->
                reader.restoreIndex(
                    INDEXES[0], createConfiguration(), new ListMachine.Factory("other", 0)))
        .hasMessageContaining("belongs to the state machine \"list\"");
    assertThatThrownBy(
            () ->
                reader.restoreIndex(
                    INDEXES[0], createConfiguration(), new ListMachine.Factory("list", 1)))
        .hasMessageContaining("index " + INDEXES[0])
        .hasMessageContaining("has another result");
  }

  private static NodeConfiguration createConfiguration() throws IOException {
    return EmbeddedReplica.createConfiguration("restored", directory);
  }
}
