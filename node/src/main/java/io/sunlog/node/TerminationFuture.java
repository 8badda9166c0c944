package io.sunlog.node;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The future that all callers of {@link SunlogNode#getTerminationFuture} share, as a copy for each
 * call would leak in a program that polls. It ignores a caller's completion or cancellation, and a
 * timeout or an asynchronous completion applies to a copy.
 */
final class TerminationFuture extends CompletableFuture<Void> {
  /** The incomplete copies. */
  private final Set<CompletableFuture<Void>> copies = ConcurrentHashMap.newKeySet();

  /** Completes this future, exceptionally unless {@code failure} is null. */
  void publishResult(@Nullable Throwable failure) {
    if (failure == null) {
      super.complete(null);
    } else {
      super.completeExceptionally(failure);
    }
    copies.forEach(this::forwardResult);
  }

  @Override
  public boolean complete(@Nullable Void value) {
    return false;
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    return false;
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return false;
  }

  @Override
  public void obtrudeValue(@Nullable Void value) {}

  @Override
  public void obtrudeException(Throwable failure) {}

  @Override
  public CompletableFuture<Void> completeAsync(
      Supplier<? extends Void> supplier, Executor executor) {
    return createCopy().completeAsync(supplier, executor);
  }

  @Override
  public CompletableFuture<Void> orTimeout(long timeout, TimeUnit unit) {
    return createCopy().orTimeout(timeout, unit);
  }

  @Override
  public CompletableFuture<Void> completeOnTimeout(
      @Nullable Void value, long timeout, TimeUnit unit) {
    return createCopy().completeOnTimeout(null, timeout, unit);
  }

  @SuppressWarnings("UndefinedEquals") // The copies are compared by identity.
  private CompletableFuture<Void> createCopy() {
    CompletableFuture<Void> copy = new CompletableFuture<>();
    copies.add(copy);
    var _ = copy.whenComplete((_, _) -> copies.remove(copy));
    if (isDone()) {
      forwardResult(copy);
    }
    return copy;
  }

  private void forwardResult(CompletableFuture<Void> copy) {
    var _ =
        handle(
            (_, failure) ->
                failure == null ? copy.complete(null) : copy.completeExceptionally(failure));
  }
}
