package io.sunlog.inventory;

import io.sunlog.inventory.Result.Done;
import io.sunlog.inventory.Result.Rejected;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The groups of events, which are never evicted. Their members derive from the events' settings.
 * Only the thread that applies commands changes them. It does so under the lock, which the methods
 * that the pager calls take.
 */
final class EventGroups {
  private final Map<String, Integer> limitsByGroup = new HashMap<>();

  /** The lists are immutable and not empty. */
  private final Map<String, List<String>> membersByGroup = new HashMap<>();

  private final Set<Long> memberScopes = new HashSet<>();
  private volatile boolean hasMembers;
  private long modelledBytes;

  /** Null after a change of {@link #limitsByGroup}. */
  private @Nullable MeasuredPart part;

  long getModelledBytes() {
    return modelledBytes;
  }

  /** Returns the {@code max_seats_per_buyer} of the group, which is 0 if it has none. */
  int getLimit(String groupId) {
    if (groupId.isEmpty()) {
      return 0;
    }
    synchronized (this) {
      return limitsByGroup.getOrDefault(groupId, 0);
    }
  }

  synchronized List<String> listMembers(String groupId) {
    return membersByGroup.getOrDefault(groupId, List.of());
  }

  boolean hasMembers() {
    return hasMembers;
  }

  boolean hasMemberOfScope(long scope) {
    if (!hasMembers) {
      return false;
    }
    synchronized (this) {
      return memberScopes.contains(scope);
    }
  }

  Result createGroup(Command.CreateGroup command, boolean mayGrow) {
    if (limitsByGroup.containsKey(command.groupId())) {
      return new Rejected(Rejection.GROUP_EXISTS);
    }
    if (limitsByGroup.size() >= Limits.MAX_GROUPS) {
      return new Rejected(Rejection.CAPACITY_EXCEEDED);
    }
    if (!mayGrow) {
      return new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED);
    }
    setLimit(command.groupId(), command.maxSeatsPerBuyer());
    return new Done();
  }

  Result updateGroup(Command.UpdateGroup command) {
    if (!limitsByGroup.containsKey(command.groupId())) {
      return new Rejected(Rejection.GROUP_NOT_FOUND);
    }
    setLimit(command.groupId(), command.maxSeatsPerBuyer());
    return new Done();
  }

  synchronized Result deleteGroup(String groupId) {
    if (membersByGroup.containsKey(groupId)) {
      return new Rejected(Rejection.GROUP_NOT_EMPTY);
    }
    if (limitsByGroup.remove(groupId) == null) {
      return new Rejected(Rejection.GROUP_NOT_FOUND);
    }
    modelledBytes -= MemoryModel.GROUP_ITEM_BYTES + groupId.length();
    part = null;
    return new Done();
  }

  Result describeGroup(String groupId) {
    Integer limit = limitsByGroup.get(groupId);
    return limit == null
        ? new Rejected(Rejection.GROUP_NOT_FOUND)
        : new Result.GroupSummary(groupId, limit, listMembers(groupId).stream().sorted().toList());
  }

  /** Returns why an event cannot leave {@code previous} for {@code next}, or null if it can. */
  @Nullable Rejection findJoinRejection(String previous, @Nullable String next) {
    if (next == null || next.isEmpty() || next.equals(previous)) {
      return null;
    }
    if (!limitsByGroup.containsKey(next)) {
      return Rejection.GROUP_NOT_FOUND;
    }
    return listMembers(next).size() < Limits.MAX_GROUP_EVENTS ? null : Rejection.CAPACITY_EXCEEDED;
  }

  /** An empty {@code previous} or {@code next} stands for no group. */
  void moveMember(String eventId, String previous, String next) {
    if (previous.equals(next)) {
      return;
    }
    if (!previous.isEmpty()) {
      changeMembers(previous, eventId, /* joining= */ false);
    }
    if (!next.isEmpty()) {
      changeMembers(next, eventId, /* joining= */ true);
    }
  }

  /** Returns one part for each group, as the same object until a group changes. */
  MeasuredPart captureGroups() {
    if (part == null) {
      Map<String, Integer> captured = new HashMap<>(limitsByGroup);
      part =
          new MeasuredPart(
              output -> {
                for (Map.Entry<String, Integer> group : new TreeMap<>(captured).entrySet()) {
                  SnapshotPart.GROUP.writePart(
                      output,
                      new ByteWriter()
                          .writeText(group.getKey())
                          .writeNumber(group.getValue())
                          .toByteArray());
                }
              });
    }
    return part;
  }

  void restoreGroup(ByteReader body) {
    var group = body.finishMessage(new Command.CreateGroup(body.readText(), body.readInt()));
    setLimit(group.groupId(), group.maxSeatsPerBuyer());
  }

  private synchronized void setLimit(String groupId, int limit) {
    if (limitsByGroup.put(groupId, limit) == null) {
      modelledBytes += MemoryModel.GROUP_ITEM_BYTES + groupId.length();
    }
    part = null;
  }

  private synchronized void changeMembers(String groupId, String eventId, boolean joining) {
    List<String> members = new ArrayList<>(listMembers(groupId));
    if (joining) {
      members.add(eventId);
      memberScopes.add(ByteSlice.computeAsciiHash(eventId));
    } else {
      members.remove(eventId);
      memberScopes.remove(ByteSlice.computeAsciiHash(eventId));
    }
    membersByGroup.compute(groupId, (_, _) -> members.isEmpty() ? null : List.copyOf(members));
    hasMembers = !membersByGroup.isEmpty();
    modelledBytes += (joining ? 1L : -1L) * (MemoryModel.GROUP_ITEM_BYTES + eventId.length());
  }
}
