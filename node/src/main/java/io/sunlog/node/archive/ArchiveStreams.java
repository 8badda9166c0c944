package io.sunlog.node.archive;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.node.BackupFormat;
import io.sunlog.node.StateMachineGuard;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The elements of an archive's streams. Both start with an {@link Origin}. A feed then repeats a
 * backup's feed records and a {@link Checkpoint}. A base has a {@link BaseStart} and its chunks.
 */
public final class ArchiveStreams {
  public static final int MAX_CHUNK_BYTES = 2 << 20;

  private static final int MAGIC = 0x534c4153;
  private static final int VERSION = 2;

  private ArchiveStreams() {}

  /**
   * The owner of the data, and the replicas that its entries name.
   *
   * @param epochIds the ids of the log's {@link Epoch} and its ancestors. A recovery keeps them,
   *     and a restore does not. Empty if they are unknown, as in format 1
   */
  public record Origin(
      String clusterId, String stateMachineName, Membership membership, List<Long> epochIds) {
    /** Ignores the membership, whose regions an operator can rename, and a program's first name. */
    public boolean hasSameOwner(Origin other) {
      return clusterId.equals(other.clusterId)
          && (StateMachineGuard.acceptsName(stateMachineName, other.stateMachineName)
              || StateMachineGuard.acceptsName(other.stateMachineName, stateMachineName));
    }

    /** Returns whether both are known to descend from one bootstrap. */
    public boolean hasSameLog(Origin other) {
      return !Collections.disjoint(epochIds, other.epochIds);
    }

    /** Returns whether both are known to descend from different bootstraps. */
    public boolean hasOtherLog(Origin other) {
      return !epochIds.isEmpty() && !other.epochIds.isEmpty() && !hasSameLog(other);
    }

    public Origin withEpochIds(List<Long> ids) {
      return new Origin(clusterId, stateMachineName, membership, ids);
    }

    public void writeTo(DataOutputStream output) throws IOException {
      output.writeInt(MAGIC);
      output.writeInt(VERSION);
      output.writeUTF(clusterId);
      output.writeUTF(stateMachineName);
      BackupFormat.writeMembership(output, membership);
      output.writeByte(epochIds.size());
      for (long id : epochIds) {
        output.writeLong(id);
      }
    }

    public static Origin readFrom(DataInputStream input) throws IOException {
      int version = input.readInt() == MAGIC ? input.readInt() : 0;
      if (version < 1 || version > VERSION) {
        throw new IOException("the data is from a release without archive format 1 to " + VERSION);
      }
      try {
        return new Origin(
            input.readUTF(),
            input.readUTF(),
            BackupFormat.readMembership(input),
            version == 1 ? List.of() : readEpochIds(input));
      } catch (IllegalArgumentException malformed) {
        throw new IOException("the membership is malformed: " + malformed.getMessage(), malformed);
      }
    }

    private static List<Long> readEpochIds(DataInputStream input) throws IOException {
      List<Long> ids = new ArrayList<>();
      for (int remaining = input.readUnsignedByte(); remaining > 0; remaining--) {
        ids.add(input.readLong());
      }
      return List.copyOf(ids);
    }
  }

  /**
   * Says that the preceding records include every write that was acknowledged before one instant.
   *
   * @param index the end of the log at that instant, or later
   * @param elapsedNanos that instant, counted from the start of the stream
   * @param wallTimeMillis that instant on the replica's wall clock
   */
  public record Checkpoint(long index, long elapsedNanos, long wallTimeMillis) {
    public void writeTo(DataOutputStream output) throws IOException {
      output.writeLong(index);
      output.writeLong(elapsedNanos);
      output.writeLong(wallTimeMillis);
    }

    public static Checkpoint readFrom(DataInputStream input) throws IOException {
      return new Checkpoint(input.readLong(), input.readLong(), input.readLong());
    }
  }

  /** The position of a base, and the replica's wall clock at its capture. */
  public record BaseStart(LogPosition position, long wallTimeMillis) {
    void writeTo(DataOutputStream output) throws IOException {
      output.writeLong(position.term());
      output.writeLong(position.index());
      output.writeLong(wallTimeMillis);
    }

    public static BaseStart readFrom(DataInputStream input) throws IOException {
      return new BaseStart(new LogPosition(input.readLong(), input.readLong()), input.readLong());
    }
  }

  /** The next {@code length} bytes of a base. {@code bytes} is null if the archive has them. */
  public record Chunk(ChunkHash hash, int length, byte @Nullable [] bytes) {
    void writeTo(DataOutputStream output) throws IOException {
      output.writeInt(length);
      hash.writeTo(output);
      output.writeBoolean(bytes != null);
      if (bytes != null) {
        output.write(bytes, 0, length);
      }
    }

    static void writeEnd(DataOutputStream output) throws IOException {
      output.writeInt(0);
    }

    /** Returns null at the end of the base. */
    public static @Nullable Chunk readFrom(DataInputStream input) throws IOException {
      int length = input.readInt();
      if (length == 0) {
        return null;
      }
      if (length < 0 || length > MAX_CHUNK_BYTES) {
        throw new IOException(
            "a chunk has %d bytes; expected 1 to %d".formatted(length, MAX_CHUNK_BYTES));
      }
      ChunkHash hash = ChunkHash.readFrom(input);
      if (!input.readBoolean()) {
        return new Chunk(hash, length, null);
      }
      byte[] bytes = new byte[length];
      input.readFully(bytes);
      if (!ChunkHash.computeHash(bytes, length).equals(hash)) {
        throw new IOException("the received chunk " + hash.hex() + " has another SHA-256");
      }
      return new Chunk(hash, length, bytes);
    }
  }
}
