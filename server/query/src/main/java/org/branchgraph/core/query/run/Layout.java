package org.branchgraph.core.query.run;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Names;

/**
 * What the columns of some rows hold: variables, and after a grouping also the expressions that it
 * has evaluated. A later column hides an earlier one. Immutable.
 */
final class Layout {
  static final Layout EMPTY = new Layout(List.of());

  private static final Expr HIDDEN = new Expr.Variable(Names.hidden(""), Position.START);

  private final List<Expr> columns;
  private final boolean hasComputed;

  private Layout(List<Expr> columns) {
    this.columns = columns;
    hasComputed = !columns.stream().allMatch(Expr.Variable.class::isInstance);
  }

  int width() {
    return columns.size();
  }

  /** Negative if no column holds it. */
  int find(Expr expr) {
    return hasComputed || expr instanceof Expr.Variable ? columns.lastIndexOf(expr) : -1;
  }

  int slot(String variable) {
    int slot = find(new Expr.Variable(variable, Position.START));
    if (slot < 0) {
      throw new QueryError(
          "the variable " + QueryError.quote(variable) + " is not known yet where it is used");
    }
    return slot;
  }

  int[] slots(List<String> variables) {
    return variables.stream().mapToInt(this::slot).toArray();
  }

  Set<String> variables() {
    Set<String> names = new LinkedHashSet<>();
    Iterables.filter(columns, Expr.Variable.class).forEach(variable -> names.add(variable.name()));
    names.removeIf(Names::isHidden);
    return names;
  }

  Layout with(String... variables) {
    return with(List.of(variables));
  }

  /** An expression that used an earlier variable of the same name now means something else. */
  Layout with(List<String> variables) {
    List<Expr> wider = new ArrayList<>(columns);
    if (hasComputed) {
      List<String> shadowing =
          variables.stream()
              .filter(name -> find(new Expr.Variable(name, Position.START)) >= 0)
              .toList();
      wider.replaceAll(
          column ->
              column instanceof Expr.Variable
                      || Aggregates.isAggregate(column)
                      || Collections.disjoint(Names.in(column), shadowing)
                  ? column
                  : HIDDEN);
    }
    variables.forEach(name -> wider.add(new Expr.Variable(name, Position.START)));
    return new Layout(wider);
  }

  Layout withComputed(List<? extends Expr> exprs) {
    List<Expr> wider = new ArrayList<>(columns);
    wider.addAll(exprs);
    return new Layout(wider);
  }

  /** The same columns, for a scope in which only the variables keep their meaning. */
  Layout onlyVariables() {
    return hasComputed
        ? new Layout(
            columns.stream()
                .map(column -> column instanceof Expr.Variable ? column : HIDDEN)
                .toList())
        : this;
  }

  /** As {@link #with}, for the variable of a loop: it hides what was computed from its name. */
  Layout withLocal(String variable) {
    List<Expr> wider = new ArrayList<>(columns);
    wider.replaceAll(
        column ->
            column instanceof Expr.Variable
                    || Aggregates.isAggregate(column)
                    || !Names.in(column).contains(variable)
                ? column
                : HIDDEN);
    wider.add(new Expr.Variable(variable, Position.START));
    return new Layout(wider);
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
