package io.sunlog.archive;

import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.StableApi;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.archive.ArchiveSender;
import io.sunlog.node.archive.ChunkHash;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads an archive's streams from a replica in this process. */
@StableApi
public final class NodeSource implements ArchiveSource {
  private static final long BASE_BYTES_PER_SECOND = 32 << 20;

  private final ArchiveSender sender;

  /** {@code configuration} and {@code factory} are those with which {@code node} was started. */
  public NodeSource(SunlogNode node, NodeConfiguration configuration, StateMachineFactory factory) {
    sender = new ArchiveSender(node, configuration, factory);
  }

  @Override
  public InputStream openFeed(long fromIndex) throws IOException {
    return PipedStream.startWriter(output -> sender.sendFeed(fromIndex, output));
  }

  @Override
  public InputStream openBase(Set<ChunkHash> knownChunks) throws IOException {
    return PipedStream.startWriter(
        output -> sender.sendBase(knownChunks, BASE_BYTES_PER_SECOND, output));
  }

  /**
   * The output of a thread, whose failure takes the place of the end. Closing it ends the thread.
   */
  private static final class PipedStream extends FilterInputStream {
    private volatile @Nullable Exception failure;

    private PipedStream(InputStream input) {
      super(input);
    }

    static InputStream startWriter(ParallelTasks.Action<OutputStream> writer) throws IOException {
      Pipe pipe = Pipe.open();
      PipedStream stream = new PipedStream(Channels.newInputStream(pipe.source()));
      Thread.ofPlatform()
          .name("sunlog-backup")
          .daemon()
          .start(() -> stream.runWriter(writer, Channels.newOutputStream(pipe.sink())));
      return stream;
    }

    @Override
    public int read() throws IOException {
      return checkResult(super.read());
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      return checkResult(super.read(bytes, offset, length));
    }

    private void runWriter(ParallelTasks.Action<OutputStream> writer, OutputStream output) {
      try (output) {
        try {
          writer.runAction(output);
        } catch (IOException | RuntimeException e) {
          // The reader must see this before the end of the pipe.
          failure = e;
        }
      } catch (IOException e) {
        failure = e;
      }
    }

    private int checkResult(int result) throws IOException {
      Exception cause = failure;
      if (result < 0 && cause != null) {
        throw new IOException(cause.getMessage(), cause);
      }
      return result;
    }
  }
}
