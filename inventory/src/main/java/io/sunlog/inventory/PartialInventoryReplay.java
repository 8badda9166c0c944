package io.sunlog.inventory;

import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.statemachine.PartialReplay;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A result depends on its events, on their groups or its stream, and on whether the totals are
 * below their limits. A skipped command makes those that it names unknown, and adds its greatest
 * growth to a margin, by which the totals must then stay below the limits.
 */
final class PartialInventoryReplay implements PartialReplay {
  // Upper bounds of the modelled bytes that one write adds.
  private static final long MAX_SALE_BYTES = 64 << 10;
  private static final long MAX_TAKEN_SEAT_BYTES = 9 << 10;
  private static final long MAX_SETTING_BYTES = 12 << 20;
  private static final long MAX_PLAN_BYTES = 64 << 20;

  private final Inventory inventory;
  private final EventStore events;
  private final Set<String> unknownEventIds = new HashSet<>();

  /** The groups whose members, or those members' seats, are unknown. */
  private final Set<String> unknownGroupIds = new HashSet<>();

  private boolean areGroupSettingsUnknown;
  private boolean areStreamsUnknown;
  private long marginBytes;

  /**
   * Bounds what an intact {@link OrderIndex} counts in the disk budget, as its runs and rebuilds
   * end at other orders. It is -1 before the first skipped command.
   */
  private long indexedIdBytes = -1;

  /** The skipped writes that may have added an event or seats. */
  private long skippedPlanCount;

  PartialInventoryReplay(Inventory inventory, EventStore events) {
    this.inventory = inventory;
    this.events = events;
  }

  @Override
  public Optional<byte[]> applyCommand(long index, long logTimeMillis, byte[] command) {
    if (marginBytes == 0 || hasKnownResult(CommandCodec.decodeIfValid(command))) {
      indexedIdBytes +=
          marginBytes == 0 ? 0 : estimateIndexedIdBytes(CommandCodec.decodeIfValid(command));
      EventTotals totals = events.getTotals();
      long modelledBytes = totals.getModelledBytes();
      long diskBytes = totals.getDiskBytes();
      long indexBytes = totals.getIndexBytes();
      try {
        return Optional.of(inventory.apply(index, logTimeMillis, command));
      } catch (UncheckedIOException _) {
        // A transaction may have freed bytes with writes that an intact state undoes.
        marginBytes +=
            Math.abs(modelledBytes - totals.getModelledBytes())
                + Math.abs(diskBytes - totals.getDiskBytes())
                + Math.abs(indexBytes - totals.getIndexBytes());
        inventory.abandonCommand();
      }
    }
    skipCommand(command);
    return Optional.empty();
  }

  @Override
  public void skipCommand(byte[] command) {
    Command decoded = CommandCodec.decodeIfValid(command);
    marginBytes += estimateMaxGrowthBytes(decoded);
    if (indexedIdBytes < 0) {
      OrderIndex index = events.getOrderIndex();
      indexedIdBytes = index.getExcessIdBytes() + index.measureTailIdBytes();
    }
    indexedIdBytes += estimateIndexedIdBytes(decoded);
    areStreamsUnknown |= decoded instanceof Command.AppendToStream;
    areGroupSettingsUnknown |= findGroupId(decoded) != null;
    for (EventCommand write : listWrites(decoded)) {
      unknownEventIds.add(write.eventId());
      unknownGroupIds.add(findPresentGroupId(write));
      unknownGroupIds.add(findJoinedGroupId(write));
      skippedPlanCount += addsSeats(write) ? 1 : 0;
    }
    unknownGroupIds.remove("");
  }

  private boolean hasKnownResult(@Nullable Command command) {
    String groupId = findGroupId(command);
    if ((groupId != null && isGroupUnknown(groupId))
        || (command instanceof Command.AppendToStream && areStreamsUnknown)) {
      return false;
    }
    List<EventCommand> writes = listWrites(command);
    Set<String> neededEventIds = new HashSet<>();
    for (EventCommand write : writes) {
      if (unknownEventIds.contains(write.eventId()) || isGroupUnknown(findJoinedGroupId(write))) {
        return false;
      }
      neededEventIds.add(write.eventId());
      String presentId = GroupLoads.findBuyer(write) == null ? "" : findPresentGroupId(write);
      EventGroups groups = events.getTotals().getGroups();
      if (areGroupSettingsUnknown || groups.getLimit(presentId) > 0) {
        if (isGroupUnknown(presentId)) {
          return false;
        }
        neededEventIds.addAll(groups.listMembers(presentId));
      }
    }
    return !dependsOnTotals(command)
        || inventory.staysBelowLimits(
            neededEventIds.stream().mapToLong(events::findModelledBytes).sum(),
            marginBytes + indexedIdBytes + estimateMaxGrowthBytes(command),
            addsSeats(command) ? skippedPlanCount + 1 : 0);
  }

  /** The orders of one step of a rebuild can be in nine runs. */
  private static long estimateIndexedIdBytes(@Nullable Command command) {
    long idCount = command instanceof Command.IndexOrders ? 9 : listWrites(command).size();
    return idCount * OrderIndex.MAX_STORED_ID_BYTES;
  }

  private boolean isGroupUnknown(String groupId) {
    return !groupId.isEmpty() && (areGroupSettingsUnknown || unknownGroupIds.contains(groupId));
  }

  private String findPresentGroupId(EventCommand write) {
    EventEntry.Summary event = events.findSummary(write.eventId());
    return event == null ? "" : event.times().group();
  }

  private static String findJoinedGroupId(EventCommand write) {
    return switch (write) {
      case Command.CreateEvent create -> create.times().group();
      case Command.UpdateEvent update -> Objects.requireNonNullElse(update.group(), "");
      default -> "";
    };
  }

  /** Returns null unless {@code command} creates, changes or deletes a group. */
  private static @Nullable String findGroupId(@Nullable Command command) {
    return switch (command) {
      case Command.CreateGroup create -> create.groupId();
      case Command.UpdateGroup update -> update.groupId();
      case Command.DeleteGroup delete -> delete.groupId();
      case null, default -> null;
    };
  }

  private static List<EventCommand> listWrites(@Nullable Command command) {
    return switch (command) {
      case Command.Transaction transaction -> transaction.writes();
      case EventCommand write -> List.of(write);
      case null, default -> List.of();
    };
  }

  private static boolean addsSeats(@Nullable Command command) {
    return command instanceof Command.CreateEvent || command instanceof Command.AddSections;
  }

  private static boolean dependsOnTotals(@Nullable Command command) {
    return switch (command) {
      case null -> false;
      case Command.AppendRecord _,
          Command.IndexOrders _,
          Command.PurchaseHold _,
          Command.ReleaseHold _,
          Command.ExtendHold _,
          Command.ExpireHolds _,
          Command.RefundOrder _,
          Command.CheckIn _,
          Command.SetOnSale _,
          Command.SetOnSaleAsScheduled _,
          Command.CancelEvent _,
          Command.DeleteEvent _ ->
          false;
      default -> true;
    };
  }

  /** It is positive, so that {@link #marginBytes} is 0 only before the first skipped command. */
  static long estimateMaxGrowthBytes(@Nullable Command command) {
    return switch (command) {
      case Command.Transaction transaction ->
          transaction.writes().stream()
              .mapToLong(PartialInventoryReplay::estimateMaxGrowthBytes)
              .sum();
      case Command.SeatRequest request ->
          MAX_SALE_BYTES + MAX_TAKEN_SEAT_BYTES * request.selection().count();
      case Command.CreateEvent _, Command.AddSections _ -> MAX_PLAN_BYTES;
      case Command.SetBlocked _, Command.SetChannel _, Command.SetAccessCodes _ ->
          MAX_SETTING_BYTES;
      case null, default -> MAX_SALE_BYTES;
    };
  }
}
