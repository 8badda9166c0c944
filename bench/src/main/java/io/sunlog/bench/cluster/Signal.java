package io.sunlog.bench.cluster;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** POSIX signals. The JDK has no API for SIGSTOP and SIGCONT, so these call {@code kill(2)}. */
enum Signal {
  KILL(9, 9),
  TERM(15, 15),
  STOP(19, 17),
  CONT(18, 19);

  private static final MethodHandle KILL_FUNCTION = linkKillFunction();

  private final int linuxNumber;
  private final int bsdNumber;

  Signal(int linuxNumber, int bsdNumber) {
    this.linuxNumber = linuxNumber;
    this.bsdNumber = bsdNumber;
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkKillFunction() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("kill"),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
  }

  /** Returns whether the signal was sent. */
  boolean sendTo(long pid) throws IOException {
    // kill(2) treats zero and negative ids as process groups.
    if (pid <= 1) {
      throw new IllegalArgumentException("pid must exceed 1, but is " + pid);
    }
    int number = ProcessIdentity.IS_LINUX ? linuxNumber : bsdNumber;
    try {
      return (int) KILL_FUNCTION.invokeExact(Math.toIntExact(pid), number) == 0;
    } catch (Throwable failure) {
      throw new IOException("cannot send SIG" + this + " to process " + pid, failure);
    }
  }
}
