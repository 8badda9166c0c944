package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapManagerTest {
  @ParameterizedTest
  @CsvSource({
    "100, 8, 8000, 1344",
    "100, 8, 500, 400",
    "100, 2000, 8000, 1808",
    "1000, 1000, 8000, 3000",
    "200, 1600, 1600, 1250",
    "4000, 1000, 8000, 7000"
  })
  void softLimitFollowsTheLiveSize(long live, long initial, long max, long expected) {
    assertThat(HeapManager.computeSoftLimit(live << 20, initial << 20, max << 20))
        .isEqualTo(expected << 20);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void populatingMakesASparseFileResidentAndKeepsItsContent(@TempDir Path directory)
      throws IOException {
    Path file = Files.createFile(directory.toRealPath().resolve("heap"));
    byte[] expected = new byte[4 << 20];
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      for (int offset : new int[] {0, expected.length / 2, expected.length - 1}) {
        expected[offset] = 1;
        channel.write(ByteBuffer.wrap(expected, offset, 1), offset);
      }

      new HeapPages(Objects.requireNonNull(HeapPages.findDescriptor(file.toString())))
          .populatePages(expected.length);

      assertThat(channel.map(FileChannel.MapMode.READ_ONLY, 0, expected.length).isLoaded())
          .isTrue();
    }
    assertThat(Files.readAllBytes(file)).isEqualTo(expected);
    assertThat(HeapPages.findDescriptor(file.toString())).isNull();
  }
}
