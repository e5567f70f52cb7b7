package org.branchgraph.server;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Threads that each repeat some work until they are closed, whatever comes of it. */
final class ScratchUsers implements AutoCloseable {
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean closed;

  void repeat(Runnable work, Duration pause) {
    Runnable loop =
        () -> {
          while (!closed) {
            try {
              work.run();
            } catch (RuntimeException refused) {
              // The code has run, whatever the answer. Uncaught, this would halt the real node.
            }
            Uninterruptibles.sleepUninterruptibly(pause);
          }
        };
    threads.add(Thread.ofPlatform().name("scratch-user").daemon().start(loop));
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }
}
