package org.branchgraph.core.query.run;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.table.PropColumn;
import org.jspecify.annotations.Nullable;

/**
 * Tests a condition on a batch of a table's rows. Its formula has the last word. The other sieves
 * only spare calls of it: where few values repeat, and where a number is clearly above or below a
 * bound.
 */
interface Sieve {
  Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");

  /** Moves the rows that pass to the front, and returns how many they are. */
  int narrow(int[] rows, int count);

  static Sieve rowByRow(IntPredicate holds) {
    return (rows, count) -> {
      int passed = 0;
      for (int i = 0; i < count; i++) {
        if (holds.test(rows[i])) {
          rows[passed++] = rows[i];
        }
      }
      return passed;
    };
  }

  /** Null if the condition has to be tested for each row. */
  static @Nullable Sieve quick(Expr condition, IntPredicate holds, TableRows table) {
    List<PropColumn> coded = table.codedColumnsOf(List.of(condition));
    if (coded != null && coded.size() == 1 && coded.getFirst().codeCount() == 1) {
      return (rows, count) -> count > 0 && holds.test(rows[0]) ? count : 0;
    } else if (condition instanceof Expr.Call call && COMPARISONS.contains(call.name())) {
      for (List<Expr> sides : List.of(call.arguments(), call.arguments().reversed())) {
        if (sides.getLast() instanceof Expr.Literal(Number bound, Position _)
            && table.numbersOf(sides.getFirst()) instanceof PropColumn column) {
          return byNumber(column, bound.doubleValue(), new Verdicts(2, holds));
        } else if (sides.getLast() instanceof Expr.Literal(String text, Position _)
            && call.name().equals("=")
            && table.columnOf(sides.getFirst()) instanceof PropColumn column
            && column.isComplete()) {
          return rowByRow(column.equalTo(text).and(holds));
        }
      }
    }
    return coded != null && coded.size() == 1
        ? byCode(coded.getFirst(), new Verdicts(coded.getFirst().codeCount(), holds))
        : null;
  }

  private static Sieve byCode(PropColumn column, Verdicts verdicts) {
    return (rows, count) -> {
      int passed = 0;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        rows[passed] = row;
        passed += verdicts.of(column.code(row), row);
      }
      return passed;
    };
  }

  private static Sieve byNumber(PropColumn column, double bound, Verdicts verdicts) {
    Verdicts onTheBound = new Verdicts(3, verdicts.holds);
    return (rows, count) -> {
      int passed = 0;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        rows[passed] = row;
        double number = column.number(row);
        double excess = number - bound;
        // The sign is taken without a branch, which would be mispredicted for every other row.
        passed +=
            Math.abs(excess) > 0
                ? verdicts.of((int) (Double.doubleToRawLongBits(excess) >>> 63), row)
                : onTheBound.of(number == bound ? 0 : column.isMissing(row) ? 1 : 2, row);
      }
      return passed;
    };
  }

  /** Asks the formula about one row of each class of rows that must fare alike. */
  final class Verdicts {
    private static final byte UNKNOWN = -1;

    private final byte[] known;
    private final IntPredicate holds;

    Verdicts(int classes, IntPredicate holds) {
      known = new byte[classes];
      Arrays.fill(known, UNKNOWN);
      this.holds = holds;
    }

    /** 1 if the row passes, and else 0. */
    int of(int rowClass, int row) {
      if (known[rowClass] == UNKNOWN) {
        known[rowClass] = (byte) (holds.test(row) ? 1 : 0);
      }
      return known[rowClass];
    }
  }
}
