package io.sunlog.baselines.frontend;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;

/** The threads that serve a replica's clients. They need Linux. */
public record EventLoops(EventLoopGroup group) {
  public static EventLoops createLoops(int count) {
    return new EventLoops(
        new MultiThreadIoEventLoopGroup(
            count, new DefaultThreadFactory("front-end", true), EpollIoHandler.newFactory()));
  }

  /** Returns the calling thread's event loop, which needs no wake-up, or else any. */
  EventExecutor selectLoop() {
    for (EventExecutor loop : group) {
      if (loop.inEventLoop()) {
        return loop;
      }
    }
    return group.next();
  }
}
