package org.branchgraph.core.query.run;

import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;

/**
 * A step that is ready to run, any number of times.
 *
 * @param layout of the rows that it gives
 * @param prefetch for the rows that it gets
 */
record Operator(RowLayout layout, Prefetch prefetch, Opener opener) {
  /** Starts one run. */
  interface Opener {
    /**
     * @param argument the row that its plan began with
     * @param memory is cleared when the run is over
     */
    Rows open(Rows input, Object[] argument, QueryMemory memory);
  }

  static Operator flatMap(
      RowLayout layout, Prefetch prefetch, Meter meter, FlatMap.Expansion expansion) {
    return new Operator(
        layout,
        prefetch,
        (input, _, memory) -> new FlatMap(input, prefetch, expansion, memory, meter));
  }
}
