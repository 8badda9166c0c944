package io.sunlog.simulator.cluster;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.state.context.Effects;
import io.sunlog.core.state.context.ProtocolEvent;

/** Passes a replica's outputs to the process that presently runs it. */
final class ForwardingEffects implements Effects {
  private Effects target;

  ForwardingEffects(Effects target) {
    this.target = target;
  }

  void setTarget(Effects target) {
    this.target = target;
  }

  @Override
  public void sendMessage(int recipients, Message message) {
    target.sendMessage(recipients, message);
  }

  @Override
  public void submitDiskRequest(DiskRequest request) {
    target.submitDiskRequest(request);
  }

  @Override
  public void reportEvent(ProtocolEvent event, String detail) {
    target.reportEvent(event, detail);
  }
}
