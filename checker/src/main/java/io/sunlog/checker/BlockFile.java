package io.sunlog.checker;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads the files that {@link BlockFileWriter} writes. */
final class BlockFile {
  private BlockFile() {}

  /** A block whose zstd frame starts at {@code offset} in {@code file}. */
  record Block(Path file, long offset, BlockHeader header) {}

  /** Returns the blocks of {@code file}, after validating its structure up to the end marker. */
  static List<Block> listBlocks(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      validateFileHeader(channel, file);
      List<Block> blocks = new ArrayList<>();
      long offset = BlockHeader.FILE_HEADER_BYTES;
      while (true) {
        ByteBuffer bytes = readFully(channel, file, offset, BlockHeader.BYTES);
        BlockHeader header = BlockHeader.decode(bytes, file, offset);
        offset += BlockHeader.BYTES;
        if (header.equals(BlockHeader.END)) {
          break;
        }
        blocks.add(new Block(file, offset, header));
        offset += header.compressedBytes();
      }
      if (offset != channel.size()) {
        throw new HistoryFormatException(
            file, "is damaged: it has data after its end marker, at offset " + offset);
      }
      return blocks;
    }
  }

  static <T> List<T> readRecords(Block block, RecordCodec<T> codec) throws IOException {
    BlockHeader header = block.header();
    try (FileChannel channel = FileChannel.open(block.file())) {
      byte[] frame =
          readFully(channel, block.file(), block.offset(), header.compressedBytes()).array();
      CodedInputStream input =
          CodedInputStream.newInstance(Zstd.decompress(frame, header.decompressedBytes()));
      List<T> records = new ArrayList<>(header.recordCount());
      for (int i = 0; i < header.recordCount(); i++) {
        records.add(codec.decode(input, i == 0 ? null : records.getLast()));
      }
      return records;
    } catch (ZstdException | InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new HistoryFormatException(
          block.file(),
          "is damaged: cannot decode the block at offset " + block.offset() + ": " + e.getMessage(),
          e);
    }
  }

  private static void validateFileHeader(FileChannel channel, Path file) throws IOException {
    int length = (int) Math.min(channel.size(), BlockHeader.MAGIC.length);
    byte[] magic = readFully(channel, file, 0, length).array();
    if (!Arrays.equals(magic, 0, length, BlockHeader.MAGIC, 0, length)) {
      throw new HistoryFormatException(file, "is not a sunlog history file");
    }
    int version = readFully(channel, file, BlockHeader.MAGIC.length, Integer.BYTES).getInt();
    if (version < 1 || version > BlockHeader.VERSION) {
      throw new HistoryFormatException(
          file,
          "has format version "
              + version
              + "; this build reads versions 1 to "
              + BlockHeader.VERSION);
    }
  }

  private static ByteBuffer readFully(FileChannel channel, Path file, long offset, int length)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new HistoryFormatException(
            file,
            "is truncated at "
                + channel.size()
                + " bytes: it was copied in part, or its writer was not closed");
      }
    }
    return buffer.flip();
  }
}
