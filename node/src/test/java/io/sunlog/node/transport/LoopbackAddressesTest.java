package io.sunlog.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopbackAddressesTest {
  private static final int LAST_EPHEMERAL_PORT_OF_LINUX = 60_999;

  @Test
  void portsAreConsecutiveAndAboveTheEphemeralRange() throws IOException {
    List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(3);
    int first = addresses.getFirst().getPort();

    assertThat(first).isGreaterThan(LAST_EPHEMERAL_PORT_OF_LINUX);
    assertThat(addresses)
        .map(InetSocketAddress::getPort)
        .containsExactly(first, first + 1, first + 2);
  }

  @Test
  void portStaysReservedAfterItsListenerCloses() throws IOException {
    InetSocketAddress address = LoopbackAddresses.findUnusedAddresses(1).getFirst();
    new ServerSocket(address.getPort(), 1, address.getAddress()).close();

    assertThatThrownBy(() -> new DatagramSocket(address).close()).isInstanceOf(BindException.class);
    assertThat(LoopbackAddresses.findUnusedAddresses(27)).doesNotContain(address);
  }
}
