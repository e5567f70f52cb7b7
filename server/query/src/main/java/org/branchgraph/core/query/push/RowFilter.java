package org.branchgraph.core.query.push;

import java.util.BitSet;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.run.TableRun;
import org.branchgraph.core.query.table.EntityTable;
import org.branchgraph.core.query.value.Meter;
import org.jspecify.annotations.Nullable;

/**
 * Tests a fragment's conditions on the rows that a walk meets. One row by itself costs as much as
 * dozens in order, so once the walk has proved large, it tests the whole table.
 */
final class RowFilter {
  private static final int LARGE_ONE_IN = 32;

  private final Fragment fragment;
  private final EntityTable table;
  private final Meter meter;
  private final Tester singly;
  private final int[] one = new int[1];
  private int tests;
  private @Nullable BitSet passing;

  RowFilter(Fragment fragment, EntityTable table, Meter meter) {
    this.fragment = fragment.endingWith(new Fragment.Each());
    this.table = table;
    this.meter = meter;
    singly = new Tester();
  }

  boolean passes(int row) {
    if (++tests == table.size() / LARGE_ONE_IN) {
      passing = testAll();
    }
    if (passing != null) {
      return passing.get(row);
    }
    one[0] = row;
    return singly.narrow(one, 1) == 1;
  }

  /** Null if some row cannot be tested. That is no error yet, since the walk may never meet it. */
  private @Nullable BitSet testAll() {
    meter.memory().add(table.size() / Byte.SIZE);
    BitSet passed = new BitSet(table.size());
    Tester tester = new Tester();
    int[] batch = new int[TableRun.BATCH_ROWS];
    try {
      for (int first = 0; first < table.size(); first += batch.length) {
        int count = Math.min(batch.length, table.size() - first);
        for (int i = 0; i < count; i++) {
          batch[i] = first + i;
        }
        for (int i = tester.narrow(batch, count) - 1; i >= 0; i--) {
          passed.set(batch[i]);
        }
      }
    } catch (QueryError error) {
      return null;
    }
    return passed;
  }

  private final class Tester {
    private final TableRun run = new TableRun(fragment, meter);
    private final TableRun.Input input = run.new Input(table, new BitSet());

    int narrow(int[] rows, int count) {
      int passed = input.narrow(rows, count);
      if (run.hasUndecided()) {
        throw new QueryError("a condition reads a value that the table has left out");
      }
      return passed;
    }
  }
}
