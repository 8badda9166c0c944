package io.sunlog.core.leader;

import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.log.Payload;
import io.sunlog.core.message.Message;
import io.sunlog.core.quorum.Membership;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A bounded queue of client commands on their way to, or into, the leader's log. */
public final class ProposalQueue {
  /** Forwards beyond this many can only come from replicas that disagree on the leader. */
  public static final int MAX_HOP_COUNT = 4;

  private static final int COMMAND_OVERHEAD_BYTES = 64;

  private final ReplicaContext context;
  private final ArrayDeque<Payload.ClientCommand> commands = new ArrayDeque<>();
  private long sizeBytes;
  private int hopCount;

  public ProposalQueue(ReplicaContext context) {
    this.context = context;
  }

  /** Queues {@code command}, or drops it if the queue is full; its gateway will send it again. */
  public void addCommand(Payload.ClientCommand command, int earlierHopCount) {
    if (sizeBytes < context.getLimits().maxBacklogBytes() && earlierHopCount <= MAX_HOP_COUNT) {
      hopCount = commands.isEmpty() ? earlierHopCount : Math.min(hopCount, earlierHopCount);
      commands.addLast(command);
      sizeBytes += getSizeBytes(command);
    }
  }

  boolean isEmpty() {
    return commands.isEmpty();
  }

  Payload.ClientCommand removeFirst() {
    Payload.ClientCommand command = commands.removeFirst();
    sizeBytes -= getSizeBytes(command);
    return command;
  }

  /** Sends all commands to {@code leader}, or drops them if there is none. */
  void forwardTo(int leader) {
    while (!commands.isEmpty()) {
      List<Payload.ClientCommand> batch = new ArrayList<>();
      long remainingBytes = sizeBytes - context.getLimits().maxBatchBytes();
      while (!commands.isEmpty() && sizeBytes > remainingBytes) {
        batch.add(removeFirst());
      }
      if (leader != Membership.NO_REPLICA) {
        context.sendMessage(leader, new Message.Propose(hopCount + 1, batch));
      }
    }
  }

  private static int getSizeBytes(Payload.ClientCommand command) {
    return COMMAND_OVERHEAD_BYTES + command.command().length;
  }
}
