package org.branchgraph.core.query.run;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.VariableNames;
import org.jspecify.annotations.Nullable;

/**
 * What the columns of some rows hold: variables, and after a grouping also the expressions that it
 * has evaluated. A later column hides an earlier one. Immutable, and shared with wider layouts.
 */
final class RowLayout {
  static final RowLayout EMPTY = new RowLayout(null, false, 0);

  private record Column(Expr content, int slot, @Nullable Column previous) {}

  private final @Nullable Column last;

  /** Whether any column but a variable's can be found. */
  private final boolean hasComputed;

  private final int firstOfScope;

  private RowLayout(@Nullable Column last, boolean hasComputed, int firstOfScope) {
    this.last = last;
    this.hasComputed = hasComputed;
    this.firstOfScope = firstOfScope;
  }

  int width() {
    return last == null ? 0 : last.slot() + 1;
  }

  /** Negative if no column holds it. */
  int find(Expr expr) {
    boolean isVariable = expr instanceof Expr.Variable;
    if (!isVariable && !hasComputed) {
      return -1;
    }

    for (Column column = last;
        column != null && (isVariable || column.slot() >= firstOfScope);
        column = column.previous()) {
      if (column.content().equals(expr)) {
        return column.slot();
      }
    }
    return -1;
  }

  int slot(String variable) {
    int slot = find(new Expr.Variable(variable, Position.START));
    if (slot < 0) {
      throw unknown(variable);
    }
    return slot;
  }

  /** For what the checks allow, but no order of the steps provides. */
  static QueryError unknown(String variable) {
    return new QueryError(
        "the variable " + QueryError.quote(variable) + " has no value where it is used");
  }

  int[] slots(List<String> variables) {
    return variables.stream().mapToInt(this::slot).toArray();
  }

  /** Those that the user has named. */
  Set<String> variables() {
    Set<String> names = new LinkedHashSet<>();
    for (Column column = last; column != null; column = column.previous()) {
      if (column.content() instanceof Expr.Variable variable
          && !VariableNames.isHidden(variable.name())) {
        names.add(variable.name());
      }
    }
    return names;
  }

  /** The expressions other than variables that {@link #find} finds. */
  List<Expr> computed() {
    List<Expr> found = new ArrayList<>();
    for (Column column = last; hasComputed && column != null; column = column.previous()) {
      if (!(column.content() instanceof Expr.Variable) && find(column.content()) == column.slot()) {
        found.add(column.content());
      }
    }
    return found;
  }

  RowLayout with(String... variables) {
    return with(List.of(variables));
  }

  RowLayout with(List<String> variables) {
    return new RowLayout(
        append(Lists.transform(variables, name -> new Expr.Variable(name, Position.START))),
        hasComputed,
        firstOfScope);
  }

  RowLayout withComputed(List<? extends Expr> exprs) {
    return new RowLayout(append(exprs), hasComputed || !exprs.isEmpty(), firstOfScope);
  }

  private @Nullable Column append(List<? extends Expr> contents) {
    Column column = last;
    int slot = width();
    for (Expr content : contents) {
      column = new Column(content, slot++, column);
    }
    return column;
  }

  /** The same columns, for an inner query, in which only the variables keep their meaning. */
  RowLayout onlyVariables() {
    return new RowLayout(last, false, width());
  }

  /** The first row, followed by these columns of the second. */
  static Object[] join(Object[] prefix, Object[] row, int[] slots) {
    Object[] joined = Arrays.copyOf(prefix, prefix.length + slots.length);
    for (int i = 0; i < slots.length; i++) {
      joined[prefix.length + i] = row[slots[i]];
    }
    return joined;
  }
}
