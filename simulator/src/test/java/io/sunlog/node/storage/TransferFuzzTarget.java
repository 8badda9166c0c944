package io.sunlog.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedPageCodec;
import io.sunlog.simulator.fuzz.FuzzTarget;
import io.sunlog.simulator.fuzz.SampleData;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** Decodes the input as a feed page and as a snapshot's layout, each with a repaired checksum. */
public final class TransferFuzzTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    List<AppliedEntry> records =
        SampleData.createEntries().stream()
            .flatMap(entry -> entry.expandCommands().stream())
            .map(entry -> new AppliedEntry(entry, AppliedEntry.Disposition.EXECUTED, new byte[2]))
            .toList();
    return List.of(
        FeedPageCodec.encodePage(records, Integer.MAX_VALUE),
        new SnapshotLayout(1, List.of(new SnapshotManifest.Extent(2, 3, 4000))).encode());
  }

  @Override
  public boolean testInput(byte[] input) {
    return input.length > Long.BYTES && (testPage(input.clone()) || testLayout(input.clone()));
  }

  private static boolean testPage(byte[] page) {
    CRC32C checksum = new CRC32C();
    checksum.update(page, 0, page.length - Long.BYTES);
    ByteBuffer.wrap(page).putLong(page.length - Long.BYTES, checksum.getValue());
    List<AppliedEntry> records = FeedPageCodec.decodePage(page, 1);
    for (int offset = 0; offset < records.size(); offset++) {
      assertThat(records.get(offset).entry().getIndex()).isEqualTo(1 + offset);
    }
    return !records.isEmpty();
  }

  private static boolean testLayout(byte[] bytes) {
    Records.endRecord(ByteBuffer.wrap(bytes).position(bytes.length), 0);
    SnapshotLayout layout = SnapshotLayout.decode(bytes);
    if (layout != null) {
      assertThat(SnapshotLayout.decode(layout.encode())).isEqualTo(layout);
    }
    return layout != null;
  }
}
