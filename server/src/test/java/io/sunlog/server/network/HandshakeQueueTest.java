package io.sunlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  private static final long HANDSHAKE_NANOS = 1_000_000;

  private final List<Integer> startedIndexes = new ArrayList<>();
  private final Queue<Runnable> slices = new ArrayDeque<>();
  private final HandshakeQueue queue =
      new HandshakeQueue(slices::add, () -> HANDSHAKE_NANOS * startedIndexes.size());

  @Test
  void startsTheNewestHandshakesInSlicesAndSkipsRemovedOnes() {
    List<Runnable> handshakes = new ArrayList<>();
    for (int index : List.of(0, 1, 2, 3, 4)) {
      handshakes.add(() -> startedIndexes.add(index));
      queue.addHandshake(handshakes.getLast());
    }
    queue.removeHandshake(handshakes.get(1));

    slices.remove().run();
    assertThat(startedIndexes).containsExactly(4, 3);
    slices.remove().run();
    assertThat(startedIndexes).containsExactly(4, 3, 2, 0);
    assertThat(slices).isEmpty();
  }
}
