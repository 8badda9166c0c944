package io.sunlog.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.EpollTcpInfo;
import org.junit.jupiter.api.Test;

final class TcpStateTest {
  @Test
  void treatsAnUnreportedWindowAsUnavailableAndNotAsFull() {
    assertThat(TcpState.decodeTcpInfo(new EpollTcpInfo())).isNull();
  }
}
