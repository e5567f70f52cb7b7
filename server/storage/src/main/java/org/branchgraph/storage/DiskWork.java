package org.branchgraph.storage;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOError;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** A step that reads or writes the store's files. */
interface DiskWork {
  void run() throws IOException;

  static void unchecked(DiskWork work) {
    try {
      work.run();
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  /** Runs the second on a thread of its own. Returns or throws only once both have ended. */
  static void sideBySide(DiskWork first, DiskWork second) throws IOException {
    FutureTask<Boolean> task = new FutureTask<>(() -> unchecked(second), true);
    Thread thread = Thread.ofPlatform().name("store-packer").daemon().start(task);
    try {
      first.run();
    } finally {
      Uninterruptibles.joinUninterruptibly(thread);
    }
    if (task.state() == Future.State.FAILED) {
      Throwables.throwIfUnchecked(task.exceptionNow());
      throw new IOException(task.exceptionNow());
    }
  }
}
