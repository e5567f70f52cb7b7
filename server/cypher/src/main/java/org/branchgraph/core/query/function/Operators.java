package org.branchgraph.core.query.function;

import static org.branchgraph.core.query.function.Signature.ANY;
import static org.branchgraph.core.query.function.Signature.BOOLEAN;
import static org.branchgraph.core.query.function.Signature.LIST;
import static org.branchgraph.core.query.function.Signature.NUMBER;
import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.value.CalendarDuration;
import org.branchgraph.core.query.value.Comparisons;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Type;

/** Comparisons, logic and arithmetic. {@code AND} and {@code OR} are lazy, and so no calls. */
final class Operators {
  private static final Set<Kind> AMOUNT = Signature.either(NUMBER, Kind.DURATION);

  private Operators() {}

  static void defineIn(Functions table) {
    table.define("=", Type.BOOLEAN, List.of(ANY, ANY), Operators::equal);
    table.define(
        "<>",
        Type.BOOLEAN,
        List.of(ANY, ANY),
        it -> equal(it) instanceof Boolean same ? !same : NULL);
    comparison(table, "<", sign -> sign < 0);
    comparison(table, "<=", sign -> sign <= 0);
    comparison(table, ">", sign -> sign > 0);
    comparison(table, ">=", sign -> sign >= 0);
    table.define("IN", Type.BOOLEAN, List.of(ANY, LIST), Operators::in).seeingNulls();
    table.define("IS NULL", Type.BOOLEAN, ANY, it -> it.get(0) == NULL).seeingNulls();
    table.define("IS NOT NULL", Type.BOOLEAN, ANY, it -> it.get(0) != NULL).seeingNulls();
    table.define("NOT", Type.BOOLEAN, BOOLEAN, it -> it.get(0).equals(false));
    table.define(
        "XOR", Type.BOOLEAN, List.of(BOOLEAN, BOOLEAN), it -> !it.get(0).equals(it.get(1)));
    table
        .define(
            "coalesce",
            Type.ANY,
            ANY,
            it -> it.all().stream().filter(value -> value != NULL).findFirst().orElse(NULL))
        .taking(1, Integer.MAX_VALUE)
        .seeingNulls();
    table
        .define(
            "nullIf", Type.ANY, List.of(ANY, ANY), it -> equal(it).equals(true) ? NULL : it.get(0))
        .seeingNulls();

    Set<Kind> joinable = EnumSet.of(Kind.STRING, Kind.LIST);
    table.define("+", Type.ANY, List.of(ANY, ANY), Operators::plus);
    table.define("||", Type.ANY, List.of(joinable, joinable), Operators::plus);
    arithmetic(
        table,
        "-",
        List.of(EnumSet.copyOf(Sets.union(AMOUNT, Signature.TEMPORAL)), AMOUNT),
        Math::subtractExact,
        (left, right) -> left - right);
    arithmetic(
        table, "*", List.of(AMOUNT, AMOUNT), Math::multiplyExact, (left, right) -> left * right);
    arithmetic(
        table,
        "/",
        List.of(AMOUNT, NUMBER),
        (left, right) -> Math.divideExact(left, divisor(right)),
        (left, right) -> left / right);
    arithmetic(
        table,
        "%",
        List.of(NUMBER, NUMBER),
        (left, right) -> left % divisor(right),
        (left, right) -> left % right);
    table.define(
        "^", Type.FLOAT, List.of(NUMBER, NUMBER), it -> StrictMath.pow(it.real(0), it.real(1)));
    table.define("unary +", Type.ANY, NUMBER, it -> it.get(0));
    table.define("unary -", Type.ANY, AMOUNT, it -> negated(it.get(0)));
  }

  private static Object negated(Object amount) {
    return switch (amount) {
      case Long whole -> Math.negateExact(whole);
      case Double real -> -real;
      default -> ((CalendarDuration) amount).negated();
    };
  }

  private static Object equal(Arguments it) {
    return Comparisons.equal(it.get(0), it.get(1), it.meter());
  }

  private static void comparison(Functions table, String name, IntPredicate test) {
    table.define(
        name,
        Type.BOOLEAN,
        List.of(ANY, ANY),
        it -> Comparisons.compare(it.get(0), it.get(1), test, it.meter()));
  }

  private static Object in(Arguments it) {
    if (it.get(1) == NULL) {
      return NULL;
    }
    Object found = false;
    for (Object item : it.list(1)) {
      Object same = Comparisons.equal(it.get(0), item, it.meter());
      if (same.equals(true)) {
        return true;
      }
      found = same == NULL ? NULL : found;
    }
    return found;
  }

  private static void arithmetic(
      Functions table,
      String name,
      List<Set<Kind>> operands,
      LongBinaryOperator exact,
      DoubleBinaryOperator real) {
    table.define(
        name,
        Type.ANY,
        operands,
        it ->
            it.get(0) instanceof Number && it.get(1) instanceof Number
                ? calculate(it, exact, real)
                : withDuration(name, it));
  }

  private static Object withDuration(String operator, Arguments it) {
    return TemporalFunctions.checked(() -> Durations.calculate(it.get(0), operator, it.get(1)));
  }

  private static Object calculate(
      Arguments it, LongBinaryOperator exact, DoubleBinaryOperator real) {
    if (it.get(0) instanceof Long left && it.get(1) instanceof Long right) {
      return exact.applyAsLong(left, right);
    }
    return real.applyAsDouble(it.real(0), it.real(1));
  }

  private static long divisor(long value) {
    if (value == 0) {
      throw new QueryError("an integer cannot be divided by zero");
    }
    return value;
  }

  private static Object plus(Arguments it) {
    Object left = it.get(0);
    Object right = it.get(1);
    if (left instanceof Number && right instanceof Number) {
      return calculate(it, Math::addExact, Double::sum);
    } else if (left instanceof List || right instanceof List) {
      List<?> first = left instanceof List<?> list ? list : List.of(left);
      List<?> second = right instanceof List<?> list ? list : List.of(right);
      it.meter().allocateItems((long) first.size() + second.size());
      List<Object> joined = new ArrayList<>(first);
      joined.addAll(second);
      return joined;
    } else if (Kind.of(left).isOfTime() || Kind.of(right).isOfTime()) {
      // Props hold dates as text, so to join a string here would hide a forgotten date().
      return withDuration("+", it);
    } else if ((left instanceof String || right instanceof String)
        && Conversions.text(left) instanceof String first
        && Conversions.text(right) instanceof String second) {
      it.meter().allocateChars((long) first.length() + second.length());
      return first + second;
    }
    throw new QueryError(
        Kind.of(left).noun() + " and " + Kind.of(right).noun() + " cannot be added");
  }
}
