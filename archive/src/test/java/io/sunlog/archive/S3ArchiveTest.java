package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.archive.store.DirectoryStore;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.archive.store.S3Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class S3ArchiveTest {
  @TempDir Path directory;

  @Test
  void directoryKeepsTheContractOfAStore() throws IOException {
    verifyContract(new DirectoryStore(directory.resolve("store")));
  }

  /** As if the chunks were on another volume, which has been unmounted. */
  @Test
  void writeThroughADanglingLinkFails() throws IOException {
    Files.createSymbolicLink(directory.resolve("chunks"), directory.resolve("absent/chunks"));
    ObjectStore store = new DirectoryStore(directory);

    assertThatThrownBy(() -> store.createObject("chunks/1", new byte[1]))
        .hasMessageContaining("cannot write " + directory.resolve("chunks/1"));
    assertThatThrownBy(() -> store.replaceObject("chunks/1", new byte[1]))
        .hasMessageContaining("cannot write " + directory.resolve("chunks/1"));
  }

  @Test
  void archiveInS3RestoresAndNamesItsFaults() throws Exception {
    try (S3Server server = new S3Server(Files.createDirectory(directory.resolve("server")));
        ObjectStore plain =
            new S3Store("s3://sales", server.createClientBuilder(S3Server.SECRET_KEY));
        ObjectStore store =
            new S3Store("s3://sales/a/b/", server.createClientBuilder(S3Server.SECRET_KEY));
        ObjectStore unauthorized =
            new S3Store("s3://sales/a/b", server.createClientBuilder("wrong"));
        ObjectStore absent =
            new S3Store("s3://absent", server.createClientBuilder(S3Server.SECRET_KEY));
        EmbeddedReplica replica = new EmbeddedReplica("source", directory)) {
      verifyContract(plain);
      byte[] command = new byte[1 << 20];
      new Random(1).nextBytes(command);
      replica.executeCommand(command);
      long index;
      try (Archiver archiver = replica.startArchiver(store)) {
        Conditions.waitForIndex(archiver, 0);
        index = replica.executeCommand(command);
        Conditions.waitForIndex(archiver, replica.executeCommand(command));
      }

      assertThat(EmbeddedReplica.restoreAndCount(store, index, directory)).isEqualTo(2);
      String chunkKey = new Archive(store).listChunks().getFirst().getKey();
      store.deleteObject(chunkKey);
      assertThat(ArchiveReader.open(store).verifyObjects())
          .containsExactly("s3://sales/a/b/" + chunkKey + " is missing");
      assertThatThrownBy(() -> replica.startArchiver(unauthorized))
          .hasMessageContainingAll("cannot read s3://sales/a/b/head", "403");
      assertThatThrownBy(() -> replica.startArchiver(absent))
          .hasMessageContainingAll("s3://absent/", "bucket does not exist");
    }
  }

  private static void verifyContract(ObjectStore store) throws IOException {
    assertThat(store.readObject("d/2")).isNull();
    assertThat(store.listNames("d")).isEmpty();
    for (String key : List.of("d/3", "d/1", "d/2", "d/4", "dd/2")) {
      assertThat(store.createObject(key, new byte[] {1})).isTrue();
    }
    assertThat(store.createObject("d/2", new byte[] {2})).isFalse();
    assertThat(store.readObject("d/2")).containsExactly(1);
    store.replaceObject("d/2", new byte[] {3});
    assertThat(store.readObject("d/2")).containsExactly(3);
    assertThat(store.listNames("d", "1", "4")).containsExactly("2", "3");
    store.deleteObject("d/3");
    store.deleteObject("d/3");
    assertThat(store.listNames("d")).containsExactly("1", "2", "4");
  }
}
