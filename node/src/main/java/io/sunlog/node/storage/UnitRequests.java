package io.sunlog.node.storage;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Digests;
import io.sunlog.statemachine.StoredBytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes the requests that read a paged state's units. A failed read is damage. */
final class UnitRequests {
  private UnitRequests() {}

  static DiskEvent loadUnits(DiskRequest.LoadUnits request) {
    try {
      for (String unit : request.units()) {
        if (request.optional()) {
          request.pager().prefetchUnit(unit, request.progress());
        } else {
          request.pager().loadUnit(unit, request.progress());
        }
      }
      return new DiskEvent.UnitsLoaded(request, null);
    } catch (IOException e) {
      return new DiskEvent.UnitsLoaded(request, String.valueOf(e.getMessage()));
    }
  }

  /** Returns null if the fetched range of {@code unit} is unreadable. */
  static Message.@Nullable Chunk readChunk(Message.Fetch fetch, StoredBytes unit) {
    long length = Math.min(unit.getLength() - fetch.offset(), fetch.maxBytes());
    try (InputStream input = unit.sliceRange(fetch.offset(), length).openStream()) {
      return new Message.Chunk(
          fetch.object(), fetch.offset(), unit.getLength(), input.readAllBytes());
    } catch (IOException _) {
      return null;
    }
  }

  static DiskEvent repairUnit(DiskRequest.RepairUnit request) {
    List<ByteArrayInputStream> chunks =
        request.chunks().stream().map(ByteArrayInputStream::new).toList();
    try {
      request
          .pager()
          .repairUnit(request.unit(), new SequenceInputStream(Collections.enumeration(chunks)));
      return new DiskEvent.UnitRepaired(true);
    } catch (IOException _) {
      return new DiskEvent.UnitRepaired(false);
    }
  }

  /** Throws if a unit is unreadable. The next start then reports that, and fetches the state. */
  static DiskEvent digestSnapshot(DiskRequest.DigestSnapshot request, SnapshotStore snapshots)
      throws IOException {
    try {
      return new DiskEvent.SnapshotDigested(Digests.computeShortDigest(request.snapshot()));
    } catch (IOException e) {
      snapshots.requireFullVerification();
      throw new IOException(e.getMessage() + "; a restart verifies the whole state", e);
    }
  }
}
