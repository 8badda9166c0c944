package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.AppliedEntry.Disposition;
import io.sunlog.core.model.log.Payload.ClientCommand;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.Section;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that does not execute leaves no more events in memory than one that does. */
class ResentWritesTest {
  private static final long LIMIT_BYTES = 200_000;
  private static final SeatSelection ONE_SEAT = new SeatSelection.BestAvailable(1, "", true);

  private PagedExecution execution;

  @BeforeEach
  void createEvents() throws IOException {
    execution = new PagedExecution(LIMIT_BYTES);
    execution.applyCommands(
        mapEvents(id -> new Command.CreateEvent(id, List.of(new Section("a", 9000, 0)), 0, true)));
  }

  @ParameterizedTest
  @EnumSource(names = {"DUPLICATE", "SEQUENCE_REUSED"})
  void batchOfResentOrdersStaysWithinTheLimit(Disposition expected) throws IOException {
    List<ClientCommand> orders =
        mapEvents(id -> execution.createWrite(new Command.CreateOrder(id, "ada", ONE_SEAT, "")));
    execution.applyWrites(orders);
    execution.saveSnapshot();
    execution.defersLoads = true;
    execution.readListener =
        () -> assertThat(execution.pager.getResidentBytes()).isLessThan(2 * LIMIT_BYTES);

    List<AppliedEntry> records =
        execution.applyWrites(
            expected == Disposition.DUPLICATE
                ? orders
                : orders.stream().map(ResentWritesTest::replaceCommand).toList());

    assertThat(records).extracting(AppliedEntry::disposition).containsOnly(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchOfResentHoldsStaysWithinTheLimit(boolean defersLoads) throws IOException {
    List<ClientCommand> holds = mapEvents(id -> execution.createWrite(createHold(id)));
    List<byte[]> expected =
        execution.applyWrites(holds).stream().map(AppliedEntry::result).toList();
    execution.saveSnapshot();
    execution.defersLoads = defersLoads;

    assertThat(execution.applyWrites(holds))
        .extracting(AppliedEntry::result)
        .containsExactlyElementsOf(expected);
    assertThat(execution.pager.getResidentBytes()).isLessThanOrEqualTo(LIMIT_BYTES);
  }

  @Test
  void resentTransactionOfHoldsStaysWithinTheLimit() throws IOException {
    List<ClientCommand> transaction =
        List.of(
            execution.createWrite(
                new Command.Transaction(mapEvents(ResentWritesTest::createHold))));
    byte[] expected = execution.applyWrites(transaction).getFirst().result();
    execution.saveSnapshot();
    execution.readListener =
        () -> assertThat(execution.pager.getResidentBytes()).isLessThanOrEqualTo(LIMIT_BYTES);

    assertThat(execution.applyWrites(transaction).getFirst().result()).isEqualTo(expected);
  }

  private static Command.EventCommand createHold(String eventId) {
    return new Command.CreateHold(eventId, "ada", ONE_SEAT, 60);
  }

  private static ClientCommand replaceCommand(ClientCommand write) {
    String eventId = CommandCodec.decodeCommand(write.command()).listEventIds().getFirst();
    return new ClientCommand(
        write.clientId(), write.sequence(), 1, CommandCodec.encodeCommand(createHold(eventId)));
  }

  private static <T> List<T> mapEvents(Function<String, T> mapper) {
    return IntStream.range(0, 100).mapToObj(number -> mapper.apply("e" + number)).toList();
  }
}
