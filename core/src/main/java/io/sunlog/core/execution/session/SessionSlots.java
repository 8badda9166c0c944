package io.sunlog.core.execution.session;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.statemachine.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sessions by slot, in copy-on-write pages. A returned session may be a shared buffer, so it is
 * valid only until another one is requested.
 */
final class SessionSlots {
  static final int PAGE_SLOTS = SessionPage.SLOT_COUNT;
  private static final int PAGE_BITS = Integer.numberOfTrailingZeros(PAGE_SLOTS);

  /** The part of a restored page that has not changed. */
  private static final class EncodedPage implements Snapshot {
    final byte[] bytes;

    EncodedPage(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    public void writeTo(DataOutputStream output) throws IOException {
      output.write(bytes);
    }
  }

  /** A restored page is null until its first use. */
  private @Nullable SessionPage[] pages = {};

  /** The objects that the pages reference. A lookup here takes one cache miss instead of three. */
  private @Nullable Session[] objectsBySlot = {};

  private final List<Snapshot> parts = new ArrayList<>();
  private final BitSet uncapturedPages = new BitSet();

  /** Holds a decoded cell. No page references it. */
  private Session buffer = createBuffer();

  private int slotCount;
  private long captureCount;

  int getSlotCount() {
    return slotCount;
  }

  /** The caller must not modify the result. */
  @Nullable Session findSession(int slot) {
    Session object = objectsBySlot[slot];
    if (object != null) {
      return object;
    }
    int pageIndex = slot / PAGE_SLOTS;
    // A smaller budget leaves whole pages free, which take a byte for each slot until decoded.
    if (pages[pageIndex] == null
        && ((EncodedPage) parts.get(pageIndex)).bytes.length == PAGE_SLOTS
        && slotCount / PAGE_SLOTS > pageIndex) {
      return null;
    }
    return getPage(pageIndex).readSession(slot % PAGE_SLOTS, buffer);
  }

  /**
   * Reads the memory that a use of {@code slots} changes, and returns an arbitrary value. It
   * overwrites {@code slots}.
   */
  long prefetchSessions(int[] slots, int count) {
    @Nullable Session[] allObjects = objectsBySlot;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += allObjects[slots[i]] == null ? 0 : 1;
    }
    Session[] objects = new Session[count];
    int objectCount = 0;
    int cellCount = 0;
    for (int i = 0; i < count; i++) {
      Session object = allObjects[slots[i]];
      if (object != null) {
        objects[objectCount++] = object;
      } else if (pages[slots[i] >>> PAGE_BITS] != null) {
        slots[cellCount++] = slots[i];
      }
    }
    for (int i = 0; i < objectCount; i++) {
      sum += objects[i].prefetchFields();
    }
    for (int i = 0; i < cellCount; i++) {
      sum += getPage(slots[i] >>> PAGE_BITS).getSlotCount();
    }
    for (int i = 0; i < objectCount; i++) {
      sum += objects[i].prefetchResults();
    }
    for (int i = 0; i < cellCount; i++) {
      sum += getPage(slots[i] >>> PAGE_BITS).prefetchCell(slots[i] & (PAGE_SLOTS - 1));
    }
    return sum;
  }

  /**
   * Returns the session in {@code slot}, which the caller modifies and passes to {@link
   * #storeSession}.
   */
  @SuppressWarnings("ReferenceEquality")
  Session editSession(int slot) {
    Session session = Objects.requireNonNull(findSession(slot));
    if (session != buffer && session.getCaptureCount() != captureCount) {
      buffer = session.copySession();
      return buffer;
    }
    return session;
  }

  /**
   * Ends an {@link #editSession}. An object that shrinks returns to its cell only after the next
   * capture, so that a session near the cell's size does not allocate at each write.
   */
  @SuppressWarnings("ReferenceEquality")
  void storeSession(int slot, Session session) {
    if (session == buffer && writeSession(getWritablePage(slot), slot, session)) {
      session.setCaptureCount(captureCount);
      buffer = createBuffer();
    }
  }

  /** Puts a session without results into {@code slot}, which is free or the next one. */
  void addSession(int slot, ClientId clientId) {
    if (slot / PAGE_SLOTS == parts.size()) {
      SessionPage page = new SessionPage();
      uncapturedPages.set(parts.size());
      addPage(page, page);
    }
    slotCount = Math.max(slotCount, slot + 1);
    buffer = new Session(clientId);
    storeSession(slot, buffer);
  }

  void removeSession(int slot) {
    var _ = writeSession(getWritablePage(slot), slot, null);
  }

  /**
   * Adds the {@code bytes} of {@code addedCount} slots, which {@link SessionScanner} has passed.
   */
  void addEncodedPage(byte[] bytes, int addedCount) {
    addPage(null, new EncodedPage(bytes));
    slotCount += addedCount;
  }

  /** Returns parts that write each slot for {@link SessionScanner}. */
  List<Snapshot> capturePages() {
    captureCount++;
    uncapturedPages.clear();
    return new ArrayList<>(parts);
  }

  /** Returns whether {@code page} now references {@code session}. */
  private boolean writeSession(SessionPage page, int slot, @Nullable Session session) {
    boolean referenced = page.writeSession(slot % PAGE_SLOTS, session);
    // A store of a reference costs the collector's barrier, even if it changes nothing.
    if (referenced || objectsBySlot[slot] != null) {
      objectsBySlot[slot] = referenced ? session : null;
    }
    return referenced;
  }

  private void addPage(@Nullable SessionPage page, Snapshot part) {
    if (parts.size() == pages.length) {
      pages = Arrays.copyOf(pages, pages.length + pages.length / 2 + 1);
      objectsBySlot = Arrays.copyOf(objectsBySlot, pages.length * PAGE_SLOTS);
    }
    pages[parts.size()] = page;
    parts.add(part);
  }

  private static Session createBuffer() {
    return new Session(new ClientId(0, 0));
  }

  private SessionPage getWritablePage(int slot) {
    int pageIndex = slot / PAGE_SLOTS;
    SessionPage page = getPage(pageIndex);
    if (!uncapturedPages.get(pageIndex)) {
      uncapturedPages.set(pageIndex);
      page = new SessionPage(page);
      pages[pageIndex] = page;
      parts.set(pageIndex, page);
    }
    return page;
  }

  private SessionPage getPage(int pageIndex) {
    SessionPage page = pages[pageIndex];
    return page == null ? decodePage(pageIndex) : page;
  }

  private SessionPage decodePage(int pageIndex) {
    SessionPage page = new SessionPage();
    var input =
        new DataInputStream(new ByteArrayInputStream(((EncodedPage) parts.get(pageIndex)).bytes));
    try {
      for (int slot = pageIndex * PAGE_SLOTS; input.available() > 0; slot++) {
        var _ = writeSession(page, slot, input.readBoolean() ? Session.readFrom(input) : null);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    pages[pageIndex] = page;
    return page;
  }
}
