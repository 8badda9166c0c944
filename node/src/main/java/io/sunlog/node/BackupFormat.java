package io.sunlog.node;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Versions;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The constants and encodings of a backup file.
 *
 * <p>A backup has these parts. A string is a 2-byte length and modified UTF-8.
 *
 * <ol>
 *   <li>{@link #MAGIC}, the format version (4 bytes) and the cluster id; the creation time in ms,
 *       the log index and the log time (8 bytes each); the state machine's version (4 bytes).
 *   <li>The count of the index ranges that restores and recoveries have skipped (1 byte), and each
 *       one's first and last index (8 bytes each).
 *   <li>The state machine's name.
 *   <li>The state machine's snapshot. A restore stores it as a snapshot of term 0.
 *   <li>The feed: the replica count (1 byte), each replica's id and region, the records, and {@link
 *       #END_OF_FEED}. A record has one index: the disposition (1 byte), and the entry and the
 *       result, each after a 4-byte length.
 *   <li>The trailer: the feed's offset, and the index from which it has no gap (8 bytes each).
 *   <li>The SHA-256 of all that.
 * </ol>
 *
 * <p>Version 3 lacks the name, and version 2 the skipped ranges too. Version 1 also lacks the state
 * machine's version, the feed and the trailer.
 */
public final class BackupFormat {
  static final int MAGIC = 0x534c424b;
  static final int VERSION = Versions.BACKUP_FORMAT;

  /** The version that has neither a feed section nor a trailer. */
  static final int STATE_ONLY_VERSION = 1;

  static final int VERSION_WITHOUT_LOST_INDEXES = 2;
  static final int VERSION_WITHOUT_NAME = 3;

  static final int TRAILER_BYTES = 2 * Long.BYTES;
  static final int DIGEST_BYTES = 32;
  static final int BUFFER_BYTES = 64 << 10;

  /** Follows the last feed record, in the position of a disposition. */
  public static final int END_OF_FEED = 0xff;

  private static final AppliedEntry.Disposition[] DISPOSITIONS = AppliedEntry.Disposition.values();

  private BackupFormat() {}

  public static void writeMembership(DataOutputStream output, Membership membership)
      throws IOException {
    output.writeByte(membership.getReplicaCount());
    for (Membership.Member member : membership.members()) {
      output.writeUTF(member.id());
      output.writeUTF(member.region());
    }
  }

  public static Membership readMembership(DataInputStream input) throws IOException {
    List<Membership.Member> members = new ArrayList<>();
    for (int count = input.readUnsignedByte(); count > 0; count--) {
      members.add(new Membership.Member(input.readUTF(), input.readUTF()));
    }
    return new Membership(members);
  }

  @SuppressWarnings("EnumOrdinal") // A test pins the codes.
  public static void writeRecord(DataOutputStream output, AppliedEntry record) throws IOException {
    output.writeByte(record.disposition().ordinal());
    writeBytes(output, record.entry().getEncoded());
    writeBytes(output, record.result());
  }

  /** Returns null at the feed's end. A malformed record is an {@link IllegalArgumentException}. */
  public static @Nullable AppliedEntry readRecord(DataInputStream input) throws IOException {
    int code = input.readUnsignedByte();
    if (code == END_OF_FEED) {
      return null;
    }
    if (code >= DISPOSITIONS.length) {
      throw new IllegalArgumentException("unknown disposition " + code);
    }
    return new AppliedEntry(LogEntry.wrap(readBytes(input)), DISPOSITIONS[code], readBytes(input));
  }

  private static void writeBytes(DataOutputStream output, byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static byte[] readBytes(DataInputStream input) throws IOException {
    int length = input.readInt();
    byte[] bytes = input.readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException();
    }
    return bytes;
  }
}
