package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Result.BuyerOrderPage;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A buyer's orders from before inventory version 3 are listed during and after their indexing. */
class OrderBackfillTest {
  private InventoryDriver driver = new InventoryDriver().enableVersion(2);
  private int pageCount;

  @Test
  void everyStepListsAllOrdersAndTheLastNeedsOnePage() {
    for (int number = 100; number < 350; number++) {
      driver.applyCommand(
          new Command.CreateEvent("e" + number, List.of(new Section("a", 20_000, 0)), 0, true));
    }
    for (int count = 0; count < 17_000; count++) {
      createOrder("e101", "ben");
    }
    List.of("e101", "e200", "e349").forEach(eventId -> createOrder(eventId, "ana"));
    assertThat(driver.machine.getDueCommands(0)).isEmpty();
    driver.enableVersion(3);
    createOrder("e100", "ana");
    List<String> expected = List.of("e100", "e101", "e200", "e349");
    assertThat(listEventsOfAna()).isEqualTo(expected);
    assertThat(pageCount).isEqualTo(3);

    while (!driver.machine.getDueCommands(0).isEmpty()) {
      List<byte[]> due = driver.machine.getDueCommands(0);
      // A step that overtakes an earlier one must skip no event.
      driver.machine.apply(++driver.index, 0, due.getLast());
      due.forEach(command -> driver.machine.apply(++driver.index, 0, command));
      driver = driver.copyThroughSnapshot();
      assertThat(listEventsOfAna()).isEqualTo(expected);
    }

    assertThat(pageCount).isEqualTo(1);
  }

  private void createOrder(String eventId, String buyer) {
    driver.applyCommand(
        new Command.CreateOrder(eventId, buyer, new BestAvailable(1, "", true), ""));
  }

  private List<String> listEventsOfAna() {
    List<String> eventIds = new ArrayList<>();
    BuyerOrderPage page = new BuyerOrderPage(List.of(), "", 0);
    pageCount = 0;
    do {
      page =
          (BuyerOrderPage)
              driver.executeQuery(
                  new Query.ListBuyerOrders("ana", page.lastEventId(), page.lastOrderId(), 100));
      page.orders().forEach(order -> eventIds.add(order.eventId()));
      pageCount++;
    } while (!page.lastEventId().isEmpty());
    return eventIds;
  }
}
