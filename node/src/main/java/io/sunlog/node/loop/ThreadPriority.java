package io.sunlog.node.loop;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * Lets the protocol thread run before client, compiler and collector threads when CPU time is
 * short. A replica whose heartbeats wait behind them looks dead. See journal/overload-control.md.
 */
final class ThreadPriority {
  private static final int NICE_INCREMENT = -10;

  private ThreadPriority() {}

  /**
   * Raises the calling thread's priority on Linux, if {@code RLIMIT_NICE} or a capability allows.
   */
  @SuppressWarnings("restricted") // The signature is that of POSIX. Linux applies it to one thread.
  static void raiseCurrentThread() {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle nice =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("nice"),
            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
    try {
      int _ = (int) nice.invokeExact(NICE_INCREMENT);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call nice", e);
    }
  }
}
