package io.sunlog.node;

import io.sunlog.core.execution.machine.LostIndexes;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Digests;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Objects;

/**
 * Writes a backup file in steps of about 64 KiB. It keeps no reference to the state, whose captured
 * pages can therefore be collected while the feed is written.
 */
public final class BackupWriter {
  /** Reads the change feed. */
  @FunctionalInterface
  public interface FeedSource {
    /** Returns a page of bounded size, with a record unless {@code fromIndex} is compacted. */
    FeedPage readPage(long fromIndex) throws IOException;
  }

  private final OutputStream output;
  private final MessageDigest digest = Digests.createSha256();
  private final DataOutputStream content;
  private final CountingOutputStream counter;
  private final long lastIndex;
  private long feedOffset;
  private long firstFeedIndex;

  private BackupWriter(OutputStream output, long lastIndex) {
    this.output = output;
    this.lastIndex = lastIndex;
    firstFeedIndex = lastIndex + 1;
    counter = new CountingOutputStream(output, digest);
    content = new DataOutputStream(new BufferedOutputStream(counter, BackupFormat.BUFFER_BYTES));
  }

  /** Writes the header and the state of {@code backup}. */
  public static BackupWriter startFile(Backup backup, OutputStream output) throws IOException {
    BackupWriter writer = new BackupWriter(output, backup.image().index());
    writer.writeState(backup);
    return writer;
  }

  /** Returns the index of the state, which is also the feed's last. */
  public long getLastIndex() {
    return lastIndex;
  }

  /**
   * Writes the records that {@code source} keeps from {@code fromIndex} on. Call it at most once.
   */
  public void writeFeed(Membership membership, FeedSource source, long fromIndex)
      throws IOException {
    BackupFormat.writeMembership(content, membership);
    long nextIndex = fromIndex;
    long writtenIndex = -1;
    while (nextIndex <= lastIndex) {
      FeedPage page = source.readPage(nextIndex);
      if (nextIndex < page.firstIndex()) {
        nextIndex = page.firstIndex();
        continue;
      }
      if (page.records().isEmpty()) {
        throw new FeedUnavailableException("the change feed has no record at index " + nextIndex);
      }
      for (AppliedEntry record : page.records()) {
        if (record.entry().getIndex() > lastIndex) {
          break;
        }
        if (record.entry().getPreviousIndex() != writtenIndex) {
          firstFeedIndex = record.entry().getPreviousIndex() + 1;
        }
        BackupFormat.writeRecord(content, record);
        writtenIndex = record.entry().getIndex();
      }
      nextIndex = page.records().getLast().entry().getIndex() + 1;
    }
    if (writtenIndex != lastIndex) {
      firstFeedIndex = lastIndex + 1;
    }
    content.writeByte(BackupFormat.END_OF_FEED);
  }

  /** Writes the trailer and the digest, and leaves the output open. */
  public void finishFile() throws IOException {
    content.writeLong(feedOffset);
    content.writeLong(firstFeedIndex);
    content.flush();
    output.write(digest.digest());
  }

  private void writeState(Backup backup) throws IOException {
    content.writeInt(BackupFormat.MAGIC);
    content.writeInt(BackupFormat.VERSION);
    content.writeUTF(backup.clusterId());
    content.writeLong(backup.creationTime().toEpochMilli());
    content.writeLong(backup.image().index());
    content.writeLong(backup.image().logTimeMillis());
    content.writeInt(backup.image().version());
    LostIndexes.writeIndexes(backup.image().lostIndexes(), content);
    content.writeUTF(Objects.requireNonNullElse(backup.stateMachineName(), ""));
    backup.image().stateMachine().writeTo(content);
    content.flush();
    feedOffset = counter.byteCount;
  }

  /** Counts in a long; {@link DataOutputStream#size} stops at 2 GiB. */
  private static final class CountingOutputStream extends DigestOutputStream {
    long byteCount;

    CountingOutputStream(OutputStream output, MessageDigest digest) {
      super(output, digest);
    }

    @Override
    public void write(int value) throws IOException {
      super.write(value);
      byteCount++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      super.write(bytes, offset, length);
      byteCount += length;
    }
  }
}
