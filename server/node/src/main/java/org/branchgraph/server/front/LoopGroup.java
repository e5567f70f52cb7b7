package org.branchgraph.server.front;

import io.netty.channel.EventLoop;
import io.netty.channel.MultithreadEventLoopGroup;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;

/** Deals connections out, in turn, to event loops that run already. */
final class LoopGroup extends MultithreadEventLoopGroup {
  LoopGroup(List<EventLoop> loops) {
    super(loops.size(), (Executor) Runnable::run, loops.iterator());
  }

  @Override
  protected EventLoop newChild(Executor unused, Object... arguments) {
    return (EventLoop) ((Iterator<?>) arguments[0]).next();
  }
}
