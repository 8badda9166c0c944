package io.sunlog.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sunlog.core.state.durable.Metadata;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** Runs the fuzz targets without the fuzzer. */
final class FuzzTargetTest {
  @ParameterizedTest
  @FieldSource("io.sunlog.simulator.fuzz.FuzzRunner#TARGET_NAMES")
  void acceptsSeeds(String name) throws IOException {
    FuzzTarget target = FuzzRunner.createTarget(name);
    List<byte[]> seeds = target.createSeeds();
    assertThat(seeds).isNotEmpty();
    for (int i = 0; i < seeds.size(); i++) {
      assertThat(target.testInput(seeds.get(i))).as("seed %d", i).isTrue();
    }
  }

  /** Overwrites bytes of a target's first file. A malformed feed is dropped without a refusal. */
  @ParameterizedTest(name = "{0}: {1}")
  @CsvSource({
    "feed, header without fields, 0, 00000008, true",
    "feed, negative first index, 16, 80, true",
    "feed, record without an index, 48, 00000003, true",
    "feed, unknown disposition, 56, 6d, true",
    "feed, entry length beyond the heap, 57, 7f, true",
    "feed, negative entry length, 57, a1, true",
    "feed, unknown entry kind, 85, 00, true",
    "log, header without fields, 0, 00000008, false",
    "log, preallocated size beyond the heap, 28, 7f, false",
    "log, preallocated size beyond an int, 24, 01, false",
    "log, record beyond its frame, 56, 01, false",
    "log, unknown record type, 64, 00, false",
    "log, entry without a payload, 64, 01, false",
    "snapshot, header without fields, 0, 00000008, false",
    "snapshot, more data files than bytes, 40, 7f, false",
    "snapshot, missing data file, 41, 02, false",
    "snapshot-data, header without fields, 0, 00000008, false",
    "snapshot-data, newer cluster version, 40, 047f, false",
    "snapshot-data, unknown content version, 40, 09, false",
    "snapshot-data, unknown policy setting, 113, 00, false"
  })
  void handlesMalformedFileWithValidChecksums(
      String name, String description, int offset, String hex, boolean expectedAccepted)
      throws IOException {
    FuzzTarget target = FuzzRunner.createTarget(name);
    byte[] input = target.createSeeds().getFirst();
    ByteBuffer.wrap(input).put(1 + offset, HexFormat.of().parseHex(hex));
    assertThat(target.testInput(input)).as(description).isEqualTo(expectedAccepted);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "cluster id beyond the file, 8, 60",
    "cluster id that is not UTF-8, 10, ff",
    "sold seat beyond its event, 118, 7f"
  })
  void rejectsMalformedBackupWithValidDigest(String description, int offset, String hex)
      throws IOException {
    FuzzTarget target = FuzzRunner.createTarget("backup");
    byte[] input = target.createSeeds().getFirst();
    ByteBuffer.wrap(input).put(offset, HexFormat.of().parseHex(hex));
    assertThat(target.testInput(input)).as(description).isFalse();
  }

  @Test
  void rejectsTruncatedMetadata() {
    assertThatIllegalStateException()
        .isThrownBy(() -> new Metadata(new byte[] {1, 3, 0}, 3))
        .withMessage("the metadata is truncated at 3 bytes");
  }
}
