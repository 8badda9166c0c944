package io.sunlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

class ContentChecksumTest {
  @Test
  void extendedChecksumEqualsThatOfTheWholeContent() {
    Random random = new Random(1);
    CRC32 expected = new CRC32();
    int crc = 0;
    for (int sizeBytes : new int[] {0, 1, 2, 3, 0, 255, 256, 60_001, 2_000_000, 7}) {
      byte[] part = new byte[sizeBytes];
      random.nextBytes(part);
      expected.update(part);
      byte[] encoded = ContentChecksum.computeChecksum(part).encodeChecksum();

      crc = ContentChecksum.decodeChecksum(encoded).extendCrc(crc);

      assertThat(crc)
          .as("after a part of %d bytes", sizeBytes)
          .isEqualTo((int) expected.getValue());
    }
  }
}
