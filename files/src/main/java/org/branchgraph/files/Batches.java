package org.branchgraph.files;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.branchgraph.pump.Workers;

/** Cuts edits into batches, and works through several at a time. */
final class Batches {
  private static final int EDITS_MAX = 2_000;
  private static final int BYTES_MAX = 1 << 20;

  /** Changes whenever the same edits would be cut differently. */
  static final String CUTTING = EDITS_MAX + " edits, " + BYTES_MAX + " bytes";

  /** The batches under way. An oversized one counts as several. */
  private static final int WINDOW = 24;

  /** The edits with numbers from one, inclusive, to another, exclusive. */
  record Batch(int from, int to, long bytes) {
    IntStream numbers() {
      return IntStream.range(from, to);
    }

    int size() {
      return to - from;
    }
  }

  private Batches() {}

  static void forEach(int edits, IntUnaryOperator bytesOf, Consumer<Batch> action) {
    var window = new Semaphore(WINDOW, true);
    Workers.threads(WINDOW)
        .forEach(
            interleave(cut(edits, bytesOf)),
            batch -> {
              int weight = Math.clamp(batch.bytes() / BYTES_MAX, 1, WINDOW);
              window.acquireUninterruptibly(weight);
              try {
                action.accept(batch);
              } finally {
                window.release(weight);
              }
            });
  }

  private static List<Batch> cut(int edits, IntUnaryOperator bytesOf) {
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < edits; from = batches.getLast().to()) {
      int to = from + 1;
      long bytes = bytesOf.applyAsInt(from);
      while (to < Math.min(edits, from + EDITS_MAX)
          && bytes + bytesOf.applyAsInt(to) <= BYTES_MAX) {
        bytes += bytesOf.applyAsInt(to++);
      }
      batches.add(new Batch(from, to, bytes));
    }
    return batches;
  }

  /** Neighbours go to the same shard, so those under way are taken from all over. */
  private static List<Batch> interleave(List<Batch> batches) {
    int stripe = Math.max(1, Math.ceilDiv(batches.size(), WINDOW));
    return IntStream.range(0, batches.size())
        .boxed()
        .sorted(Comparator.comparingInt(i -> i % stripe))
        .map(batches::get)
        .toList();
  }
}
