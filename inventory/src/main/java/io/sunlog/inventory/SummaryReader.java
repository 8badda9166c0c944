package io.sunlog.inventory;

import io.sunlog.inventory.Result.CategorySummary;
import io.sunlog.inventory.Result.EventSummary;
import io.sunlog.inventory.Result.SectionSummary;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Reads an encoded {@link EventSummary} without creating objects for its sections. */
public final class SummaryReader {
  private final byte[] result;
  private final String eventId;
  private final boolean onSale;
  private final boolean cancelled;
  private final boolean hasBlockedCounts;
  private final List<CategorySummary> categories = new ArrayList<>();
  private final int maxSeatsPerBuyer;
  private final SaleTimes times;
  private final ByteReader layout;
  private final ByteReader counts;
  private int remainingSectionCount;
  private int nameOffset;
  private int nameLength;
  private int seatCount;
  private int rowLength;
  private int heldCount;
  private int soldCount;
  private int blockedCount;

  /** {@code reader} is after the header of {@code result}. The last section moves it to the end. */
  SummaryReader(byte[] result, ByteReader reader, boolean hasTimes) {
    this.result = result;
    eventId = reader.readText();
    onSale = reader.readBoolean();
    cancelled = reader.readBoolean();
    maxSeatsPerBuyer = reader.readInt();
    times = hasTimes ? SaleTimes.readFrom(reader) : SaleTimes.NONE;
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      categories.add(
          new CategorySummary(
              Category.readFrom(reader),
              reader.readInt(),
              reader.readInt(),
              reader.readInt(),
              reader.readInt()));
    }
    remainingSectionCount = reader.readLength();
    layout = new ByteReader().moveTo(result, reader.getPosition());
    counts = reader;
    for (int skipped = 0; skipped < remainingSectionCount; skipped++) {
      readLayout(reader);
    }
    hasBlockedCounts = reader.readBoolean();
  }

  public String getEventId() {
    return eventId;
  }

  public boolean isOnSale() {
    return onSale;
  }

  public boolean isCancelled() {
    return cancelled;
  }

  public List<CategorySummary> getCategories() {
    return categories;
  }

  public SaleTimes getTimes() {
    return times;
  }

  public int getMaxSeatsPerBuyer() {
    return maxSeatsPerBuyer;
  }

  /** Moves to the section that the methods below describe, and returns whether there is one. */
  public boolean moveToNextSection() {
    if (remainingSectionCount == 0) {
      return false;
    }
    remainingSectionCount--;
    readLayout(layout);
    heldCount = counts.readInt();
    soldCount = counts.readInt();
    blockedCount = hasBlockedCounts ? counts.readInt() : 0;
    return true;
  }

  /** Returns the offset of the name's UTF-8 bytes in the encoded result. */
  public int getNameOffset() {
    return nameOffset;
  }

  public int getNameLength() {
    return nameLength;
  }

  public int getSeatCount() {
    return seatCount;
  }

  public int getRowLength() {
    return rowLength;
  }

  public int getHeldCount() {
    return heldCount;
  }

  public int getSoldCount() {
    return soldCount;
  }

  public int getBlockedCount() {
    return blockedCount;
  }

  EventSummary readSummary() {
    List<SectionSummary> sections = new ArrayList<>(remainingSectionCount);
    while (moveToNextSection()) {
      String name = new String(result, nameOffset, nameLength, StandardCharsets.UTF_8);
      sections.add(
          new SectionSummary(
              new Section(name, seatCount, rowLength), heldCount, soldCount, blockedCount));
    }
    return new EventSummary(
        eventId, onSale, cancelled, maxSeatsPerBuyer, times, categories, sections);
  }

  private void readLayout(ByteReader reader) {
    nameLength = reader.readLength();
    nameOffset = reader.getPosition();
    seatCount = reader.moveTo(result, nameOffset + nameLength).readInt();
    rowLength = reader.readInt();
  }
}
