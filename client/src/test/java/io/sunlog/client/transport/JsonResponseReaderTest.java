package io.sunlog.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.TextFormat;
import io.sunlog.api.v1.Request.OperationCase;
import io.sunlog.api.v1.Response;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonResponseReaderTest {
  @Test
  void keepsTheDefaultValuesOfOptionalAndRepeatedFields() throws IOException {
    String json =
        "{'outcome':'ok','staleness_ms':0,'order_id':'','seats':[0,5],'checked_in_seats':[],'later':{'a':[1]}}";

    assertThat(decodeResponse(OperationCase.GET_ORDER, json))
        .isEqualTo(
            TextFormat.parse(
                "outcome: OUTCOME_OK staleness_ms: 0 order {seats: [0, 5] checked_in_seats {}}",
                Response.class));
  }

  @Test
  void rejectionWithOnlyDefaultValuesHasNoResult() throws IOException {
    assertThat(decodeResponse(OperationCase.GET_SEAT_RANGE, "{'outcome':'rejected','from':0}"))
        .isEqualTo(TextFormat.parse("outcome: OUTCOME_REJECTED", Response.class));
  }

  @Test
  void readsTheResultsAndThePurchasedOrderOfATransaction() throws IOException {
    String json =
        "{'outcome':'rejected','results':[{'index':3,'result':'hold_result','hold_id':'h1'}],"
            + "'purchased_order':{'order_id':'o2'}}";

    assertThat(decodeResponse(OperationCase.EXECUTE_TRANSACTION, json))
        .isEqualTo(
            TextFormat.parse(
                "outcome: OUTCOME_REJECTED transaction_result {purchased_order {order_id: 'o2'}"
                    + " results {outcome: OUTCOME_OK index: 3 hold_result {hold_id: 'h1'}}}",
                Response.class));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'seats':3", "'seats':['3']", "'seats':[3000000000]", "'checked_in_seats':{}"})
  void refusesAValueOfAnotherType(String property) {
    assertThatIOException()
        .isThrownBy(
            () -> decodeResponse(OperationCase.GET_ORDER, "{'outcome':'ok'," + property + "}"));
  }

  private static Response decodeResponse(OperationCase operation, String json) throws IOException {
    return JsonResponseReader.decodeResponse(operation, json.replace('\'', '"').getBytes(UTF_8));
  }
}
