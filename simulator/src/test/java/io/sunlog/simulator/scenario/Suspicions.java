package io.sunlog.simulator.scenario;

import io.sunlog.core.model.message.ElectionState;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.simulator.cluster.SimulatedNetwork;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;

/** Lets a scenario test the pre-vote, which followers that suspect their leader would skip. */
final class Suspicions {
  private Suspicions() {}

  /** Removes the suspect from every heartbeat, until the network's rules are released. */
  static void hideSuspicions(SimulatedNetwork network) {
    network.rewriteMessages(
        message ->
            message instanceof Message.Heartbeat heartbeat
                    && heartbeat.election().suspect() != Membership.NO_REPLICA
                ? removeSuspect(heartbeat)
                : message);
  }

  private static Message removeSuspect(Message.Heartbeat heartbeat) {
    try {
      List<Object> values = new ArrayList<>();
      for (RecordComponent component : Message.Heartbeat.class.getRecordComponents()) {
        Object value = component.getAccessor().invoke(heartbeat);
        values.add(
            value instanceof ElectionState state
                ? new ElectionState(
                    Membership.NO_REPLICA, state.fastTerm(), state.allowanceMillis())
                : value);
      }
      return (Message) Message.Heartbeat.class.getConstructors()[0].newInstance(values.toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot copy a heartbeat", e);
    }
  }
}
