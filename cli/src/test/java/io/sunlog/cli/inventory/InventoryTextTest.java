package io.sunlog.cli.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.sunlog.api.v1.OrderPage;
import io.sunlog.api.v1.Response;
import org.junit.jupiter.api.Test;

/** WRONG-331. */
class InventoryTextTest {
  @Test
  void ordersOfABuyerShowTheirCheckIns() throws TextFormat.ParseException {
    OrderPage page =
        TextFormat.parse("orders {seats: [7, 8] checked_in_seats {numbers: 7}}", OrderPage.class);

    assertThat(InventoryText.formatBuyerOrders(page)).contains("7,8 (checked in: 7)");
  }

  @Test
  void transactionShowsTransfersAndCheckIns() throws TextFormat.ParseException {
    String results =
        """
        transaction_result {
          results {index: 7 transfer_result {order_id: 'o7' seats: 3 from_order_id: 'o6'}}
          results {index: 7 check_in_result {order_id: 'o7' seats: 3}}
        }
        """;

    assertThat(TransactionCommand.formatResults(TextFormat.parse(results, Response.class)).lines())
        .containsExactly(
            "order o7, seats 3, from order o6, remaining none, index 7",
            "order o7, checked in 3, index 7");
  }
}
