package io.sunlog.inventory;

/** A run of seats in rows of {@code rowLength}; 0 makes the section one row. */
public record Section(String name, int seatCount, int rowLength) {
  public Section {
    Limits.checkText("sections.name", name, 1, Limits.MAX_SECTION_NAME_BYTES);
    Limits.checkRange("sections.seats", seatCount, 1, Limits.MAX_EVENT_SEATS);
    Limits.checkRange("sections.row_length", rowLength, 0, Limits.MAX_EVENT_SEATS);
  }

  void writeTo(ByteWriter writer) {
    writer.writeText(name).writeNumber(seatCount).writeNumber(rowLength);
  }

  static Section readFrom(ByteReader reader) {
    return new Section(reader.readText(), reader.readInt(), reader.readInt());
  }
}
