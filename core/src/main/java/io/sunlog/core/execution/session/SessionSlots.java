package io.sunlog.core.execution.session;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.statemachine.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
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
  private final List<@Nullable SessionPage> pages = new ArrayList<>();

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
    int pageIndex = slot / PAGE_SLOTS;
    // A smaller budget leaves whole pages free, which take a byte for each slot until decoded.
    if (pages.get(pageIndex) == null
        && ((EncodedPage) parts.get(pageIndex)).bytes.length == PAGE_SLOTS
        && slotCount / PAGE_SLOTS > pageIndex) {
      return null;
    }
    return getPage(pageIndex).readSession(slot % PAGE_SLOTS, buffer);
  }

  /** Reads the memory that a use of {@code slots} changes, and returns an arbitrary value. */
  long prefetchSessions(int[] slots, int count) {
    SessionPage[] slotPages = new SessionPage[count];
    for (int i = 0; i < count; i++) {
      slotPages[i] = getPage(slots[i] / PAGE_SLOTS);
    }
    @Nullable Session[] objects = new Session[count];
    for (int i = 0; i < count; i++) {
      objects[i] = slotPages[i].findObject(slots[i] % PAGE_SLOTS);
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      Session object = objects[i];
      sum +=
          object == null
              ? slotPages[i].prefetchCell(slots[i] % PAGE_SLOTS)
              : object.prefetchFields();
    }
    for (Session object : objects) {
      sum += object == null ? 0 : object.prefetchResults();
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
    if (session == buffer && getWritablePage(slot).writeSession(slot % PAGE_SLOTS, session)) {
      session.setCaptureCount(captureCount);
      buffer = createBuffer();
    }
  }

  /** Puts a session without results into {@code slot}, which is free or the next one. */
  void addSession(int slot, ClientId clientId) {
    if (slot / PAGE_SLOTS == pages.size()) {
      SessionPage page = new SessionPage();
      uncapturedPages.set(pages.size());
      pages.add(page);
      parts.add(page);
    }
    slotCount = Math.max(slotCount, slot + 1);
    buffer = new Session(clientId);
    storeSession(slot, buffer);
  }

  void removeSession(int slot) {
    var _ = getWritablePage(slot).writeSession(slot % PAGE_SLOTS, null);
  }

  /**
   * Adds the {@code bytes} of {@code addedCount} slots, which {@link SessionScanner} has passed.
   */
  void addEncodedPage(byte[] bytes, int addedCount) {
    pages.add(null);
    parts.add(new EncodedPage(bytes));
    slotCount += addedCount;
  }

  /** Returns parts that write each slot for {@link SessionScanner}. */
  List<Snapshot> capturePages() {
    captureCount++;
    uncapturedPages.clear();
    return new ArrayList<>(parts);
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
      pages.set(pageIndex, page);
      parts.set(pageIndex, page);
    }
    return page;
  }

  private SessionPage getPage(int pageIndex) {
    SessionPage page = pages.get(pageIndex);
    return page == null ? decodePage(pageIndex) : page;
  }

  private SessionPage decodePage(int pageIndex) {
    SessionPage page = new SessionPage();
    var input =
        new DataInputStream(new ByteArrayInputStream(((EncodedPage) parts.get(pageIndex)).bytes));
    try {
      for (int offset = 0; input.available() > 0; offset++) {
        var _ = page.writeSession(offset, input.readBoolean() ? Session.readFrom(input) : null);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    pages.set(pageIndex, page);
    return page;
  }
}
