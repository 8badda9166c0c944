package io.sunlog.core.execution.session;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.statemachine.Snapshot;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SessionSlotsTest {
  private static final int MAX_SLOT_COUNT = 150;

  private final SessionSlots slots = new SessionSlots();

  /** The same sessions as plain objects, which are never encoded in a cell. */
  private final List<@Nullable Session> expectedSessions = new ArrayList<>();

  private final long[] lastSequences = new long[MAX_SLOT_COUNT];
  private final SplittableRandom random = new SplittableRandom(38);

  private record Capture(List<Snapshot> parts, byte[] expectedBytes) {}

  @Test
  void cellsAndObjectsBehaveAsPlainSessionsAndChangeNoEarlierCapture() throws IOException {
    List<Capture> captures = new ArrayList<>();
    for (long index = 1; index <= 50_000; index++) {
      changeRandomSlot(index);
      if (random.nextInt(200) == 0) {
        captures.add(new Capture(slots.capturePages(), encodeExpectedSessions()));
      }
    }

    assertThat(captures).hasSizeGreaterThan(100);
    for (Capture capture : captures) {
      assertThat(encodeParts(capture.parts())).isEqualTo(capture.expectedBytes());
    }
  }

  @Test
  void onlySessionsBeyondTheCellSizeAreObjects() {
    // A cell has 127 bytes: 36 for the session, and 28 for a result besides its bytes.
    int[] resultLengths = {63, 0, 64};
    for (int slot = 0; slot < resultLengths.length; slot++) {
      slots.addSession(slot, new ClientId(1, slot));
      addResult(slot, 1, resultLengths[slot]);
    }
    assertThat(slots.findSession(0)).isSameAs(slots.findSession(1));
    assertThat(slots.findSession(2)).isNotSameAs(slots.findSession(1));

    addResult(2, 2, 1);
    assertThat(slots.findSession(2)).isNotSameAs(slots.findSession(1));

    var _ = slots.capturePages();
    addResult(2, 3, 1);
    assertThat(slots.findSession(2)).isSameAs(slots.findSession(1));
  }

  private void addResult(int slot, long sequence, int length) {
    Session session = slots.editSession(slot);
    session.addResult(new Session.Result(sequence, 0, sequence, new byte[length]), sequence);
    slots.storeSession(slot, session);
  }

  private void changeRandomSlot(long index) {
    int slot = random.nextInt(Math.min(expectedSessions.size() + 1, MAX_SLOT_COUNT));
    if (slot == expectedSessions.size()) {
      expectedSessions.add(null);
    }
    Session expected = expectedSessions.get(slot);
    if (expected == null) {
      ClientId id = new ClientId(index, random.nextLong());
      expectedSessions.set(slot, new Session(id));
      slots.addSession(slot, id);
      lastSequences[slot] = 0;
    } else if (random.nextInt(40) == 0) {
      expectedSessions.set(slot, null);
      slots.removeSession(slot);
    } else {
      Session actual = slots.editSession(slot);
      changeSessions(List.of(expected, actual), slot, index);
      slots.storeSession(slot, actual);
      assertThat(requireNonNull(slots.findSession(slot)).getResultBytes())
          .isEqualTo(expected.getResultBytes());
    }
  }

  /** Adds a possibly reordered result, or drops all results, which leaves skipped sequences. */
  private void changeSessions(List<Session> sessions, int slot, long index) {
    long sequence = Math.max(1, lastSequences[slot] + random.nextInt(-2, 4));
    lastSequences[slot] = Math.max(lastSequences[slot], sequence);
    byte[] bytes = new byte[random.nextInt(random.nextInt(8) == 0 ? 300 : 70)];
    random.nextBytes(bytes);
    long minSequence = sequence - random.nextInt(4);
    boolean dropsResults = random.nextInt(10) == 0;
    for (Session session : sessions) {
      session.setLastUsedIndex(index);
      if (dropsResults) {
        session.dropResultsThrough(index, true);
      } else if (session.findResult(sequence) == null && session.isExecutable(sequence)) {
        session.addResult(new Session.Result(sequence, -index, index, bytes), minSequence);
      }
    }
  }

  private byte[] encodeExpectedSessions() throws IOException {
    Snapshot snapshot =
        output -> {
          for (Session session : expectedSessions) {
            output.writeBoolean(session != null);
            if (session != null) {
              session.writeTo(output);
            }
          }
        };
    return encodeParts(List.of(snapshot));
  }

  private static byte[] encodeParts(List<Snapshot> parts) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (Snapshot part : parts) {
      part.writeTo(new DataOutputStream(bytes));
    }
    return bytes.toByteArray();
  }
}
