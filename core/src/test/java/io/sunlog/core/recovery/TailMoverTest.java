package io.sunlog.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.Payload.ClusterVersion;
import io.sunlog.core.model.log.WallClockOffset;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class TailMoverTest {
  private static final ClusterVersion RELEASED = new ClusterVersion(3, 1);
  private static final ClusterVersion UPGRADED = new ClusterVersion(4, 1);

  /** The commands name a certain entry, and then the first one of the tail. */
  private static final List<LogEntry> TAIL = List.of(createCommand(11, 10), createCommand(12, 11));

  /** A command is the index that it names. */
  private static class UnmovableMachine implements StateMachine {
    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      throw new UnsupportedOperationException();
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Snapshot captureSnapshot() {
      throw new UnsupportedOperationException();
    }
  }

  private static final class MovableMachine extends UnmovableMachine {
    @Override
    public byte[] moveCommand(byte[] command, LongUnaryOperator moveIndex) {
      return encodeIndex(moveIndex.applyAsLong(decodeIndex(command)));
    }
  }

  @Test
  void onlyCommandsOfAnEarlierReleaseNeedNewIds() {
    LogEntry upgrade = LogEntry.create(12, 2, 0, UPGRADED);

    assertThat(TailMover.needsNewIds(TAIL, RELEASED)).isTrue();
    assertThat(TailMover.needsNewIds(TAIL, ClusterVersion.NONE)).isTrue();
    assertThat(TailMover.needsNewIds(TAIL, UPGRADED)).isFalse();
    assertThat(TailMover.needsNewIds(List.of(TAIL.getFirst(), upgrade), RELEASED)).isTrue();
    assertThat(TailMover.needsNewIds(List.of(upgrade, createCommand(13, 0)), RELEASED)).isFalse();
  }

  @Test
  void renumberedCommandsNameTheNewIndexesOfTheTail() {
    assertThat(listNamedIndexes(new MovableMachine(), true)).containsExactly(10L, 1001L);
  }

  @Test
  void onlyRenumberingNeedsMoveCommand() {
    assertThat(listNamedIndexes(new UnmovableMachine(), false)).containsExactly(10L, 11L);
    assertThatThrownBy(() -> listNamedIndexes(new UnmovableMachine(), true))
        .hasMessageContaining("must override moveCommand");
  }

  private static List<Long> listNamedIndexes(StateMachine stateMachine, boolean renumbered) {
    LogEntry recovery = LogEntry.create(1000, 9, 0, new Payload.Recovery(10, 2, renumbered));
    return new TailMover(stateMachine, 0)
        .moveEntries(TAIL, recovery, WallClockOffset.UNKNOWN).stream()
            .map(entry -> decodeIndex(((Payload.Command) entry.decodePayload()).command()))
            .toList();
  }

  private static LogEntry createCommand(long index, long namedIndex) {
    return LogEntry.create(index, 1, 0, new Payload.ScheduledCommand(encodeIndex(namedIndex)));
  }

  private static byte[] encodeIndex(long index) {
    return ByteBuffer.allocate(Long.BYTES).putLong(index).array();
  }

  private static long decodeIndex(byte[] command) {
    return ByteBuffer.wrap(command).getLong();
  }
}
