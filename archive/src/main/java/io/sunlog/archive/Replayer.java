package io.sunlog.archive;

import io.sunlog.archive.Archive.Segment;
import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.ExecutionTimer;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.Restorer;
import io.sunlog.node.StateMachineGuard;
import io.sunlog.node.storage.SpillFiles;
import io.sunlog.node.storage.Storage;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * One restore: it saves a base as a snapshot of the new data directory, and executes the archived
 * entries on it. A paged state is saved whenever its changes fill their share of the heap.
 */
final class Replayer {
  private static final int PAGER_CHECK_INTERVAL = 256;

  /** The entries through {@code lastIndex} in the segments of one timeline. */
  record Step(long firstSegment, long lastSegment, long lastIndex) {}

  /** A base, and the entries that lead from it to the restored index. */
  record Plan(BaseId base, List<Step> steps) {}

  private final Archive archive;
  private final SegmentHeader header;
  private final Plan plan;
  private final StateMachineFactory factory;
  private final NodeConfiguration configuration;
  private final StateLoader loader;
  private final ExecutionTimer timer = new ExecutionTimer(null);
  private long entryCount;
  private long entryMillis;

  Replayer(
      Archive archive,
      SegmentHeader header,
      Plan plan,
      StateMachineFactory factory,
      NodeConfiguration configuration) {
    this.configuration = configuration;
    loader = new StateLoader(factory, configuration.limits(), SpillFiles.inTemporaryDirectory());
    this.archive = archive;
    this.header = header;
    this.plan = plan;
    this.factory = factory;
    entryMillis = plan.base.wallTimeMillis();
  }

  ArchiveReader.Restored restoreState() throws IOException {
    String clusterId = header.origin().clusterId();
    StateMachineGuard.verifyName(
        archive.store().getLocation(""), header.origin().stateMachineName(), factory);
    BaseManifest manifest = archive.readManifest(plan.base);
    long startIndex =
        Restorer.restoreState(
            clusterId,
            header.getLastIndex(),
            StateMachineGuard.getValidName(factory),
            configuration,
            (storage, firstIndex) -> {
              AppliedState state = loadBase(manifest, storage);
              for (Step step : plan.steps) {
                replayStep(step, state, storage);
              }
              Restorer.saveSnapshot(
                  storage,
                  new LogPosition(0, firstIndex),
                  state.convertToRestoredSnapshot(
                      firstIndex, clusterId, configuration.membership()));
            });
    return new ArchiveReader.Restored(
        plan.steps.getLast().lastIndex, Instant.ofEpochMilli(entryMillis), entryCount, startIndex);
  }

  private AppliedState loadBase(BaseManifest manifest, Storage storage) throws IOException {
    SnapshotDescriptor snapshot;
    try {
      snapshot =
          Restorer.saveSnapshot(
              storage,
              new LogPosition(manifest.term(), manifest.id().index()),
              output -> copyChunks(manifest, output));
    } catch (IOException e) {
      // Storage reports a failure of the content as its own.
      throw e.getCause() instanceof ArchiveException cause ? cause : e;
    }
    try {
      storage.readSnapshot(snapshot, loader);
      return loader.takeState(snapshot);
    } catch (IOException | RuntimeException e) {
      throw new ArchiveException(
          "%s has a state that cannot be restored: %s"
              .formatted(archive.store().getLocation(manifest.id().getKey()), e.getMessage()),
          e);
    }
  }

  private void copyChunks(BaseManifest manifest, OutputStream output) throws IOException {
    try (var chunks = new ParallelTasks<>(manifest.chunks().iterator(), archive::readChunk)) {
      while (chunks.hasResult()) {
        output.write(chunks.takeResult());
      }
    }
  }

  private void replayStep(Step step, AppliedState state, Storage storage) throws IOException {
    Pager pager = state.getExecutionState().getPager();
    long number = step.firstSegment - 1;
    var numbers = LongStream.rangeClosed(step.firstSegment, step.lastSegment).iterator();
    try (ParallelTasks<Long, Segment> segments =
        new ParallelTasks<>(numbers, archive::readSegment)) {
      while (state.getIndex() < step.lastIndex) {
        if (!segments.hasResult()) {
          throw new ArchiveException(
              "%s ends at index %d; expected %d"
                  .formatted(getLocation(number), state.getIndex(), step.lastIndex));
        }
        Segment segment = segments.takeResult();
        number++;
        if (!segment.header().origin().hasSameOwner(header.origin())) {
          throw new ArchiveException(getLocation(number) + " belongs to another archive");
        }
        for (AppliedEntry record : segment.records()) {
          long index = record.entry().getIndex();
          if (index <= plan.base.index() || index > step.lastIndex) {
            continue;
          }
          replayRecord(record, state, number);
          if (++entryCount % PAGER_CHECK_INTERVAL == 0 && pager != null && pager.needsSnapshot()) {
            Restorer.saveSnapshot(storage, state.getPrefix().position(), state.captureSnapshot());
          }
        }
      }
    }
  }

  private void replayRecord(AppliedEntry record, AppliedState state, long segment)
      throws ArchiveException {
    LogEntry entry = record.entry();
    if (entry.getPreviousIndex() != state.getIndex()) {
      throw new ArchiveException(
          "%s continues after index %d; expected %d"
              .formatted(getLocation(segment), entry.getPreviousIndex(), state.getIndex()));
    }
    FeedRecord replayed;
    try {
      if (!entry.hasCommands()) {
        loader.validateEntries(List.of(entry));
      }
      replayed = state.getExecutionState().applyEntry(entry, null, timer, Integer.MAX_VALUE);
      state.observeEntry(entry, entry.hasCommands() ? null : entry.decodePayload());
    } catch (IOException | RuntimeException e) {
      throw new ArchiveException(
          "cannot replay index %d of %s: %s".formatted(entry.getIndex(), getLocation(segment), e),
          e);
    }
    if (!Arrays.equals(
        Objects.requireNonNull(replayed).results(), FeedRecord.of(record).results())) {
      throw new ArchiveException(
          ("index %d of %s has another result now than in the cluster; restore with the cluster's"
                  + " release, whose state machine must be deterministic")
              .formatted(entry.getIndex(), getLocation(segment)));
    }
    entryMillis = entry.getWallTimeMillis();
  }

  private String getLocation(long segment) {
    return archive.store().getLocation(Archive.getSegmentKey(segment));
  }
}
