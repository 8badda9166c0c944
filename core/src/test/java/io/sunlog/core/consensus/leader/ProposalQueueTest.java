package io.sunlog.core.consensus.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A full queue whose first batch is partly in the log. */
final class ProposalQueueTest {
  private static final int COMMAND_BYTES = 10_000;

  private final ReplicaContext context =
      ApplierFixture.createFixture(new EchoStateMachine()).context();
  private final ProposalQueue queue = new ProposalQueue(context);
  private final BatchSlicer slicer = new BatchSlicer();
  private final Proposal sliced = createProposal(0, 5);
  private final List<Integer> appendedPositions = new ArrayList<>();

  @Test
  void resendContinuesAnEvictedBatchAfterItsAppendedCommands() {
    queue.addProposal(sliced);
    appendSlice(2);

    overfillQueue(0);
    assertThat(drainQueue()).doesNotContain(sliced);
    queue.addProposalEvictingOldest(sliced);
    appendSlice(2);
    appendSlice(2);

    assertThat(appendedPositions).containsExactly(0, 1, 2, 3, 4);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void evictionKeepsOneCopyOfAClientsOnlyBatchInItsPosition() {
    queue.addProposal(sliced);
    appendSlice(2);
    queue.addProposal(sliced);

    overfillQueue(1);
    appendSlice(3);

    assertThat(appendedPositions).containsExactly(0, 1, 2, 3, 4);
    assertThat(drainQueue()).isNotEmpty().doesNotContain(sliced);
  }

  @Test
  void resentCopyIsQueuedOnlyAfterTheFirstHasLeft() {
    queue.addProposalEvictingOldest(sliced);
    queue.addProposalEvictingOldest(new Proposal(sliced.batch(), null, 1));
    assertThat(drainQueue()).containsExactly(sliced);

    queue.addProposalEvictingOldest(sliced);
    assertThat(drainQueue()).containsExactly(sliced);
  }

  @Test
  void equalBatchesWithoutAGatewayAreNoCopies() {
    Proposal anonymous = new Proposal(sliced.batch().withOrigin(BatchOrigin.NONE), null, 0);

    queue.addProposalEvictingOldest(anonymous);
    queue.addProposalEvictingOldest(anonymous);

    assertThat(drainQueue()).hasSize(2);
  }

  /** Appends commands as {@link Leadership#appendAdmittedCommands} does. */
  private void appendSlice(int maxCount) {
    Proposal proposal = queue.removeFirst();
    assertThat(proposal).isSameAs(sliced);
    BatchSlicer.Slice slice = slicer.takeSlice(proposal.batch(), maxCount);
    for (CommandCursor cursor = slice.commands().openCursor(); cursor.moveToNext(); ) {
      appendedPositions.add(cursor.getPosition());
    }
    if (!slice.last()) {
      queue.restoreFirst(proposal);
    }
  }

  private void overfillQueue(int client) {
    for (int number = 1;
        number <= context.getLimits().maxBacklogBytes() / COMMAND_BYTES;
        number++) {
      CommandBatch batch = createProposal(client, 2).batch();
      queue.addProposalEvictingOldest(
          new Proposal(batch.withOrigin(new BatchOrigin(0, 1, number)), null, 0));
    }
  }

  private List<Proposal> drainQueue() {
    List<Proposal> proposals = new ArrayList<>();
    while (!queue.isEmpty()) {
      proposals.add(queue.removeFirst());
    }
    return proposals;
  }

  private static Proposal createProposal(int client, int commandCount) {
    CommandBatchBuilder builder = new CommandBatchBuilder();
    for (int sequence = 0; sequence < commandCount; sequence++) {
      builder.addCommand(
          new Payload.ClientCommand(new ClientId(1, client), sequence, 0, new byte[COMMAND_BYTES]),
          1);
    }
    return new Proposal(builder.build(new BatchOrigin(0, 1, 0)), null, 0);
  }
}
