package io.sunlog.server.translation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.AppliedEntry.Disposition;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.Category;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Rejection;
import io.sunlog.inventory.Reservation;
import io.sunlog.inventory.ReservationKind;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.inventory.SaleTimes;
import io.sunlog.inventory.Section;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sizes cross the boundaries of lengths with one, two and three bytes. */
final class DirectEncodingTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 10, 123, 124, 127, 128, 4096, 16_383, 16_384})
  void encodedResponsesParseAsTheirMessages(int size) throws IOException {
    for (byte[] result : createResults(size)) {
      Outcome.Answered answer = new Outcome.Answered(size, ReadStrategy.LEASE, 5000, result);
      Outcome.Written written = new Outcome.Written(Long.MAX_VALUE, result);
      ProtoOutput answerOutput = new ProtoOutput(0);
      ProtoOutput writeOutput = new ProtoOutput(size);

      AnswerEncoder.encodeAnswer(answer, answerOutput);
      AnswerEncoder.encodeWriteResult(written, writeOutput);

      assertThat(Response.parseFrom(answerOutput.finishMessage()))
          .isEqualTo(AnswerEncoder.translateAnswer(answer).build());
      assertThat(Response.parseFrom(writeOutput.finishMessage()))
          .isEqualTo(AnswerEncoder.translateWriteResult(written).build());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64, 127, 128, 16_384})
  void encodedFeedEntriesParseAsTheirMessages(int size) throws IOException {
    FeedTranslator translator =
        new FeedTranslator("cluster", new Membership(List.of(new Membership.Member("a", "r"))));
    byte[] command = CommandCodec.encodeCommand(new Command.AppendRecord(new byte[size]));
    LogEntry entry =
        LogEntry.create(
                size, 3, size - 1L, new Payload.ClientCommand(new ClientId(4, -5), 6, 0, command))
            .withWallTime((size - 1L) << 32);
    for (byte[] result : createResults(size)) {
      for (Disposition disposition : List.of(Disposition.EXECUTED, Disposition.DUPLICATE)) {
        AppliedEntry applied = new AppliedEntry(entry, disposition, result);

        assertThat(io.sunlog.api.v1.LogEntry.parseFrom(translator.encodeEntry(applied)))
            .isEqualTo(translator.translateEntry(applied));
      }
    }
  }

  private static List<byte[]> createResults(int size) {
    int[] seats = IntStream.range(0, size).toArray();
    List<Result.SectionSummary> sections =
        IntStream.range(0, size)
            .mapToObj(
                i -> new Result.SectionSummary(new Section("é" + i, 300 + i, i), i % 3, i, i % 5))
            .toList();
    return Stream.of(
            new Result.Done(),
            new Result.Rejected(Rejection.SEAT_UNAVAILABLE),
            new Result.Held(size, seats, size - 1),
            new Result.Sold(Long.MAX_VALUE, seats),
            new Result.Seat(0, 0),
            new Result.Seat(size, 0),
            new Result.Seat(0, size),
            new Result.SeatRange(size - 1, "h".repeat(size).getBytes(US_ASCII)),
            new Result.EventSummary(
                "event",
                size > 1,
                size == 1,
                size - 1,
                size == 1 ? SaleTimes.NONE : new SaleTimes(size, size + 1L, "tokyo"),
                List.of(new Result.CategorySummary(new Category("é", true), 9 + size, 1, 2, 3)),
                sections),
            new Result.Seat(0, 0, true, new Result.SeatDescription("Stalls", "Å", "12A", "P1")),
            new Result.Released(size, seats),
            new Result.Refunded(size, seats, new int[0], ""),
            new Result.Refunded(size, seats, new int[] {size}, "payment"),
            new Result.Exchanged(size, seats, new int[] {size}, seats, "payment"),
            new Result.AlreadyPurchased(new Reservation(size + 1L, "ana", seats, 0, "payment", 1)),
            new Result.BlockChanged(size - 1),
            new Result.FoundReservation(
                ReservationKind.HOLD, new Reservation(size, "ana", seats, 9000, "")))
        .map(ResultCodec::encodeResult)
        .toList();
  }
}
