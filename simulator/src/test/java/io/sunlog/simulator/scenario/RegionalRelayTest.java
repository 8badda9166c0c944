package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.AppendRejected;
import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.Envelope;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader tokyo-1 is busy with writes from frankfurt-2, whose entries frankfurt-1 relays. */
class RegionalRelayTest extends Scenario {
  /** The round trip of 225 ms, a commit of 32 ms, pacing and jitter. */
  private static final Duration WRITE_LATENCY = ofMillis(295);

  private static final Duration RELAY_TIMEOUT = ofMillis(225 + 64);

  private List<Envelope> rejections;

  @BeforeEach
  void startBusyCluster() {
    startCluster();
    rejections = recordMessages(hasType(AppendRejected.class));
    startRecordLoad(FRANKFURT_2, ofMillis(10), 1000);
    cluster.runFor(ofSeconds(1));
  }

  @Test
  void entriesCrossToEachDistantRegionOnce() {
    assertThat(findDirectRecipients())
        .containsExactly(TOKYO_2, SEOUL, FRANKFURT_1, LONDON_1, VIRGINIA_1);
    assertLoadSucceeded(WRITE_LATENCY);
    assertThat(rejections).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void followersThatCommitsMayWaitForAreNotRelayed() {
    changeReplicationQuorum(5);

    assertThat(findDirectRecipients())
        .containsExactly(TOKYO_2, SEOUL, FRANKFURT_1, LONDON_1, VIRGINIA_1, VIRGINIA_2);
    assertThat(rejections).isEmpty();
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failedRelayCostsOneRoundTrip(boolean killsRelay) {
    if (killsRelay) {
      getReplica(FRANKFURT_1).killProcess();
    } else {
      network.cutOneWay(FRANKFURT_1, FRANKFURT_2);
      cluster.runFor(ofMillis(30));
      network.healAllLinks();
    }
    cluster.runFor(ofSeconds(1));

    assertLoadSucceeded(WRITE_LATENCY.plus(RELAY_TIMEOUT));
    assertThat(rejections).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void relayedAppendIsNotALeadersMessage() {
    startRecordLoad(TOKYO_2, ofMillis(10), 1000);
    network.dropMessages(isTo(FRANKFURT_2).and(hasType(Append.class)));
    cluster.runFor(ofMillis(1200));
    List<Envelope> replies = recordMessages(isFrom(FRANKFURT_2).and(hasType(HeartbeatReply.class)));
    long lastIndex = cluster.getStatus(FRANKFURT_2).lastIndex();

    cluster.runFor(ofMillis(200));

    assertThat(cluster.getStatus(FRANKFURT_2).lastIndex()).isGreaterThan(lastIndex);
    assertThat(replies)
        .extracting(reply -> ((HeartbeatReply) reply.message()).voteLeaseNanos())
        .containsOnly(0L);
    healAndCheckHistory();
  }

  @Test
  void relayedFollowerTakesOverWithoutAnElection() {
    moveLeader(FRANKFURT_2);
    cluster.runFor(ofSeconds(1));

    assertLoadSucceeded(WRITE_LATENCY);
    assertThat(getEvents(ProtocolEvent.ELECTION_WON)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void writesThatOvertakeRelayedHandoffWaitAtItsTarget() {
    network.delayOneWay(FRANKFURT_1, FRANKFURT_2, ofMillis(12));

    moveLeader(FRANKFURT_2);
    cluster.runFor(ofSeconds(1));

    assertLoadSucceeded(WRITE_LATENCY.plusMillis(12));
    healAndCheckHistory();
  }

  private List<Integer> findDirectRecipients() {
    List<Envelope> appends = recordMessages(carriesEntry(_ -> true));
    cluster.runFor(ofSeconds(1));
    return appends.stream().map(Envelope::recipient).distinct().sorted().toList();
  }
}
