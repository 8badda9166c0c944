package io.sunlog.core.state;

import io.sunlog.core.model.message.Election;
import io.sunlog.core.model.message.LeaderLoss;
import io.sunlog.core.model.message.Telemetry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queries of the {@link ElectionHistory}. */
public sealed interface ElectionHistoryView permits ElectionHistory {
  /** See {@link Telemetry#leaderLoss}. */
  @Nullable LeaderLoss getLeaderLoss();

  /** Returns the elections, newest first. */
  List<Election> getElections();

  /** Returns the elections for the next heartbeat. */
  List<Election> getElectionsToReport();
}
