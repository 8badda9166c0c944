package io.sunlog.core.execution.session;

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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sessions by slot, in copy-on-write pages. Each page is a snapshot part. */
final class SessionSlots {
  static final int PAGE_SLOTS = 64;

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
  private final List<@Nullable Session @Nullable []> pages = new ArrayList<>();

  private final List<Snapshot> parts = new ArrayList<>();
  private final BitSet uncapturedPages = new BitSet();
  private int slotCount;
  private long captureCount;

  long getCaptureCount() {
    return captureCount;
  }

  int getSlotCount() {
    return slotCount;
  }

  @Nullable Session findSession(int slot) {
    return getPage(slot / PAGE_SLOTS)[slot % PAGE_SLOTS];
  }

  /** Returns the session in {@code slot}, after replacing it by a copy if it has been captured. */
  Session getWritableSession(int slot) {
    Session session = Objects.requireNonNull(findSession(slot));
    if (session.getCaptureCount() != captureCount) {
      session = session.copySession(captureCount);
      setSession(slot, session);
    }
    return session;
  }

  Stream<Session> streamSessions() {
    return IntStream.range(0, slotCount)
        .<@Nullable Session>mapToObj(this::findSession)
        .filter(Objects::nonNull);
  }

  /** Fills or frees {@code slot}, which exists or is the next one. */
  void setSession(int slot, @Nullable Session session) {
    int pageIndex = slot / PAGE_SLOTS;
    if (pageIndex == pages.size()) {
      pages.add(new Session[PAGE_SLOTS]);
      parts.add(createPart(pageIndex));
    }
    if (!uncapturedPages.get(pageIndex)) {
      uncapturedPages.set(pageIndex);
      pages.set(pageIndex, getPage(pageIndex).clone());
      parts.set(pageIndex, createPart(pageIndex));
    }
    if (slot == slotCount) {
      slotCount++;
      parts.set(pageIndex, createPart(pageIndex));
    }
    getPage(pageIndex)[slot % PAGE_SLOTS] = session;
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

  private @Nullable Session[] getPage(int pageIndex) {
    @Nullable Session[] page = pages.get(pageIndex);
    return page == null ? decodePage(pageIndex) : page;
  }

  private @Nullable Session[] decodePage(int pageIndex) {
    @Nullable Session[] page = new Session[PAGE_SLOTS];
    var input =
        new DataInputStream(new ByteArrayInputStream(((EncodedPage) parts.get(pageIndex)).bytes));
    try {
      for (int offset = 0; input.available() > 0; offset++) {
        page[offset] = input.readBoolean() ? Session.readFrom(input) : null;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    pages.set(pageIndex, page);
    return page;
  }

  private Snapshot createPart(int pageIndex) {
    @Nullable Session[] page = getPage(pageIndex);
    int pageSlotCount = Math.min(PAGE_SLOTS, slotCount - pageIndex * PAGE_SLOTS);
    return output -> {
      for (int offset = 0; offset < pageSlotCount; offset++) {
        Session session = page[offset];
        output.writeBoolean(session != null);
        if (session != null) {
          session.writeTo(output);
        }
      }
    };
  }
}
