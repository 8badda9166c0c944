package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Query.GetEvent;
import io.sunlog.inventory.Query.ListReservations;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.statemachine.Pager;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Reads of the holds and orders of an evicted event equal those of a resident one. */
class ColdReservationsTest {
  private InventoryDriver reference = new InventoryDriver();
  private InventoryDriver paged = new InventoryDriver();
  private Pager pager = paged.machine.getPager().orElseThrow();

  @Property(tries = 10, seed = "1")
  void answersAreEqualAndNoConflictIsMissed(@ForAll long seed) throws IOException {
    reference = new InventoryDriver().enableVersion(4);
    paged = new InventoryDriver().enableVersion(4);
    pager = paged.machine.getPager().orElseThrow();
    pager.setResidentLimit(0);
    Random random = new Random(seed);
    RandomOperations operations = new RandomOperations(random, 300, 40, 2000);
    for (int step = 0; step < 1500; step++) {
      Command command = operations.generateCommand(reference.index);
      Query query = operations.generateQuery(reference.index);
      executeQuery(query);
      assertThat(paged.hasConflict(command, query) || !reference.hasConflict(command, query))
          .as("%s conflicts with %s", command, query)
          .isTrue();
      applyCommand(command);
      executeQuery(query);
      if (random.nextInt(50) == 0) {
        var _ = StoredArray.saveSnapshot(paged.machine);
      }
    }
  }

  @Test
  void shortListsAndTheirConflictTestsLoadNoEvent() throws IOException {
    var _ = storeOrders();
    Command checkIn = new Command.CheckIn("e", 2, new int[0], "");
    for (boolean changed : List.of(false, true)) {
      if (changed) {
        applyCommand(new Command.RefundOrder("e", "buyer-7", 9));
      }
      for (Query query : List.of(listOrders("", 0, 1), listOrders("buyer-7", 0, 100))) {
        executeQuery(query);
        assertThat(paged.hasConflict(checkIn, query)).isTrue();
        assertThat(isResident()).isFalse();
      }
    }
  }

  @Test
  void longListLoadsItsEvent() throws IOException {
    var _ = storeOrders();

    executeQuery(listOrders("", 0, 1000));

    assertThat(isResident()).isTrue();
  }

  @Test
  void loadOfAChangedEventReadsItsAdjacentPagesAsOneRange() throws IOException {
    StoredArray stored = storeOrders();
    applyCommand(new Command.RefundOrder("e", "buyer-0", 1002));
    stored.streamCount().set(0);

    executeQuery(new GetEvent("e"));

    assertThat(stored.streamCount()).hasValue(2);
  }

  /** Stores and evicts an event with 2,000 orders, whose ids start at 2. */
  private StoredArray storeOrders() {
    pager.setResidentLimit(Long.MAX_VALUE);
    applyCommand(new Command.CreateEvent("e", List.of(new Section("a", 2000, 0)), 0, true));
    for (int order = 0; order < 2000; order++) {
      applyCommand(
          new CreateOrder("e", "buyer-" + order % 100, new BestAvailable(1, "", true), ""));
    }
    StoredArray stored = StoredArray.saveSnapshot(paged.machine);
    pager.setResidentLimit(0);
    pager.evictUnits();
    return stored;
  }

  private static Query listOrders(String buyer, long afterId, int limit) {
    return new ListReservations("e", ReservationKind.ORDER, buyer, afterId, limit);
  }

  private boolean isResident() {
    return pager.findQueryLoads(QueryCodec.encodeQuery(new GetEvent("e"))).isEmpty();
  }

  private void applyCommand(Command command) {
    assertThat(ResultCodec.encodeResult(paged.applyCommand(command)))
        .isEqualTo(ResultCodec.encodeResult(reference.applyCommand(command)));
  }

  /** Loads the units of {@code query} first, as a replica does. */
  private void executeQuery(Query query) throws IOException {
    byte[] encoded = QueryCodec.encodeQuery(query);
    for (String unit : pager.findQueryLoads(encoded)) {
      pager.loadUnit(unit);
    }
    assertThat(pager.findQueryLoads(encoded)).isEmpty();
    assertThat(paged.machine.executeQuery(encoded))
        .isEqualTo(reference.machine.executeQuery(encoded));
  }
}
