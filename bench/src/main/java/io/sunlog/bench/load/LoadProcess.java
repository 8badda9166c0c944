package io.sunlog.bench.load;

import io.sunlog.bench.load.ConnectionPlan.RegionClients;
import io.sunlog.bench.load.LoadProtocol.Assignment;
import io.sunlog.bench.load.LoadProtocol.Job;
import io.sunlog.bench.load.LoadProtocol.Ready;
import io.sunlog.bench.load.LoadProtocol.Results;
import io.sunlog.bench.load.LoadProtocol.Start;
import io.sunlog.bench.workload.Workload;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A child process that runs the clients of the regions for which this one lacks descriptors. */
final class LoadProcess implements Closeable {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  /** Unlike its parent, a child checks no history. */
  private static final long MAX_HEAP_MIB = 3072;

  private final List<String> regions;
  private final Process process;
  private final LoadProtocol protocol;
  private boolean replyPending;

  /** Starts the process, with this JVM's options. It connects its clients in the background. */
  LoadProcess(Assignment assignment) throws IOException {
    long heapMib = Math.min(Runtime.getRuntime().maxMemory() >> 20, MAX_HEAP_MIB);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-Xms" + heapMib + "m", "-Xmx" + heapMib + "m"));
    command.add("-XX:+ExitOnOutOfMemoryError");
    command.addAll(List.of("-cp", ManagementFactory.getRuntimeMXBean().getClassPath()));
    command.add(LoadProcessMain.class.getName());
    regions = assignment.regions().stream().map(RegionClients::region).toList();
    process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    protocol = new LoadProtocol(process.getInputStream(), process.getOutputStream());
    sendMessage(assignment);
  }

  /** Waits until the process has connected its clients and taken their ids. */
  void awaitClients() throws IOException {
    var _ = readReply(Ready.class);
  }

  /** Returns when the process can start {@code workload} without a delay. */
  void prepareLoad(Workload workload, String eventPrefix) throws IOException {
    long sentNanoTime = System.nanoTime();
    sendMessage(new Job(workload, eventPrefix));
    long childNanoTime = readReply(Ready.class).nanoTime();
    // The real-time check compares the processes' times, and allows for no offset.
    if (childNanoTime - sentNanoTime < 0 || System.nanoTime() - childNanoTime < 0) {
      throw new IOException(describeProcess() + " has another origin of System.nanoTime");
    }
  }

  void startLoadAt(String eventPrefix, long clockStartNanoTime) throws IOException {
    sendMessage(new Start(eventPrefix, clockStartNanoTime));
  }

  Results awaitResults() throws IOException {
    return readReply(Results.class);
  }

  /** Lets an idle process complete its history files and exit. Kills a busy one. */
  @Override
  public void close() throws IOException {
    try {
      if (!replyPending) {
        process.getOutputStream().close();
        if (!process.waitFor(EXIT_TIMEOUT) || process.exitValue() != 0) {
          throw new IOException(describeProcess() + " did not complete its history");
        }
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for " + describeProcess(), interruption);
    } finally {
      process.destroyForcibly();
    }
  }

  private void sendMessage(Record message) throws IOException {
    replyPending = true;
    try {
      protocol.writeMessage(message);
    } catch (IOException failure) {
      throw new IOException("cannot write to " + describeProcess() + ": " + failure, failure);
    }
  }

  private <T extends Record> T readReply(Class<T> type) throws IOException {
    try {
      T reply = protocol.readMessage(type);
      replyPending = false;
      return reply;
    } catch (EOFException end) {
      throw new IOException(describeProcess() + " exited early", end);
    }
  }

  private String describeProcess() {
    return "the load process for " + regions;
  }
}
