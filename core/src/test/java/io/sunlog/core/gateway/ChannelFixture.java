package io.sunlog.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.admin.ScopeMeter;
import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.state.context.LoadMeter;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A channel whose batches the test receives. */
public final class ChannelFixture implements ChannelHost {
  final ApplierFixture replica = ApplierFixture.createFixture(new EchoStateMachine());
  public final ReplicaContext context = replica.context();
  public final ScopeMeter scopeMeter = new ScopeMeter(context, replica.applier());
  final GatewayIntake intake = new GatewayIntake(context, new LoadMeter(context), scopeMeter);
  public final RequestChannel channel = new RequestChannel(intake, new EchoStateMachine(), this);
  final List<PendingBatch> batches = new ArrayList<>();
  final List<Outcome> outcomes = new ArrayList<>();
  int yieldingOutcomeCount = Integer.MAX_VALUE;
  int scheduledDeliveryCount;

  public void addRequest(Request request) {
    assertThat(channel.addRequest(request, (_, _, outcome) -> outcomes.add(outcome), 0)).isNull();
  }

  @Override
  public void scheduleFlush() {}

  @Override
  public void scheduleDelivery() {
    scheduledDeliveryCount++;
  }

  @Override
  public boolean shouldYield() {
    return outcomes.size() >= yieldingOutcomeCount;
  }

  @Override
  public void submitBatch(PendingBatch batch) {
    batches.add(batch);
  }

  @Override
  public void submitControlRequest(Request.Control request, Consumer<Outcome> callback) {}
}
