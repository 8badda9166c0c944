package io.sunlog.server.http;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/**
 * The CRC-32 of a part of a gzip body. It extends the checksum of the earlier parts in constant
 * time, so a part that many bodies share is read once.
 *
 * @param factor the polynomial by which appending the part multiplies an earlier checksum
 */
record ContentChecksum(int crc, int factor, int sizeBytes) {
  // The highest bit of a polynomial is the coefficient of x^0.
  private static final int ONE = 1 << 31;
  private static final int ONE_BYTE_FACTOR = ONE >>> Byte.SIZE;
  private static final int GENERATOR = 0xedb88320;

  static ContentChecksum computeChecksum(byte[] content) {
    CRC32 checksum = new CRC32();
    checksum.update(content);
    int factor = ONE;
    int power = ONE_BYTE_FACTOR;
    for (int exponent = content.length; exponent != 0; exponent >>>= 1) {
      factor = (exponent & 1) == 0 ? factor : multiplyPolynomials(factor, power);
      power = multiplyPolynomials(power, power);
    }
    return new ContentChecksum((int) checksum.getValue(), factor, content.length);
  }

  static ContentChecksum decodeChecksum(byte[] encoded) {
    ByteBuffer input = ByteBuffer.wrap(encoded);
    return new ContentChecksum(input.getInt(), input.getInt(), input.getInt());
  }

  byte[] encodeChecksum() {
    return ByteBuffer.allocate(3 * Integer.BYTES)
        .putInt(crc)
        .putInt(factor)
        .putInt(sizeBytes)
        .array();
  }

  /** Returns the CRC-32 of the content with {@code earlierCrc}, followed by this part. */
  int extendCrc(int earlierCrc) {
    return multiplyPolynomials(earlierCrc, factor) ^ crc;
  }

  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    int term = right;
    for (int coefficients = left; coefficients != 0; coefficients <<= 1) {
      product ^= term & (coefficients >> 31);
      term = (term >>> 1) ^ (GENERATOR & -(term & 1));
    }
    return product;
  }
}
