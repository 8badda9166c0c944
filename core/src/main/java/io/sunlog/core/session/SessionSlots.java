package io.sunlog.core.session;

import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sessions by slot. Each page of slots is a snapshot part, captured again after a change. */
final class SessionSlots {
  private static final int PAGE_SLOTS = 64;

  private final List<@Nullable Session> slots = new ArrayList<>();
  private final List<Snapshot> pages = new ArrayList<>();
  private final BitSet changedPages = new BitSet();

  int getSlotCount() {
    return slots.size();
  }

  @Nullable Session findSession(int slot) {
    return slots.get(slot);
  }

  Stream<Session> streamSessions() {
    return slots.stream().filter(Objects::nonNull);
  }

  /** Fills or frees {@code slot}, which exists or is the next one. */
  void setSession(int slot, @Nullable Session session) {
    if (slot == slots.size()) {
      slots.add(session);
    } else {
      slots.set(slot, session);
    }
    changedPages.set(slot / PAGE_SLOTS);
  }

  /** Returns parts that write each slot for {@link #readSlot}. */
  List<Snapshot> capturePages() {
    changedPages.stream().forEach(this::capturePage);
    changedPages.clear();
    return new ArrayList<>(pages);
  }

  static @Nullable Session readSlot(DataInputStream input) throws IOException {
    return input.readBoolean() ? Session.readFrom(input) : null;
  }

  private void capturePage(int pageIndex) {
    int firstSlot = pageIndex * PAGE_SLOTS;
    List<@Nullable Session> captured =
        new ArrayList<>(slots.subList(firstSlot, Math.min(firstSlot + PAGE_SLOTS, slots.size())));
    Snapshot page =
        output -> {
          for (Session session : captured) {
            output.writeBoolean(session != null);
            if (session != null) {
              session.writeTo(output);
            }
          }
        };
    if (pageIndex == pages.size()) {
      pages.add(page);
    } else {
      pages.set(pageIndex, page);
    }
  }
}
