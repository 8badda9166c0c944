package io.sunlog.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.apply.ApplierFixture;
import io.sunlog.core.apply.EchoStateMachine;
import io.sunlog.core.log.Grant;
import io.sunlog.core.log.LogPrefix;
import io.sunlog.core.log.Payload;
import io.sunlog.core.quorum.QuorumConfiguration;
import org.junit.jupiter.api.Test;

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

  private static Payload createGrant(int holder) {
    return new Payload.GrantScopes(holder, 1, new long[] {holder});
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
