package io.sunlog.simulator.campaign;

import io.sunlog.api.v1.Request;
import io.sunlog.simulator.cluster.SimulatedCluster;
import java.time.Instant;

/** Adds opening and closing times to a workload, from shortly before the present to 3 s after. */
record RandomSchedules(SimulatedCluster cluster, RandomChoices choices) {
  /** Returns {@code write}, possibly with a schedule, or an update in its place. */
  Request varyWrite(Request write) {
    long openingMillis =
        Math.max(1, cluster.readMedianWallTimeMillis() + choices.drawIndex(2000) - 500);
    String opensAt = Instant.ofEpochMilli(openingMillis).toString();
    String closesAt = Instant.ofEpochMilli(openingMillis + choices.drawInteger(1, 1500)).toString();
    String region = choices.drawElement(cluster.getMembership().members()).region();
    Request.Builder request = write.toBuilder();
    if (write.hasCreateEvent() && choices.drawBoolean(0.5)) {
      request.getCreateEventBuilder().clearOnSale().setOpensAt(opensAt).setRegion(region);
    } else if (!write.hasCreateEvent() && choices.drawBoolean(0.15)) {
      var update =
          request.getUpdateEventBuilder().setEventId(choices.drawElement(RandomRequests.EVENT_IDS));
      switch (choices.drawIndex(6)) {
        case 0 -> update.setClosesAt(closesAt);
        case 1 -> update.setOpensAt(opensAt).setClosesAt(closesAt);
        case 2 -> update.setOpensAt("").setRegion("");
        default -> update.setOpensAt(opensAt).setRegion(region);
      }
    }
    return request.build();
  }
}
