package io.sunlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClientMemoryTest {
  private static final long MIB = 1 << 20;

  private long nowNanos;
  private final ClientMemory memory = new ClientMemory(256 * MIB, () -> nowNanos);

  @Test
  void stalledConnectionStaysOpenWhileMemoryIsAmple() {
    MemoryAccount stalled = openAccount(true, 12 * MIB);
    advanceClock(60);

    assertThat(openAccount(true, MIB).hasCapacity(4 * MIB)).isTrue();
    assertThat(stalled.hasCapacity(MIB)).isFalse();
    assertThat(stalled.isClosed()).isFalse();
  }

  @Test
  void connectionThatTransfersTooLittleIsClosedButNotOneThatWaitsForTheReplica() {
    MemoryAccount reading = openAccount(true, 9 * MIB);
    MemoryAccount slow = openAccount(true, 2 * MIB);
    MemoryAccount waiting = openAccount(true, 0);
    waiting.createProcessingCharge().setBytes(9 * MIB);
    advanceClock(5);
    reading.recordProgress(64 << 10);
    slow.recordProgress(100);

    assertThat(openAccount(true, 0).hasCapacity(5 * MIB)).isTrue();

    assertThat(slow.isClosed()).isTrue();
    assertThat(reading.isClosed() || waiting.isClosed()).isFalse();
    advanceClock(5);
    reading.recordProgress(64 << 10);
    assertThat(reading.hasCapacity(MIB)).isTrue();
    assertThat(waiting.isClosed()).isTrue();
  }

  @Test
  void connectionsWithoutATokenAreClosedBeforeLargerOnesWithOne() {
    MemoryAccount authenticated = openAccount(true, 12 * MIB);

    for (int count = 0; count < 1000; count++) {
      openAccount(false, MIB / 4);
      assertThat(memory.getUsedBytes()).isLessThanOrEqualTo(memory.getLimitBytes());
    }

    assertThat(authenticated.isClosed()).isFalse();
  }

  @Test
  void largestConnectionIsClosedAtTheLimitAndItsLaterChargesAreIgnored() {
    MemoryAccount.Charge largest = openAccount(true, 0).createTransferCharge();
    largest.setBytes(20 * MIB);

    MemoryAccount smaller = openAccount(true, 13 * MIB);
    largest.setBytes(0);

    assertThat(largest.getAccount().isClosed()).isTrue();
    assertThat(smaller.isClosed()).isFalse();
    assertThat(memory.getUsedBytes()).isEqualTo(13 * MIB);
  }

  @Test
  void inputWaitsUntilTheSocketOfAnEvictedConnectionHasClosed() {
    MemoryAccount evicted = openAccount(true, 33 * MIB);
    assertThat(memory.isReleasePending()).isTrue();

    evicted.releaseMemory();
    evicted.closeConnection();

    assertThat(memory.isReleasePending()).isFalse();
  }

  private MemoryAccount openAccount(boolean authenticated, long unsentBytes) {
    MemoryAccount account = memory.openAccount(() -> authenticated, () -> {});
    account.createTransferCharge().setBytes(unsentBytes);
    return account;
  }

  private void advanceClock(int seconds) {
    nowNanos += Duration.ofSeconds(seconds).toNanos();
  }
}
