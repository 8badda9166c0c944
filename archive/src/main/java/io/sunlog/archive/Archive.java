package io.sunlog.archive;

import io.sunlog.archive.BaseManifest.ChunkId;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.node.BackupFormat;
import io.sunlog.node.archive.ChunkHash;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The names and the verified reads of an archive's objects. An {@link ArchiveException} names a
 * missing or damaged one.
 */
record Archive(ObjectStore store) {
  static final String HEAD = "head";
  static final String SEGMENTS = "feed";
  static final String BASES = "bases";
  static final String CHUNKS = "chunks";
  static final long MAX_SEGMENT = 999_999_999_999L;

  /** Consecutive entries of one timeline. An idle cluster's segments have none. */
  record Segment(SegmentHeader header, List<AppliedEntry> records) {}

  /**
   * The archive's latest description.
   *
   * @param headProblem why later segments may have been lost unnoticed, or null
   */
  record End(SegmentHeader header, @Nullable String headProblem) {}

  static String formatNumber(long segment) {
    return String.format(Locale.ROOT, "%012d", segment);
  }

  static String getSegmentKey(long number) {
    return SEGMENTS + "/" + formatNumber(number);
  }

  SegmentHeader readHead() throws IOException {
    return readObject(HEAD, SegmentHeader::readFrom);
  }

  /** Returns null if the store has no archive. */
  @Nullable End findEnd() throws IOException {
    SegmentHeader head = null;
    String headProblem = null;
    try {
      head = readHead();
    } catch (ArchiveException e) {
      headProblem = e.getMessage();
    }
    List<Long> laterNumbers = listSegments(head == null ? 0 : head.number(), MAX_SEGMENT);
    if (!laterNumbers.isEmpty()) {
      return new End(readSegment(laterNumbers.getLast()).header(), headProblem);
    }
    if (head == null && !(listBases().isEmpty() && store.readObject(HEAD) == null)) {
      throw new ArchiveException(headProblem + ", and there is no segment");
    }
    return head == null ? null : new End(head, null);
  }

  /** Returns the numbers between the two exclusive bounds. */
  List<Long> listSegments(long afterNumber, long beforeNumber) throws IOException {
    return store.listNames(SEGMENTS, formatNumber(afterNumber), formatNumber(beforeNumber)).stream()
        .filter(name -> name.matches("\\d{12}"))
        .map(Long::valueOf)
        .toList();
  }

  /** Returns the bases, oldest first. */
  List<BaseId> listBases() throws IOException {
    return store.listNames(BASES).stream()
        .flatMap(name -> BaseId.parseName(name).stream())
        .toList();
  }

  List<ChunkId> listChunks() throws IOException {
    return store.listNames(CHUNKS).stream()
        .flatMap(name -> ChunkId.parseName(name).stream())
        .toList();
  }

  Segment readSegment(long number) throws IOException {
    return readObject(
        getSegmentKey(number),
        input -> {
          SegmentHeader header = SegmentHeader.readFrom(input);
          if (header.number() != number) {
            throw new IOException("it holds segment " + header.number());
          }
          List<AppliedEntry> records = new ArrayList<>();
          for (AppliedEntry record = BackupFormat.readRecord(input);
              record != null;
              record = BackupFormat.readRecord(input)) {
            if (record.entry().getIndexCount() != 1) {
              throw new IOException("entry " + record.entry() + " has several indexes");
            }
            records.add(record);
          }
          return new Segment(header, records);
        });
  }

  BaseManifest readManifest(BaseId id) throws IOException {
    return readObject(
        id.getKey(),
        input -> {
          BaseManifest manifest = BaseManifest.readFrom(input);
          if (!manifest.id().equals(id)) {
            throw new IOException("it holds " + manifest.id().getKey());
          }
          return manifest;
        });
  }

  byte[] readChunk(ChunkId id) throws IOException {
    return readObject(
        id.getKey(),
        input -> {
          byte[] bytes = input.readAllBytes();
          if (!ChunkHash.computeHash(bytes, bytes.length).equals(id.hash())) {
            throw new IOException("it holds another chunk");
          }
          return bytes;
        });
  }

  private <T> T readObject(String key, ObjectCodec.Parser<T> parser) throws IOException {
    byte[] object = store.readObject(key);
    if (object == null) {
      throw new ArchiveException(store.getLocation(key) + " is missing");
    }
    return ObjectCodec.decodeObject(object, store.getLocation(key), parser);
  }
}
