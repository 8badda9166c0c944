package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.archive.store.ObjectStore;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Digests;
import io.sunlog.node.BackupFormat;
import io.sunlog.node.archive.ArchiveStreams.Origin;
import io.sunlog.node.archive.ChunkHash;
import io.sunlog.simulator.fuzz.FuzzTarget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The first byte selects the content of one object of a small archive, the envelope of its head
 * with a repaired digest, or one of a replica's streams. A refusal of an object must name the
 * archive.
 */
public final class ArchiveFuzzTarget implements FuzzTarget {
  private static final String LOCATION = "memory/";
  private static final Origin ORIGIN =
      new Origin(
          "cluster",
          "machine",
          new Membership(List.of(new Membership.Member("a-1", "a"))),
          List.of(1L));
  private static final long RECOVERY_INDEX = 1L << 51;

  private final MemoryStore original = new MemoryStore(new ConcurrentSkipListMap<>());
  private final List<String> keys;

  private record MemoryStore(ConcurrentSkipListMap<String, byte[]> objects) implements ObjectStore {
    @Override
    public String getLocation(String key) {
      return LOCATION + key;
    }

    @Override
    public byte[] readObject(String key) {
      return objects.get(key);
    }

    @Override
    public boolean createObject(String key, byte[] content) {
      return objects.putIfAbsent(key, content) == null;
    }

    @Override
    public void replaceObject(String key, byte[] content) {
      objects.put(key, content);
    }

    @Override
    public void deleteObject(String key) {
      objects.remove(key);
    }

    @Override
    public List<String> listNames(String directory, String afterName, String beforeName) {
      return objects
          .subMap(directory + "/" + afterName, false, directory + "/" + beforeName, false)
          .keySet()
          .stream()
          .map(key -> key.substring(directory.length() + 1))
          .toList();
    }

    @Override
    public void close() {}
  }

  private record FixedSource(byte[] stream) implements ArchiveSource {
    @Override
    public InputStream openFeed(long fromIndex) {
      return new ByteArrayInputStream(stream);
    }

    @Override
    public InputStream openBase(Set<ChunkHash> knownChunks) {
      return new ByteArrayInputStream(stream);
    }
  }

  public ArchiveFuzzTarget() throws IOException {
    SegmentWriter writer = new SegmentWriter(new Archive(original), null);
    writer.verifyOrigin(ORIGIN);
    writer.addRecord(createRecord(1, 1000, new Payload.NoOp(0)));
    writer.writeSegment();
    writeBase(original, writer, encodeBase(1));
    writer.addRecord(createRecord(2, 2000, new Payload.NoOp(0)));
    writer.addRecord(createRecord(3, 3000, new Payload.NoOp(0)));
    writer.addRecord(createRecord(RECOVERY_INDEX, 4000, new Payload.Recovery(2, 0)));
    writer.writeSegment();
    keys = List.copyOf(original.objects.keySet());
  }

  @Override
  public List<byte[]> createSeeds() throws IOException {
    List<byte[]> contents = new ArrayList<>();
    for (String key : keys) {
      contents.add(
          ObjectCodec.decodeObject(
              original.readObject(key), key, (input, _) -> input.readAllBytes()));
    }
    contents.add(original.readObject(Archive.HEAD));
    contents.add(encodeBase(RECOVERY_INDEX));
    contents.add(
        encodeStream(
            output -> {
              BackupFormat.writeRecord(
                  output, createRecord(RECOVERY_INDEX + 1, 5000, new Payload.NoOp(0)));
              output.writeByte(BackupFormat.END_OF_FEED);
              output.writeLong(RECOVERY_INDEX + 1);
              output.writeLong(Duration.ofHours(1).toNanos());
              output.writeLong(5000);
            }));
    List<byte[]> seeds = new ArrayList<>();
    for (byte[] content : contents) {
      seeds.add(
          ByteBuffer.allocate(1 + content.length).put((byte) seeds.size()).put(content).array());
    }
    return seeds;
  }

  @Override
  public boolean testInput(byte[] input) throws IOException {
    if (input.length == 0) {
      return false;
    }
    int selector = Byte.toUnsignedInt(input[0]) % (keys.size() + 3);
    byte[] content = Arrays.copyOfRange(input, 1, input.length);
    MemoryStore store = new MemoryStore(original.objects.clone());
    if (selector < keys.size()) {
      store.replaceObject(
          keys.get(selector), ObjectCodec.encodeObject(output -> output.write(content)));
    } else if (selector == keys.size()) {
      store.replaceObject(Archive.HEAD, repairDigest(content));
    } else {
      boolean accepted = readStream(store, content, selector == keys.size() + 1);
      assertThat(ArchiveReader.open(store).verifyObjects()).isEmpty();
      return accepted;
    }
    try {
      ArchiveReader reader = ArchiveReader.open(store);
      List<String> problems = reader.verifyObjects();
      assertThat(problems).allMatch(problem -> problem.contains(LOCATION));
      for (ArchiveReader.Range range : reader.listRanges()) {
        reader.verifyIndex(range.lastIndex());
      }
      reader.verifyIndex(reader.findIndex(Instant.ofEpochMilli(2500)));
      reader.verifyIndex(reader.findIndex(Instant.ofEpochMilli(3500)));
      new ArchiveFeed(reader).readRecords(2, _ -> true);
      return problems.isEmpty();
    } catch (ArchiveException refusal) {
      assertThat(refusal).hasMessageContaining(LOCATION);
      return false;
    }
  }

  private static boolean readStream(MemoryStore store, byte[] stream, boolean isBase)
      throws IOException {
    Archive archive = new Archive(store);
    SegmentWriter writer = new SegmentWriter(archive, archive.readHead());
    try {
      if (isBase) {
        // A base waits for the feed to reach it.
        writer.addRecord(createRecord(Long.MAX_VALUE, 5000, new Payload.NoOp(0)));
        writeBase(store, writer, stream);
      } else {
        new FeedFollower(new FixedSource(stream), writer).followStream();
      }
      return true;
    } catch (IOException refusal) {
      return false;
    }
  }

  private static void writeBase(MemoryStore store, SegmentWriter writer, byte[] stream)
      throws IOException {
    try {
      new BaseWriter(new Archive(store), writer).writeBase(new FixedSource(stream));
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static byte[] encodeBase(long index) throws IOException {
    byte[] chunk = {1, 2, (byte) index};
    return encodeStream(
        output -> {
          output.writeLong(1);
          output.writeLong(index);
          output.writeLong(1000);
          output.writeInt(chunk.length);
          ChunkHash.computeHash(chunk, chunk.length).writeTo(output);
          output.writeBoolean(true);
          output.write(chunk);
          output.writeInt(0);
        });
  }

  private static byte[] encodeStream(ObjectCodec.Content content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    ORIGIN.writeTo(output);
    content.writeTo(output);
    return bytes.toByteArray();
  }

  private static AppliedEntry createRecord(long index, long wallTimeMillis, Payload payload) {
    return new AppliedEntry(
        LogEntry.create(index, 1, 0, payload).withWallTime(wallTimeMillis),
        AppliedEntry.Disposition.PROTOCOL,
        new byte[0]);
  }

  private static byte[] repairDigest(byte[] object) {
    MessageDigest digest = Digests.createSha256();
    int contentBytes = object.length - digest.getDigestLength();
    if (contentBytes < 0) {
      return object;
    }
    digest.update(object, 0, contentBytes);
    return ByteBuffer.wrap(object).put(contentBytes, digest.digest()).array();
  }
}
