package io.sunlog.inventory;

import io.sunlog.inventory.Result.SectionSummary;
import java.util.AbstractList;
import java.util.List;
import java.util.stream.IntStream;

/** The sections of an event summary, held in the form in which they are encoded. */
final class SectionSummaries extends AbstractList<SectionSummary> {
  private final List<Section> sections;
  private final byte[] encodedSections;

  /** For each section, its held and then its sold seats. */
  private final int[] counts;

  SectionSummaries(List<Section> sections, byte[] encodedSections, int[] counts) {
    this.sections = sections;
    this.encodedSections = encodedSections;
    this.counts = counts;
  }

  static byte[] encodeSections(List<Section> sections) {
    ByteWriter writer = new ByteWriter();
    return writer.writeList(sections, section -> section.writeTo(writer)).toByteArray();
  }

  static SectionSummaries convertList(List<SectionSummary> items) {
    if (items instanceof SectionSummaries summaries) {
      return summaries;
    }
    List<Section> sections = items.stream().map(SectionSummary::section).toList();
    int[] counts =
        items.stream()
            .flatMapToInt(item -> IntStream.of(item.heldCount(), item.soldCount()))
            .toArray();
    return new SectionSummaries(sections, encodeSections(sections), counts);
  }

  ByteWriter writeTo(ByteWriter writer) {
    writer.ensureCapacity(encodedSections.length + 3 * counts.length);
    writer.writeEncoded(encodedSections);
    for (int count : counts) {
      writer.writeNumber(count);
    }
    return writer;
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
