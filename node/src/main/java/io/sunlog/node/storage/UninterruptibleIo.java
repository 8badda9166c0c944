package io.sunlog.node.storage;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Runs file operations that an interrupt of the caller must not abort by closing their channel. */
final class UninterruptibleIo {
  interface Task {
    void run() throws IOException;
  }

  private UninterruptibleIo() {}

  /**
   * Waits for {@code task}, rethrows its exception, and keeps the caller's interrupt status. The
   * caller must hold no lock that {@code task} takes.
   */
  static void runInNewThread(String threadName, Task task) throws IOException {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Thread.ofPlatform().name(threadName).start(() -> runTask(task, completion));
    try {
      completion.join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw e;
      }
    }
  }

  private static void runTask(Task task, CompletableFuture<Void> completion) {
    try {
      task.run();
      completion.complete(null);
    } catch (IOException | RuntimeException | Error e) {
      completion.completeExceptionally(e);
    }
  }
}
