package io.sunlog.core.model.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sunlog.core.model.log.Payload.OperatorAction;
import io.sunlog.core.model.log.Payload.PolicyChange;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Decodes entries in the layouts of protocols 1 to 3. */
class LegacyPayloadDecoderTest {
  private static final String HEADER = "%016x%016x%016x".formatted(7, 2, 900);
  private static final String TICKET = "%016x%016x%016x".formatted(2, 800, 0xabcd);
  private static final String UNCERTAIN_TICKET = TICKET + "00000190";
  private static final String PIN = "03" + "00000005" + "00000000";

  static Stream<Arguments> listEntries() {
    return Stream.of(
        Arguments.of("08" + PIN, createPin(0)),
        Arguments.of("08" + PIN + TICKET, createPin(0)),
        Arguments.of("08" + PIN + UNCERTAIN_TICKET, createPin(0)),
        Arguments.of("1a" + "01" + "00000004" + PIN + TICKET, createPin(0, 4)),
        Arguments.of("1b" + "00000020" + "%016x".formatted(800) + "00" + PIN, createPin(0)),
        Arguments.of(
            "0c" + "02" + "03" + TICKET,
            new OperatorAction(OperatorAction.Kind.CANCEL_ANNOUNCEMENTS, 3, null)),
        Arguments.of(
            "19" + "%016x".formatted(5000) + "03" + UNCERTAIN_TICKET,
            new OperatorAction(OperatorAction.Kind.ANNOUNCE_SALE, 3, 5000L)));
  }

  @ParameterizedTest
  @MethodSource("listEntries")
  void entryKeepsItsPayloadAtAnotherPosition(String hex, Payload expected) {
    LogEntry entry = LogEntry.wrap(HexFormat.of().parseHex(HEADER + hex));

    LogEntry moved = entry.withPosition(100, 3);

    assertThat(entry.decodePayload()).isEqualTo(expected);
    assertThat(moved.decodePayload()).isEqualTo(expected);
    assertThat(moved.getPosition()).isEqualTo(new LogPosition(3, 100));
  }

  @ParameterizedTest
  @MethodSource("listEntries")
  void truncatedEntryIsMalformed(String hex) {
    byte[] encoded = HexFormat.of().parseHex(HEADER + hex);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> LogEntry.wrap(Arrays.copyOf(encoded, encoded.length - 1)));
  }

  @ParameterizedTest
  @MethodSource("listEntries")
  void mutatedEntryIsDecodedOrMalformed(String hex) {
    Random random = new Random(1);
    int malformedCount = 0;
    for (int attempt = 0; attempt < 2000; attempt++) {
      byte[] encoded = HexFormat.of().parseHex(HEADER + hex);
      encoded[random.nextInt(LogEntry.HEADER_BYTES, encoded.length)] = (byte) random.nextInt();
      try {
        var _ = LogEntry.wrap(encoded);
      } catch (IllegalArgumentException malformed) {
        malformedCount++;
      }
    }
    assertThat(malformedCount).isBetween(1, 1999);
  }

  private static PolicyChange createPin(Integer... configuredValues) {
    return new PolicyChange(Setting.PINNED_REPLICATION_QUORUM, 5, List.of(configuredValues));
  }
}
