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
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names and the verified reads of an archive's objects. An {@link ArchiveException} names a
 * missing or damaged one.
 */
record Archive(ObjectStore store) {
  static final String HEAD = "head";
  static final String HEADS = "heads";
  static final String SEGMENTS = "feed";
  static final String BASES = "bases";
  static final String CHUNKS = "chunks";
  static final long MAX_SEGMENT = 999_999_999_999L;

  /** So many segments share a key in {@link #HEADS}, which bounds its versions in a bucket. */
  private static final int SEGMENTS_PER_HEAD = 1024;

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

  /** Returns the key that has the latest header while the last segment is {@code number}. */
  static String getHeadKey(long number) {
    return HEADS + "/" + formatNumber(number - number % SEGMENTS_PER_HEAD);
  }

  /** Returns the latest header. {@link #HEAD} has it in format 1, and else selects its key. */
  SegmentHeader readHead() throws IOException {
    record Root(SegmentHeader header, int version) {}
    Root root =
        readObject(
            HEAD, (input, version) -> new Root(SegmentHeader.readFrom(input, version), version));
    return root.version == 1
        ? root.header
        : readObject(getHeadKey(root.header.number()), SegmentHeader::readFrom);
  }

  /** {@code previous} is the present head, or null to write {@link #HEAD} in any case. */
  void writeHead(SegmentHeader header, @Nullable SegmentHeader previous) throws IOException {
    byte[] object = ObjectCodec.encodeObject(header::writeTo);
    String key = getHeadKey(header.number());
    store.replaceObject(key, object);
    if (previous == null || !key.equals(getHeadKey(previous.number()))) {
      store.replaceObject(HEAD, object);
    }
  }

  /** Returns the keys in {@link #HEADS} that only segments before {@code number} have used. */
  List<String> listHeadKeys(long number) throws IOException {
    return store.listNames(HEADS, "0", getHeadKey(number).substring(HEADS.length() + 1)).stream()
        .filter(name -> name.matches("\\d{12}"))
        .map(name -> HEADS + "/" + name)
        .toList();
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
        (input, version) -> {
          SegmentHeader header = SegmentHeader.readFrom(input, version);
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
        (input, version) -> {
          BaseManifest manifest = BaseManifest.readFrom(input, version);
          if (!manifest.id().equals(id)) {
            throw new IOException("it holds " + manifest.id().getKey());
          }
          return manifest;
        });
  }

  byte[] readChunk(ChunkId id) throws IOException {
    return readObject(
        id.getKey(),
        (input, _) -> {
          byte[] bytes = input.readAllBytes();
          if (!ChunkHash.computeHash(bytes, bytes.length).equals(id.hash())) {
            throw new IOException("it holds another chunk");
          }
          return bytes;
        });
  }

  /** Returns the header of segment {@code number}, or null if that is missing or damaged. */
  @Nullable SegmentHeader findHeader(long number) throws IOException {
    try {
      return readSegment(number).header();
    } catch (ArchiveException missingOrDamaged) {
      return null;
    }
  }

  /** Reads the objects {@code ids}, and returns why each missing or damaged one is unusable. */
  static <T> Map<T, String> findProblems(Stream<T> ids, ParallelTasks.Action<T> reader)
      throws IOException {
    Map<T, String> problems = new ConcurrentHashMap<>();
    ParallelTasks.runAll(
        ids.iterator(),
        id -> {
          try {
            reader.runAction(id);
          } catch (ArchiveException e) {
            problems.put(id, String.valueOf(e.getMessage()));
          }
        });
    return problems;
  }

  ArchiveException createAbsence(String key) {
    return new ArchiveException(store.getLocation(key) + " is missing");
  }

  private <T> T readObject(String key, ObjectCodec.Parser<T> parser) throws IOException {
    byte[] object = store.readObject(key);
    if (object == null) {
      throw createAbsence(key);
    }
    return ObjectCodec.decodeObject(object, store.getLocation(key), parser);
  }
}
