package io.sunlog.node;

import io.sunlog.core.model.disk.SnapshotReader;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachineFactory;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a data directory or a backup of another state machine. If that stores no name, as none
 * did before format 4, the factory must recognize every command in it.
 */
public final class StateMachineGuard {
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,64}");

  /** The state machines with this prefix have never had the default name. */
  private static final String RESERVED_PREFIX = "sunlog-";

  /** The default name is stored with the factory's class. No valid name has a colon. */
  private static final String CLASS_PREFIX = StateMachineFactory.DEFAULT_NAME + ":";

  /** Thrown for the data of another state machine. */
  public static final class MismatchException extends IOException {
    private static final long serialVersionUID = 1;

    private MismatchException(String message) {
      super(message);
    }
  }

  private final String source;
  private final StateMachineFactory factory;
  private final boolean nameStored;

  /** {@code source} describes the directory or file in which {@code storedName} was found. */
  StateMachineGuard(String source, @Nullable String storedName, StateMachineFactory factory)
      throws MismatchException {
    this.source = source;
    this.factory = factory;
    nameStored = storedName != null;
    String name = getValidName(factory);
    if (storedName != null && !acceptsName(storedName, name)) {
      throw new MismatchException(
          "%s belongs to the state machine \"%s\", but this program runs \"%s\"%s"
              .formatted(
                  source,
                  storedName,
                  name,
                  storedName.startsWith(CLASS_PREFIX) && name.startsWith(CLASS_PREFIX)
                      ? "; if its factory's class was only renamed, override getStateMachineName"
                      : ""));
    }
  }

  /** Returns whether a program with {@code name} may open the data of {@code storedName}. */
  public static boolean acceptsName(String storedName, String name) {
    return storedName.equals(name)
        || (!name.startsWith(RESERVED_PREFIX)
            && (storedName.equals(StateMachineFactory.DEFAULT_NAME)
                || (storedName.startsWith(CLASS_PREFIX) && !name.startsWith(CLASS_PREFIX))));
  }

  /** Throws {@link MismatchException} unless {@code directory} belongs to {@code factory}. */
  public static void verifyDirectory(DirectoryInspector directory, StateMachineFactory factory)
      throws IOException {
    DirectoryInspector.Report report = directory.getReport();
    var guard =
        new StateMachineGuard(
            "data directory " + directory.getPath(), report.stateMachineName(), factory);
    long index = report.log().first();
    while (!guard.nameStored && index <= report.log().last()) {
      List<LogEntry> page = directory.readEntries(index);
      guard.verifyCommands(page);
      index = page.getLast().getIndex() + 1;
    }
    guard.verifyCommands(directory.getEntriesAfterSnapshot());
  }

  /** Throws {@link MismatchException} unless {@code backup} belongs to {@code factory}. */
  public static void verifyBackup(BackupFile backup, StateMachineFactory factory)
      throws IOException {
    var guard =
        new StateMachineGuard(
            backup.getPath().toString(), backup.getBackup().stateMachineName(), factory);
    if (!guard.nameStored) {
      @Nullable LogEntry[] foreign = {null};
      backup.readFeed(
          1,
          record -> {
            foreign[0] = guard.findForeignCommand(record.entry());
            return foreign[0] == null;
          });
      guard.refuseCommand(foreign[0]);
    }
  }

  /**
   * Throws unless the data at {@code source}, with {@code storedName}, belongs to {@code factory}.
   */
  public static void verifyName(String source, String storedName, StateMachineFactory factory)
      throws MismatchException {
    var _ = new StateMachineGuard(source, storedName, factory);
  }

  /** Returns the name to store for {@code factory}, or throws {@link IllegalArgumentException}. */
  public static String getValidName(StateMachineFactory factory) {
    String name = factory.getStateMachineName();
    if (name == null || !NAME_PATTERN.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "getStateMachineName returned \"%s\"; expected 1 to 64 letters, digits, '.', '_' or '-'"
              .formatted(name));
    }
    // An unrelated edit renumbers anonymous and generated classes, so their enclosing class counts.
    return name.equals(StateMachineFactory.DEFAULT_NAME)
        ? CLASS_PREFIX + factory.getClass().getName().replaceFirst("\\$[\\d$].*", "")
        : name;
  }

  /** Returns a form of {@code reader} that also verifies the log's commands, before any repair. */
  SnapshotReader wrapReader(SnapshotReader reader) {
    return new SnapshotReader() {
      @Override
      public void readFrom(DataInputStream input) throws IOException {
        reader.readFrom(input);
      }

      @Override
      public void readFrom(DataInputStream input, Supplier<StoredBytes> remainder)
          throws IOException {
        reader.readFrom(input, remainder);
      }

      @Override
      public boolean isPaged() {
        return reader.isPaged();
      }

      @Override
      public void validateEntries(List<LogEntry> entries) throws IOException {
        verifyCommands(entries);
        reader.validateEntries(entries);
      }

      @Override
      public List<Snapshot> getRestoredParts() {
        return reader.getRestoredParts();
      }
    };
  }

  private void verifyCommands(List<LogEntry> entries) throws MismatchException {
    if (!nameStored) {
      for (LogEntry entry : entries) {
        refuseCommand(findForeignCommand(entry));
      }
    }
  }

  private @Nullable LogEntry findForeignCommand(LogEntry entry) {
    for (LogEntry single : entry.expandCommands()) {
      if (single.decodePayload() instanceof Payload.Command command
          && !factory.recognizesCommand(command.command())) {
        return single;
      }
    }
    return null;
  }

  private void refuseCommand(@Nullable LogEntry foreign) throws MismatchException {
    if (foreign != null) {
      throw new MismatchException(
          "%s belongs to another state machine: the entry at index %d is no command of \"%s\""
              .formatted(source, foreign.getIndex(), factory.getStateMachineName()));
    }
  }
}
