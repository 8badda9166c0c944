package io.sunlog.client;

import static io.sunlog.api.WriteIdentity.SESSION_WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SequenceWindowTest {
  private final SequenceWindow window = new SequenceWindow(new SessionState("c", 1));

  private void fillWindowAfterOneUnknownWrite() {
    window.recordCompletion(window.takeSequence().sequence(), false);
    for (int count = 1; count < SESSION_WINDOW; count++) {
      var identity = window.takeSequence();
      assertThat(identity.firstUnansweredSequence()).isEqualTo(1);
      window.recordCompletion(identity.sequence(), true);
    }
  }

  @Test
  void dropsAnUnknownSequenceOnlyWhenItsSlotIsNeeded() {
    fillWindowAfterOneUnknownWrite();

    assertThat(window.takeSequence().firstUnansweredSequence()).isEqualTo(SESSION_WINDOW + 1);
  }

  @Test
  void stopsAtAResentSequence() {
    fillWindowAfterOneUnknownWrite();
    window.recordResend(1);

    assertThat(window.hasCapacity()).isFalse();
    window.recordCompletion(1, true);
    assertThat(window.hasCapacity()).isTrue();
  }

  @Test
  void ignoresTheCompletionOfASequenceWhoseSlotWasReused() {
    fillWindowAfterOneUnknownWrite();
    window.takeSequence();
    window.recordCompletion(1, true);

    assertThat(window.takeSequence().firstUnansweredSequence()).isEqualTo(SESSION_WINDOW + 1);
  }
}
