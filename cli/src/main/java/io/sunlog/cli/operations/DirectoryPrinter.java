package io.sunlog.cli.operations;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sunlog.cli.remote.TextTable;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.node.storage.DirectoryInspector.IndexRange;
import io.sunlog.node.storage.DirectoryInspector.Report;
import io.sunlog.node.storage.StorageIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Formats the report on a data directory. */
final class DirectoryPrinter {
  private DirectoryPrinter() {}

  /** A data directory does not store the other replicas' ids, so they appear as their indexes. */
  static Membership numberReplicas(Report report) {
    return new Membership(
        IntStream.range(0, Math.max(1, report.replicaCount()))
            .mapToObj(replica -> new Membership.Member("replicas[" + replica + "]", "unknown"))
            .toList());
  }

  static List<String> formatText(Report report) {
    StorageIdentity identity = report.identity();
    List<String> lines = new ArrayList<>();
    if (identity != null) {
      lines.add("replica   " + identity.replicaId() + " of cluster " + identity.clusterId());
    }
    if (report.stateMachineName() != null) {
      lines.add("state     " + report.stateMachineName());
    }
    lines.add("term      " + report.term());
    lines.add("commit    " + report.commitIndex() + " as last saved");
    for (SnapshotDescriptor snapshot : report.snapshots()) {
      lines.add(
          "snapshot  index %d, term %d, %d bytes"
              .formatted(
                  snapshot.position().index(), snapshot.position().term(), snapshot.sizeBytes()));
    }
    lines.add("log       " + formatRange(report.log()));
    lines.add("feed      " + formatRange(report.feed()));
    report.damage().forEach(damage -> lines.add("damage    " + damage));
    report.unverifiable().forEach(finding -> lines.add("damage    unverifiable: " + finding));
    if (report.damage().isEmpty() && report.unverifiable().isEmpty()) {
      lines.add("damage    none");
    }
    return lines.stream().map(TextTable::escapeText).toList();
  }

  static String formatJson(Report report) {
    StorageIdentity identity = report.identity();
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("cluster_id", identity == null ? null : identity.clusterId())
            .put("log_id", identity == null ? null : identity.logId().toString())
            .put("replica_id", identity == null ? null : identity.replicaId())
            .put("state_machine", report.stateMachineName())
            .put("term", report.term())
            .put("commit_index", report.commitIndex());
    ArrayNode snapshots = json.putArray("snapshots");
    for (SnapshotDescriptor snapshot : report.snapshots()) {
      snapshots
          .addObject()
          .put("index", snapshot.position().index())
          .put("term", snapshot.position().term())
          .put("size_bytes", snapshot.sizeBytes());
    }
    json.putObject("log").put("first", report.log().first()).put("last", report.log().last());
    json.putObject("feed").put("first", report.feed().first()).put("last", report.feed().last());
    report.damage().forEach(json.putArray("damage")::add);
    report.unverifiable().forEach(json.putArray("unverifiable")::add);
    return json.toString();
  }

  private static String formatRange(IndexRange range) {
    return range.last() < range.first() ? "empty" : range.first() + " to " + range.last();
  }
}
