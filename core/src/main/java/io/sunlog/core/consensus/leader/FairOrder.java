package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.CommandKinds;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.statemachine.StateMachine;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Hierarchical fair queueing: each kind of command in each scope gets an equal share of the work,
 * and each client an equal share of that. A batch counts for its first command. The intents of a
 * grant keep their order.
 */
final class FairOrder {
  private record Group(int kind, long scope) {}

  private record Client(Object group, long randomBits) {}

  /** {@code ownCount} is the number of leading commands that are from {@code client}. */
  private record Item(QueuedProposal queued, Client client, long ownCount) {}

  private record RankedItem(Item item, long finishTag) {}

  private FairOrder() {}

  /** Returns {@code proposals} in their order of service. Equal ones keep their order. */
  static List<QueuedProposal> sortProposals(
      List<QueuedProposal> proposals, ToLongFunction<CommandBatch> work) {
    List<Item> items = proposals.stream().map(FairOrder::classifyProposal).toList();
    List<Item> fairToClients = sortByFinishTag(items, Item::client, Item::ownCount);
    return sortByFinishTag(
            fairToClients,
            item -> item.client().group(),
            item -> work.applyAsLong(item.queued().proposal().batch()))
        .stream()
        .map(Item::queued)
        .toList();
  }

  /** An item's finish tag is the cost of its flow's items up to and including it. */
  private static List<Item> sortByFinishTag(
      List<Item> items, Function<Item, Object> flow, ToLongFunction<Item> cost) {
    Map<Object, Long> finishTags = new HashMap<>();
    RankedItem[] ranked = new RankedItem[items.size()];
    for (int index = 0; index < ranked.length; index++) {
      Item item = items.get(index);
      ranked[index] =
          new RankedItem(
              item, finishTags.merge(flow.apply(item), cost.applyAsLong(item), Long::sum));
    }
    return Arrays.stream(ranked)
        .sorted(Comparator.comparingLong(RankedItem::finishTag))
        .map(RankedItem::item)
        .toList();
  }

  private static Item classifyProposal(QueuedProposal queued) {
    IntentId intent = queued.proposal().intent();
    if (intent != null) {
      return new Item(queued, new Client(intent.grant(), 0), 1);
    }
    CommandBatch batch = queued.proposal().batch();
    CommandCursor cursor = batch.openCursor();
    cursor.moveToNext();
    Group group =
        new Group(
            CommandKinds.computeKind(cursor.copyCommand()),
            batch.getScopeCount() == 1 ? batch.getScope(0) : StateMachine.GLOBAL_SCOPE);
    long randomBits = cursor.getRandomBits();
    long ownCount = 1;
    while (cursor.moveToNext() && cursor.getRandomBits() == randomBits) {
      ownCount++;
    }
    return new Item(queued, new Client(group, randomBits), ownCount);
  }
}
