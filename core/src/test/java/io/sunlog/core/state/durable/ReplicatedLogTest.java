package io.sunlog.core.state.durable;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPrefix;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.state.peer.ReportedLogTimes;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Installs of a snapshot whose position the log contains. */
class ReplicatedLogTest {
  private static final long TERM = 1;
  private static final QuorumConfiguration FIRST_QUORUMS = new QuorumConfiguration(5, 7);
  private static final QuorumConfiguration SECOND_QUORUMS = new QuorumConfiguration(5, 5);

  @Test
  void snapshotReplacesForkedConfiguration() {
    ReplicatedLog log = createLog(new Payload.Configuration(SECOND_QUORUMS));

    log.acceptSnapshot(createPrefix(new Payload.Configuration(FIRST_QUORUMS)));

    assertThat(log.getQuorums()).isEqualTo(FIRST_QUORUMS);
  }

  @Test
  void snapshotReplacesForkedGrant() {
    ReplicatedLog log = createLog(createGrant(1));

    log.acceptSnapshot(createPrefix(createGrant(2)));

    assertThat(log.getGrants().getGrants(TERM)).extracting(Grant::getHolder).containsExactly(2);
  }

  @Test
  void entriesAfterTheSnapshotRemainInForce() {
    Payload firstEntry = new Payload.Configuration(FIRST_QUORUMS);
    ReplicatedLog log =
        createLog(firstEntry, new Payload.Configuration(SECOND_QUORUMS), createGrant(1));

    log.acceptSnapshot(createPrefix(firstEntry));

    assertThat(log.getQuorums()).isEqualTo(SECOND_QUORUMS);
    assertThat(log.getGrants().getGrants(TERM)).extracting(Grant::getHolder).containsExactly(1);
  }

  @Test
  void snapshotReplacesForkedGrantBeforeTheEndOfTheLog() {
    ReplicatedLog log = createLog(createGrant(1), createGrant(3));

    log.acceptSnapshot(createPrefix(createGrant(2)));

    assertThat(log.getGrants().getGrants(TERM)).extracting(Grant::getHolder).containsExactly(2, 3);
  }

  /** Each second entry is valid after a grant to replica 1, but not after the first entry. */
  static Stream<Arguments> createTrueAndForkedEntries() {
    Payload configuration = new Payload.Configuration(FIRST_QUORUMS);
    return Stream.of(
        arguments(configuration, new Payload.ActivateGrant(1)),
        arguments(configuration, new Payload.RevokeGrant(1)),
        arguments(createGrant(2), createGrant(2)));
  }

  @ParameterizedTest
  @MethodSource("createTrueAndForkedEntries")
  void forkedEntryAfterTheSnapshotEndsAllGrants(Payload trueEntry, Payload forkedEntry) {
    ReplicatedLog log = createLog(createGrant(1), forkedEntry, createGrant(3));

    log.acceptSnapshot(createPrefix(trueEntry));

    assertThat(log.getLastIndex()).isEqualTo(3);
    assertThat(log.getGrants().getGrants(TERM)).isEmpty();
  }

  /** The entry stands for a clock correction that has taken the log time below 0. */
  @Test
  void unknownLogTimeIsNotAdopted() {
    ReplicatedLog log = createLog();
    log.appendReceived(LogEntry.create(1, TERM, -5000, new Payload.NoOp(0)));

    log.adoptLogTime(ReportedLogTimes.UNKNOWN, false);

    assertThat(log.getCorrectedLogTimeMillis()).isEqualTo(-5000);
  }

  private static Payload createGrant(int holder) {
    return new Payload.GrantScopes(
        List.of(new Payload.GrantScopes.Witness(holder, 1)), 0, false, new long[] {holder});
  }

  private static LogPrefix createPrefix(Payload payload) {
    ReplicatedLog log = createLog(payload);
    return new LogPrefix(log.getLastPosition(), 0, log.getQuorums(), log.getGrants().copyGrants());
  }

  private static ReplicatedLog createLog(Payload... payloads) {
    ReplicatedLog log = ApplierFixture.createFixture(new EchoStateMachine()).log();
    for (Payload payload : payloads) {
      log.appendNew(TERM, payload);
    }
    return log;
  }
}
