package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class MalformedHostTest extends ClientFixture {
  @Test
  void hostThatGrpcRefusesIsOnlyUnreachable() throws Exception {
    String malformed = "127.0.0..1:1";
    FakeReplica replica = startReplica("only", 0);
    replica.handler = request -> FakeReplica.OK;
    SunlogClient client =
        connectClient(new ClientOptions(List.of(replica.getAddress(), malformed)));

    var status =
        client.executeAt(Endpoint.parseAddress(malformed), Gateway.GET_STATUS, Function.identity());

    assertThat(status).succeedsWithin(Duration.ofSeconds(20)).isInstanceOf(Result.Unknown.class);
    assertThat(client.getInventory().getSeat("e", 0)).isInstanceOf(Result.Ok.class);
  }
}
