package org.branchgraph.files;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.branchgraph.api.Edit;
import org.jspecify.annotations.Nullable;

/** Commits edits in batches, several at a time, in no particular order. */
final class BatchWriter implements AutoCloseable {
  private static final int BATCH_EDITS = 2_000;
  private static final int BATCH_BYTES = 1 << 20;

  /** The batches under way. An oversized one counts as several. */
  private static final int WINDOW = 24;

  private final Workspace workspace;
  private final Progress progress;
  private final Semaphore window = new Semaphore(WINDOW);
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
  private List<Edit> batch = new ArrayList<>();
  private int bytes;

  BatchWriter(Workspace workspace, Progress progress) {
    this.workspace = workspace;
    this.progress = progress;
  }

  void add(Edit edit) {
    int size = edit.getSerializedSize();
    if (batch.size() == BATCH_EDITS || bytes + size > BATCH_BYTES) {
      send();
    }
    batch.add(edit);
    bytes += size;
  }

  /** Returns once every edit added so far is committed. */
  void flush() {
    send();
    close();
    throwIfFailed();
  }

  /** Waits for the batches under way. */
  @Override
  public void close() {
    window.acquireUninterruptibly(WINDOW);
    window.release(WINDOW);
  }

  private void send() {
    throwIfFailed();
    if (batch.isEmpty()) {
      return;
    }
    List<Edit> edits = batch;
    int weight = Math.clamp(bytes / BATCH_BYTES, 1, WINDOW);
    batch = new ArrayList<>();
    bytes = 0;
    window.acquireUninterruptibly(weight);
    Thread.startVirtualThread(
        () -> {
          try {
            commit(edits);
          } catch (RuntimeException e) {
            failure.compareAndSet(null, e);
          } finally {
            window.release(weight);
          }
        });
  }

  private void commit(List<Edit> edits) {
    workspace.run(
        transaction -> {
          edits.forEach(transaction::edit);
          return edits;
        });
    progress.add(edits.size());
  }

  private void throwIfFailed() {
    RuntimeException failed = failure.get();
    if (failed != null) {
      throw failed;
    }
  }
}
