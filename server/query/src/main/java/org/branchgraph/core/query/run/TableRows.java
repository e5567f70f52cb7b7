package org.branchgraph.core.query.run;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.plan.Leaves;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.VariableNames;
import org.branchgraph.core.query.table.EntityTable;
import org.branchgraph.core.query.table.PropColumn;
import org.branchgraph.core.query.value.Meter;
import org.jspecify.annotations.Nullable;

/**
 * Shows a table as rows for ordinary formulas: a column for each leaf, then the hash and the id.
 */
final class TableRows {
  static final Expr HASH = new Expr.Variable(VariableNames.hidden("hash"), Position.START);

  final EntityTable table;
  private final List<Expr> leaves;
  private final Meter meter;

  /** For each leaf. An id has none. */
  private final List<@Nullable PropColumn> columns = new ArrayList<>();

  TableRows(EntityTable table, List<Expr> leaves, Meter meter) {
    this.table = table;
    this.leaves = leaves;
    this.meter = meter;
    for (Expr leaf : leaves) {
      columns.add(
          Leaves.readsType(leaf)
              ? table.types()
              : Leaves.propOf(leaf).map(table::column).orElse(null));
    }
  }

  static RowLayout layout(List<Expr> leaves) {
    return RowLayout.EMPTY
        .withComputed(leaves)
        .withComputed(List.of(HASH))
        .with(VariableNames.hidden("id"));
  }

  /** With all of its columns. */
  Object[] whole(int row) {
    Object[] values = new Object[leaves.size() + 2];
    for (int slot = 0; slot < leaves.size(); slot++) {
      values[slot] = value(slot, row);
    }
    values[leaves.size()] = table.hash(row);
    values[leaves.size() + 1] = table.id(row).toStringUtf8();
    return values;
  }

  /** Gives one array again and again, with only the columns that these expressions read. */
  IntFunction<Object[]> readerFor(List<? extends Expr> exprs) {
    int[] slots = slotsIn(exprs);
    Object[] values = new Object[leaves.size() + 2];
    return row -> {
      for (int slot : slots) {
        values[slot] = value(slot, row);
      }
      return values;
    };
  }

  private int[] slotsIn(List<? extends Expr> exprs) {
    IntArrayList slots = new IntArrayList();
    for (int slot = 0; slot < leaves.size(); slot++) {
      Expr leaf = leaves.get(slot);
      if (Iterables.any(exprs, expr -> expr.contains(leaf::equals))) {
        slots.add(slot);
      }
    }
    return slots.toIntArray();
  }

  private Object value(int slot, int row) {
    PropColumn column = columns.get(slot);
    if (column == null) {
      return table.id(row).toStringUtf8();
    }
    long mark = meter.scratch().bytes();
    Object value = column.value(row, meter);
    meter.scratch().shrinkTo(mark);
    if (leaves.get(slot) instanceof Expr.HasLabels test) {
      return test.labels().matches((String) value);
    } else if (leaves.get(slot) instanceof Expr.Call) {
      return value.equals("") ? List.of() : List.of(value);
    }
    return value;
  }

  /** Whether the expression is the id and nothing more. */
  boolean isId(Expr expr) {
    return leaves.contains(expr) && columns.get(leaves.indexOf(expr)) == null;
  }

  /** The column, if the expression is a prop and nothing more. */
  @Nullable PropColumn columnOf(Expr expr) {
    int slot = expr instanceof Expr.Property ? leaves.indexOf(expr) : -1;
    return slot < 0 ? null : columns.get(slot);
  }

  /** The same, if it has only numbers. */
  @Nullable PropColumn numbersOf(Expr expr) {
    return columnOf(expr) instanceof PropColumn column && column.isNumeric() ? column : null;
  }

  /** The columns that these expressions read. Null unless all of them have codes. */
  @Nullable List<PropColumn> codedColumnsOf(List<? extends Expr> exprs) {
    Set<PropColumn> read = new LinkedHashSet<>();
    for (int slot : slotsIn(exprs)) {
      if (!(columns.get(slot) instanceof PropColumn column && column.hasCodes())) {
        return null;
      }
      read.add(column);
    }
    return List.copyOf(read);
  }

  List<PropColumn> incompleteColumns() {
    return Lists.newArrayList(
        Iterables.filter(Iterables.filter(columns, PropColumn.class), each -> !each.isComplete()));
  }
}
