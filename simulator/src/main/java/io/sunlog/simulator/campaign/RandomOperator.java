package io.sunlog.simulator.campaign;

import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedCluster;
import java.time.Duration;

/** Sends bursts of conflicting operators' requests, and resends some through other gateways. */
final class RandomOperator {
  private final SimulatedCluster cluster;
  private final RandomChoices choices;
  private final FaultScheduler scheduler;

  RandomOperator(SimulatedCluster cluster, RandomChoices choices, FaultScheduler scheduler) {
    this.cluster = cluster;
    this.choices = choices;
    this.scheduler = scheduler;
  }

  void sendRequests(int gateway) {
    int kind = choices.drawIndex(7);
    int saleReplica = drawReplica();
    TuningPolicy.Setting setting =
        choices.drawElement(
            TuningPolicy.Setting.CLUSTER_WIDE.stream()
                .filter(RandomClusters::affectsProtocol)
                .toList());
    sendRequest(gateway, drawRequest(kind, setting, saleReplica));
    for (int remaining = choices.drawIndex(3); remaining > 0; remaining--) {
      scheduler.scheduleAction(
          choices.drawDuration(1, 6000),
          () -> sendRequest(drawReplica(), drawRequest(kind, setting, saleReplica)));
    }
  }

  private Request drawRequest(int kind, TuningPolicy.Setting setting, int saleReplica) {
    return switch (kind) {
      case 0 -> choices.drawBoolean(0.5) ? new Request.ExplainPlan() : new Request.Recover(false);
      case 1 ->
          choices.drawBoolean(0.5)
              ? new Request.AnnounceSale(saleReplica, choices.drawIndex(20_000))
              : new Request.CancelAnnouncements(saleReplica);
      case 2, 3 -> new Request.MoveLeader(drawReplica());
      default ->
          new Request.ChangePolicy(
              setting, RandomClusters.drawSettingValue(choices, cluster.getMembership(), setting));
    };
  }

  private void sendRequest(int gateway, Request request) {
    if (!(request instanceof Request.Change change) || choices.drawBoolean(0.5)) {
      cluster.submitRequest(gateway, request);
      return;
    }
    Call read = cluster.submitRequest(gateway, new Request.ReadPolicy());
    read.setCallback(
        () -> {
          if (read.getOutcome() instanceof Outcome.PolicyRead policy) {
            long revision =
                choices.drawBoolean(0.75) ? policy.revision() : Payload.OperatorChange.ANY_REVISION;
            scheduler.scheduleAction(Duration.ZERO, () -> takeClientId(gateway, change, revision));
          }
        });
  }

  private void takeClientId(int gateway, Request.Change change, long revision) {
    Call call = cluster.submitRequest(gateway, new Request.IssueClientId());
    call.setCallback(
        () -> {
          if (call.getOutcome() instanceof Outcome.ClientIdIssued issued) {
            sendCopies(cluster.createChange(change, issued.clientId(), revision));
          }
        });
  }

  private void sendCopies(Request.ExecuteChange change) {
    for (int copy = 0; copy < 3; copy++) {
      scheduler.scheduleAction(
          choices.drawDuration(1, 8000), () -> cluster.submitRequest(drawReplica(), change));
    }
  }

  private int drawReplica() {
    return choices.drawIndex(cluster.getReplicas().size());
  }
}
