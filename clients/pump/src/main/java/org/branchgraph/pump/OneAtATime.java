package org.branchgraph.pump;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Runs a caller's code for one thread at a time. It holds no monitor, since that code may start a
 * fiber, which would take the monitor along when it waits.
 */
final class OneAtATime {
  private final Lock lock = new ReentrantLock();

  void run(Runnable task) {
    lock.lock();
    try {
      task.run();
    } finally {
      lock.unlock();
    }
  }
}
