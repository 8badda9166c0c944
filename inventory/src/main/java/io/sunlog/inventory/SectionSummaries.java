package io.sunlog.inventory;

import io.sunlog.inventory.Result.SectionSummary;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;

/** The sections of an event summary, held in the form in which they are encoded. */
final class SectionSummaries extends AbstractList<SectionSummary> {
  private final List<Section> sections;
  private final byte[] encodedSections;

  /** For each section, its held and then its sold seats. */
  private final int[] counts;

  /** Returns summaries with no seat taken. */
  SectionSummaries(List<Section> sections) {
    this.sections = sections;
    ByteWriter writer = new ByteWriter();
    encodedSections = writer.writeList(sections, section -> section.writeTo(writer)).toByteArray();
    counts = new int[2 * sections.size()];
  }

  static SectionSummaries convertList(List<SectionSummary> items) {
    if (items instanceof SectionSummaries summaries) {
      return summaries;
    }
    SectionSummaries copy =
        new SectionSummaries(items.stream().map(SectionSummary::section).toList());
    for (int index = 0; index < items.size(); index++) {
      copy.addCounts(index, items.get(index).heldCount(), items.get(index).soldCount());
    }
    return copy;
  }

  static List<SectionSummary> readFrom(ByteReader reader) {
    List<Section> sections = reader.readList(() -> Section.readFrom(reader));
    List<SectionSummary> summaries = new ArrayList<>(sections.size());
    for (Section section : sections) {
      summaries.add(new SectionSummary(section, reader.readInt(), reader.readInt()));
    }
    return summaries;
  }

  ByteWriter writeTo(ByteWriter writer) {
    writer.ensureCapacity(encodedSections.length + 3 * counts.length);
    writer.writeEncoded(encodedSections);
    for (int count : counts) {
      writer.writeNumber(count);
    }
    return writer;
  }

  void addCounts(int sectionIndex, int heldChange, int soldChange) {
    counts[2 * sectionIndex] += heldChange;
    counts[2 * sectionIndex + 1] += soldChange;
  }

  @Override
  public SectionSummary get(int index) {
    return new SectionSummary(sections.get(index), counts[2 * index], counts[2 * index + 1]);
  }

  @Override
  public int size() {
    return sections.size();
  }
}
