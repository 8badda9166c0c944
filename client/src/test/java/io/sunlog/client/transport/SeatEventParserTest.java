package io.sunlog.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SeatEventParserTest {
  private static final byte[] EVENTS =
      """
      retry: 120
      event: snapshot
      id: 7-ab
      data: {"index":7,"states":"ffs"}

      :

      event: change
      data: {"index":9,"seats":[2],"state":"free"}

      event: change
      id: 9-ab
      data: {"index":9,"seats":[0,1],"state":"sold"}

      event: end
      data: {"outcome":"rejected","reason":"event_not_found","index":12}

      """
          .getBytes(UTF_8);

  @Test
  void joinsTheChangesOfOneIdWhereverTheInputIsSplit() throws IOException {
    for (int offset = 0; offset <= EVENTS.length; offset++) {
      SeatEventParser parser = new SeatEventParser();
      parser.addBytes(Arrays.copyOf(EVENTS, offset));
      List<Response> responses = new ArrayList<>(parser.takeResponses());
      parser.addBytes(Arrays.copyOfRange(EVENTS, offset, EVENTS.length));
      responses.addAll(parser.takeResponses());

      assertThat(responses).extracting(Response::getIndex).containsExactly(7L, 0L, 9L, 12L);
      assertThat(responses.get(0).getSeatUpdate().getStates()).isEqualTo("ffs");
      assertThat(responses.get(2).getSeatUpdate().getChangesCount()).isEqualTo(2);
      assertThat(responses.get(3).getReason()).isEqualTo("event_not_found");
    }
  }

  @Test
  void mutatedInputThrowsOnlyIoException() {
    Random random = new Random(1);
    int refusedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] input = EVENTS.clone();
      for (int count = random.nextInt(4); count >= 0; count--) {
        input[random.nextInt(input.length)] =
            random.nextBoolean() ? EVENTS[random.nextInt(EVENTS.length)] : (byte) random.nextInt();
      }
      try {
        SeatEventParser parser = new SeatEventParser();
        parser.addBytes(input);
        parser.takeResponses();
      } catch (IOException malformed) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(1000, 19_000);
  }
}
