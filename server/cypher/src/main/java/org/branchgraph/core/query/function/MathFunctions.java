package org.branchgraph.core.query.function;

import static org.branchgraph.core.query.function.Signature.INTEGER;
import static org.branchgraph.core.query.function.Signature.NUMBER;
import static org.branchgraph.core.query.function.Signature.STRING;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.value.Type;

/** Functions of numbers. They use {@link StrictMath}, so that every node gives the same digits. */
final class MathFunctions {
  /** No double has more digits after the point that count. */
  private static final int PLACES_MAX = 400;

  private MathFunctions() {}

  static void defineIn(Functions table) {
    real(table, "ceil", StrictMath::ceil);
    real(table, "floor", StrictMath::floor);
    real(table, "sqrt", StrictMath::sqrt);
    real(table, "exp", StrictMath::exp);
    real(table, "log", StrictMath::log);
    real(table, "log10", StrictMath::log10);
    real(table, "sin", StrictMath::sin);
    real(table, "cos", StrictMath::cos);
    real(table, "tan", StrictMath::tan);
    real(table, "cot", angle -> 1 / StrictMath.tan(angle));
    real(table, "asin", StrictMath::asin);
    real(table, "acos", StrictMath::acos);
    real(table, "atan", StrictMath::atan);
    real(table, "haversin", angle -> (1 - StrictMath.cos(angle)) / 2);
    real(table, "degrees", StrictMath::toDegrees);
    real(table, "radians", StrictMath::toRadians);
    table.define(
        "atan2",
        Type.FLOAT,
        List.of(NUMBER, NUMBER),
        it -> StrictMath.atan2(it.real(0), it.real(1)));
    table.define(
        "abs",
        Type.ANY,
        NUMBER,
        it ->
            it.get(0) instanceof Long whole
                ? (Object) Math.absExact(whole)
                : (Object) Math.abs(it.real(0)));
    table.define("sign", Type.INTEGER, NUMBER, it -> (long) Math.signum(it.real(0)));
    table
        .define("round", Type.FLOAT, List.of(NUMBER, INTEGER, STRING), MathFunctions::round)
        .taking(1, 3);
    table.define("isNaN", Type.BOOLEAN, NUMBER, it -> Double.isNaN(it.real(0)));
    table.define("pi", Type.FLOAT, List.of(), _ -> Math.PI);
    table.define("e", Type.FLOAT, List.of(), _ -> Math.E);
    table
        .define("rand", Type.FLOAT, List.of(), it -> it.environment().random().nextDouble())
        .varying();
  }

  private static void real(Functions table, String name, DoubleUnaryOperator function) {
    table.define(name, Type.FLOAT, NUMBER, it -> function.applyAsDouble(it.real(0)));
  }

  /** Without a mode, a tie goes up if it is rounded to a whole number, and else away from zero. */
  private static Object round(Arguments it) {
    double value = it.real(0);
    long places = it.has(1) ? it.integer(1) : 0;
    if (places < 0) {
      throw new QueryError("the precision of 'round' cannot be negative");
    } else if (!Double.isFinite(value)) {
      return value;
    }
    RoundingMode usual = places == 0 && value < 0 ? RoundingMode.HALF_DOWN : RoundingMode.HALF_UP;
    it.meter().tick(10);
    return BigDecimal.valueOf(value)
        .setScale((int) Math.min(places, PLACES_MAX), it.has(2) ? mode(it.text(2)) : usual)
        .doubleValue();
  }

  private static RoundingMode mode(String name) {
    Set<RoundingMode> modes = EnumSet.complementOf(EnumSet.of(RoundingMode.UNNECESSARY));
    return modes.stream()
        .filter(mode -> mode.name().equals(name))
        .findAny()
        .orElseThrow(() -> new QueryError("the mode of 'round' is one of " + modes));
  }
}
