package io.sunlog.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EventLoopMigratorTest {
  private final EventLoopMigrator borrower = new EventLoopMigrator(() -> {});

  @Test
  void acceptsLoopsWhileTheirLoadsFitTogether() {
    borrower.recordLoad(40);

    assertThat(borrower.offerLoan(new EventLoopMigration(new IdleLoop()), 40)).isTrue();
    assertThat(borrower.offerLoan(new EventLoopMigration(new IdleLoop()), 50)).isFalse();
    assertThat(borrower.offerLoan(new EventLoopMigration(new IdleLoop()), 10)).isTrue();
  }

  @Test
  void overloadEndsLoansAndRefusesOffersForTwentyIntervals() {
    EventLoopMigration loan = new EventLoopMigration(new IdleLoop());
    borrower.recordLoad(0);
    assertThat(borrower.offerLoan(loan, 10)).isTrue();

    borrower.recordLoad(90);

    assertThat(loan.hasEnded()).isTrue();
    for (int interval = 0; interval < 20; interval++) {
      borrower.recordLoad(0);
      assertThat(borrower.hasCapacity(0)).isFalse();
    }
    borrower.recordLoad(0);
    assertThat(borrower.hasCapacity(10)).isTrue();
  }

  private static final class IdleLoop implements MigratableEventLoop {
    @Override
    public boolean isTurnOver() {
      return false;
    }

    @Override
    public long getEarliestPollNanos() {
      return System.nanoTime();
    }

    @Override
    public long getLatestPollNanos() {
      return System.nanoTime();
    }

    @Override
    public boolean pollSockets() {
      return true;
    }

    @Override
    public boolean isLent() {
      return true;
    }

    @Override
    public boolean hasQueuedTasks() {
      return false;
    }

    @Override
    public void runQueuedTasks() {}
  }
}
