package io.sunlog.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.request.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

final class RequestBatcherTest {
  private final List<Runnable> tasks = new ArrayList<>();
  private final List<RequestBatch> batches = new ArrayList<>();
  private final RequestBatcher batcher = new RequestBatcher(tasks::add, batches::add);

  @Test
  void sendsAFullBatchAtOnceAndTheRestFromATask() {
    for (int count = 0; count < RequestBatcher.MAX_BATCH_COUNT + 2; count++) {
      batcher.addRequest(new Request.ReadBarrier(), _ -> {});
    }
    assertThat(batches).hasSize(1);

    tasks.forEach(Runnable::run);

    assertThat(batches)
        .extracting(RequestBatch::getRequestCount)
        .containsExactly(RequestBatcher.MAX_BATCH_COUNT, 2);
  }

  @Test
  void endsABatchAtTheByteLimit() {
    batcher.addRequest(new Request.Read(new byte[RequestBatcher.MAX_BATCH_BYTES]), _ -> {});

    assertThat(batches).hasSize(1);
  }

  @Test
  void sendsAtOnceWhenTheEventLoopHasStopped() {
    new RequestBatcher(
            _ -> {
              throw new RejectedExecutionException();
            },
            batches::add)
        .addRequest(new Request.ReadBarrier(), _ -> {});

    assertThat(batches).hasSize(1);
  }
}
