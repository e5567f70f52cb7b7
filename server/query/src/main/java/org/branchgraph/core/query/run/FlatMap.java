package org.branchgraph.core.query.run;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;

/** Turns each row into any number of rows. Most operators are one of these. */
final class FlatMap implements Rows {
  /** Batches start small, so that a {@code LIMIT} or an {@code EXISTS} stops the work early. */
  private static final int FIRST_BATCH_ROWS = 16;

  private static final int GROWTH = 4;

  /** What becomes of one row. */
  interface Expansion {
    /**
     * @param whileListed pays for what is needed until the iterator ends
     * @param batch pays for the new values of each row, as that is given
     */
    Iterator<Object[]> of(Object[] row, QueryMemory whileListed, QueryMemory batch);
  }

  private final Rows input;
  private final Prefetch prefetch;
  private final Expansion expansion;
  private final Meter meter;
  private final QueryMemory whileListed;
  private final QueryMemory batchMemory;
  private Iterator<Object[]> sources = Collections.emptyIterator();
  private Iterator<Object[]> results = Collections.emptyIterator();
  private int batchRows = FIRST_BATCH_ROWS;

  FlatMap(Rows input, Prefetch prefetch, Expansion expansion, QueryMemory memory, Meter meter) {
    this.input = input;
    this.prefetch = prefetch;
    this.expansion = expansion;
    this.meter = meter;
    whileListed = memory.part();
    batchMemory = memory.part();
  }

  static Iterator<Object[]> one(Object[] row) {
    return Iterators.singletonIterator(row);
  }

  @Override
  public List<Object[]> next() {
    batchMemory.clear();
    List<Object[]> batch = new ArrayList<>();
    // An empty batch would end the result, so only a row can make it full.
    for (boolean full = false; !full; ) {
      meter.tick(1);
      if (results.hasNext()) {
        batch.add(results.next());
        batchMemory.add(Meter.OBJECT_BYTES + (long) Long.BYTES * batch.getLast().length);
        full = batch.size() >= batchRows || batchMemory.bytes() >= BATCH_BYTES_MAX;
      } else if (sources.hasNext()) {
        long listed = whileListed.bytes();
        whileListed.clear();
        // The rows of this batch may still refer to that.
        batchMemory.add(batch.isEmpty() ? -batchMemory.bytes() : listed);
        if (batchMemory.bytes() >= BATCH_BYTES_MAX) {
          break;
        }
        results = expansion.of(sources.next(), whileListed, batchMemory);
      } else if (!batch.isEmpty() || !pull()) {
        break;
      }
    }
    batchRows = Math.min(BATCH_ROWS_MAX, GROWTH * batchRows);
    return batch;
  }

  private boolean pull() {
    List<Object[]> rows = input.next();
    prefetch.forRows(rows);
    sources = rows.iterator();
    return !rows.isEmpty();
  }
}
