package org.branchgraph.core.query.run;

import static org.branchgraph.core.query.value.Null.NULL;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Signature;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;

/** An expression that is ready to be evaluated on rows of one layout. */
final class Formula implements Prefetch {
  private final Function<Object[], Object> evaluator;
  private final Prefetch prefetch;
  private final Meter meter;
  private final Position at;

  /** Whether its value exists before it is evaluated, and so is paid for. */
  private final boolean isGiven;

  Formula(
      Function<Object[], Object> evaluator,
      Prefetch prefetch,
      Meter meter,
      Position at,
      boolean isGiven) {
    this.evaluator = evaluator;
    this.prefetch = prefetch;
    this.meter = meter;
    this.at = at;
    this.isGiven = isGiven;
  }

  @Override
  public void forRows(List<Object[]> rows) {
    prefetch.forRows(rows);
  }

  Formula then(UnaryOperator<Object> change) {
    return new Formula(evaluator.andThen(change), prefetch, meter, at, isGiven);
  }

  Position at() {
    return at;
  }

  /** For a value that the caller drops at once, or pays for. */
  Object on(Object[] row) {
    long mark = meter.scratch().bytes();
    try {
      return evaluator.apply(row);
    } catch (QueryError error) {
      throw error.at(at);
    } finally {
      meter.scratch().shrinkTo(mark);
    }
  }

  /** Refuses a value of another kind. Null passes. */
  Object on(Object[] row, Set<Kind> wanted, String subject) {
    Object value = on(row);
    if (value != NULL && !wanted.contains(Kind.of(value))) {
      throw Kind.of(value).refusedBy(subject, wanted).at(at);
    }
    return value;
  }

  /** For a value that is kept as long as the memory. */
  Object keptIn(QueryMemory memory, Object[] row) {
    Object value = on(row);
    try {
      memory.add(isGiven ? 0 : meter.weigh(value));
    } catch (QueryError error) {
      throw error.at(at);
    }
    return value;
  }

  boolean holds(Object[] row) {
    return on(row, Signature.BOOLEAN, "a condition").equals(true);
  }

  static Object[] keptIn(QueryMemory memory, Object[] row, List<Formula> formulas) {
    Object[] values = new Object[formulas.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = formulas.get(i).keptIn(memory, row);
    }
    return values;
  }
}
