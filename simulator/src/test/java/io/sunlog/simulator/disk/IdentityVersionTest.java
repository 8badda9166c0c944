package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The first start on a directory of an earlier release raises the version of {@code identity}. */
@ParameterizedClass
@ValueSource(ints = {2, 3})
class IdentityVersionTest {
  private static final StorageOptions OPTIONS = StorageFixture.createOptions(4096);
  private static final String FILE_NAME = "identity";
  private static final int VERSION_OFFSET = 12;

  @Parameter int earlierVersion;

  private final MemoryFileSystem original = new MemoryFileSystem(1);

  @Test
  void powerLossAtAnyOperationOfThatStartIsNoDamage() throws IOException {
    byte[] raisedIdentity = createDirectoryAndRaiseCopy();
    boolean crashed = true;
    for (int operationCount = 0; crashed; operationCount++) {
      MemoryFileSystem disk = original.copy();
      disk.scheduleCrash(operationCount);
      try {
        recoverDamage(disk);
        crashed = false;
      } catch (IOException e) {
        assertThat(e).hasStackTraceContaining(MemoryFileSystem.CrashException.class.getName());
      }
      disk.losePower();

      assertThat(recoverDamage(disk)).as("operation %d", operationCount).isNull();
      disk.losePower();
      assertThat(readIdentity(disk)).isEqualTo(raisedIdentity);
    }
  }

  /** Fills {@link #original}, and returns the identity file of a copy after a start. */
  private byte[] createDirectoryAndRaiseCopy() throws IOException {
    try (StorageFixture fixture = new StorageFixture(original, OPTIONS)) {
      fixture.writeLog(new byte[] {1}, StorageFixture.createEntries(1, 1));
    }
    byte[] currentIdentity = readIdentity(original);
    ByteBuffer earlier =
        ByteBuffer.wrap(currentIdentity.clone()).putInt(VERSION_OFFSET, earlierVersion);
    CRC32C checksum = new CRC32C();
    checksum.update(earlier.slice(8, earlier.limit() - 8));
    earlier.putInt(4, (int) checksum.getValue());
    FileSystem.File file = original.openFile(FILE_NAME);
    file.write(earlier, 0);
    file.sync();
    MemoryFileSystem copy = original.copy();
    assertThat(recoverDamage(copy)).isNull();
    assertThat(readIdentity(copy)).isEqualTo(currentIdentity).isNotEqualTo(readIdentity(original));
    return readIdentity(copy);
  }

  private static String recoverDamage(MemoryFileSystem disk) throws IOException {
    try (StorageFixture fixture = new StorageFixture(disk, OPTIONS)) {
      return fixture.recovered.damage();
    }
  }

  private static byte[] readIdentity(MemoryFileSystem disk) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(disk.getFileSize(FILE_NAME));
    disk.openFile(FILE_NAME).read(content, 0);
    return content.array();
  }
}
