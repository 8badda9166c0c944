package io.sunlog.core.execution.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.ClientId;
import java.util.LinkedHashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SessionIndexTest {
  @Test
  void behavesLikeAnAccessOrderedMap() {
    SplittableRandom random = new SplittableRandom(1);
    SessionIndex index = new SessionIndex();
    LinkedHashMap<ClientId, Integer> expected = new LinkedHashMap<>(16, 0.75f, true);
    for (int step = 0; step < 50_000; step++) {
      ClientId id = new ClientId(random.nextInt(20), random.nextInt(30));
      Integer expectedSlot = expected.get(id);
      assertThat(index.useId(id))
          .isEqualTo(expectedSlot == null ? SessionIndex.NO_SLOT : expectedSlot);
      if (expectedSlot == null) {
        int slot = index.addId(id);
        assertThat(expected.containsValue(slot)).isFalse();
        expected.put(id, slot);
      }
      // The limit rises and falls, so that the index grows, empties and reuses slots.
      while (expected.size() > step % 5000 / 10) {
        assertThat(index.removeOldest()).isEqualTo(expected.pollFirstEntry().getValue());
      }
      assertThat(index.getSize()).isEqualTo(expected.size());
    }
  }
}
