package io.sunlog.core.execution.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.sunlog.core.model.support.Limits;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SessionRestoreTest {
  private static final int SLOT_COUNT = 1 << 20;

  /** Linear work takes under a second, and quadratic work 5 * 10^11 steps. */
  @Test
  void fullTableOfEvictedSessionsRestoresInLinearTime() throws IOException {
    byte[] snapshot =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES + SLOT_COUNT)
            .putLong(5)
            .putInt(SLOT_COUNT)
            .array();

    SessionTable table =
        assertTimeoutPreemptively(
            Duration.ofSeconds(60),
            () ->
                SessionTable.restoreSnapshot(
                    new DataInputStream(new ByteArrayInputStream(snapshot)), Limits.DEFAULT));

    ByteArrayOutputStream written = new ByteArrayOutputStream();
    table.captureSnapshot().writeTo(new DataOutputStream(written));
    assertThat(written.toByteArray()).isEqualTo(snapshot);
  }
}
