package io.sunlog.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.Backup;
import io.sunlog.node.BackupFile;
import io.sunlog.node.BackupWriter;
import io.sunlog.node.FeedPage;
import io.sunlog.statemachine.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.List;

/**
 * Reads a backup file with a repaired digest, and restores its inventory. A refusal of the file
 * must name it, and a restored inventory must have a stable encoding.
 */
final class BackupFuzzTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    StateImage image = new StateImage(6, 5000, 1, SampleData.createInventory().captureSnapshot());
    BackupWriter writer =
        BackupWriter.startFile(new Backup("cluster", Instant.EPOCH, image, null), output);
    var record =
        new AppliedEntry(
            LogEntry.create(6, 1, 0, new Payload.NoOp(0), null),
            AppliedEntry.Disposition.PROTOCOL,
            new byte[0]);
    writer.writeFeed(
        new Membership(List.of(new Membership.Member("a-1", "a"))),
        _ -> new FeedPage(6, 6, List.of(record)),
        6);
    writer.finishFile();
    return List.of(output.toByteArray());
  }

  @Override
  public boolean testInput(byte[] input) throws IOException {
    Path file = Files.write(Files.createTempFile("sunlog-fuzz", ".backup"), repairDigest(input));
    byte[] state;
    try {
      BackupFile verified = BackupFile.verifyFile(file);
      verified.readFeed(0, _ -> true);
      state = encodeSnapshot(verified.getBackup().image().stateMachine());
    } catch (IOException refusal) {
      assertThat(refusal).hasMessageContaining(file.toString());
      return false;
    } finally {
      Files.delete(file);
    }
    byte[] encoded;
    try {
      encoded = reencodeInventory(state);
    } catch (IOException _) {
      return false;
    }
    assertThat(reencodeInventory(encoded)).isEqualTo(encoded);
    return true;
  }

  private static byte[] reencodeInventory(byte[] state) throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(state));
    return encodeSnapshot(new InventoryFactory().restoreSnapshot(input).captureSnapshot());
  }

  private static byte[] encodeSnapshot(Snapshot snapshot) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    snapshot.writeTo(new DataOutputStream(output));
    return output.toByteArray();
  }

  private static byte[] repairDigest(byte[] input) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      int contentBytes = input.length - digest.getDigestLength();
      if (contentBytes < 0) {
        return input;
      }
      digest.update(input, 0, contentBytes);
      return ByteBuffer.wrap(input.clone()).put(contentBytes, digest.digest()).array();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java runtime has SHA-256", e);
    }
  }
}
