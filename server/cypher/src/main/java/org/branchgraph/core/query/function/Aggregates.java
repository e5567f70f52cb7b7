package org.branchgraph.core.query.function;

import static org.branchgraph.core.query.function.Signature.ANY;
import static org.branchgraph.core.query.function.Signature.NUMBER;
import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.math.Stats;
import com.google.common.math.StatsAccumulator;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Comparisons;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.query.value.Type;
import org.branchgraph.core.runtime.Invariants;

/** The table of aggregates. */
public final class Aggregates {
  /** The state of one aggregate in one group. */
  public interface Accumulator {
    /** Never with a null as the first argument. What it keeps, it pays for. */
    void add(List<Object> arguments, QueryMemory memory, Meter meter);

    /**
     * A cheaper {@link #add}, with any further argument as before. False if it has done nothing.
     */
    default boolean tryAddFloat(double value, QueryMemory memory) {
      return false;
    }

    /** It will get no more than so many values, and probably that many. */
    default void expect(int count) {}

    Object result(Meter meter);

    /** For a run that has begun on another node. */
    List<?> state();

    /** Takes in the state of another of its kind. */
    void merge(List<?> state, QueryMemory memory, Meter meter);
  }

  /**
   * @param ignoresRepeats whether a value counts the same however often it comes
   */
  public record Definition(
      Signature signature, boolean ignoresRepeats, Supplier<Accumulator> start) {}

  private static final Map<String, Definition> ALL = new HashMap<>();

  static {
    define("count", Type.INTEGER, List.of(ANY), false, Count::new);
    define("sum", Type.ANY, List.of(NUMBER), false, () -> new Sum(false));
    define("min", Type.ANY, List.of(ANY), true, () -> new Extreme(-1));
    define("max", Type.ANY, List.of(ANY), true, () -> new Extreme(1));
    define("collect", Type.LIST, List.of(ANY), false, Collect::new);
    define("avg", Type.FLOAT, List.of(NUMBER), false, () -> new Sum(true));
    define("stDev", Type.FLOAT, List.of(NUMBER), false, () -> new Deviation(true));
    define("stDevP", Type.FLOAT, List.of(NUMBER), false, () -> new Deviation(false));
    define(
        "percentileCont", Type.FLOAT, List.of(NUMBER, NUMBER), false, () -> new Percentile(true));
    define("percentileDisc", Type.ANY, List.of(NUMBER, NUMBER), false, () -> new Percentile(false));
  }

  private Aggregates() {}

  private static void define(
      String name,
      Type result,
      List<Set<Kind>> parameters,
      boolean ignoresRepeats,
      Supplier<Accumulator> start) {
    Signature signature =
        new Signature(name, result, parameters, parameters.size(), parameters.size());
    ALL.put(name.toLowerCase(Locale.ROOT), new Definition(signature, ignoresRepeats, start));
  }

  public static boolean isAggregate(Expr expr) {
    return expr instanceof Expr.Call call && ALL.containsKey(call.name());
  }

  public static Definition of(Expr.Call call) {
    return Invariants.present(ALL.get(call.name()), "an aggregate");
  }

  /** Whether its result shows the order of its rows. */
  public static boolean showsOrder(Expr.Call call) {
    return call.name().equals("collect");
  }

  public static boolean ignoresRepeats(Expr.Call call) {
    return call.distinct() || of(call).ignoresRepeats();
  }

  /** The different aggregates within these expressions. */
  public static List<Expr.Call> in(List<Expr> exprs) {
    Set<Expr.Call> found = new LinkedHashSet<>();
    for (Expr expr : exprs) {
      found.addAll(isAggregate(expr) ? List.of((Expr.Call) expr) : in(expr.children()));
    }
    return List.copyOf(found);
  }

  /** {@code count}. */
  public static final class Count implements Accumulator {
    private long count;

    @Override
    public void add(List<Object> arguments, QueryMemory memory, Meter meter) {
      count++;
    }

    @Override
    public boolean tryAddFloat(double value, QueryMemory memory) {
      count++;
      return true;
    }

    public void addRows(int more) {
      count += more;
    }

    @Override
    public List<Object> state() {
      return List.of(count);
    }

    @Override
    public void merge(List<?> state, QueryMemory memory, Meter meter) {
      count += (Long) state.getFirst();
    }

    @Override
    public Object result(Meter meter) {
      return count;
    }
  }

  /**
   * {@code sum} and {@code avg}. It is exact for integers. For floats it keeps what rounding has
   * lost, so that the result hardly ever depends on their order.
   */
  public static final class Sum implements Accumulator {
    private final boolean averages;
    private long integers;
    private long whole;
    private long overflows;
    private long floats;
    private double real;
    private double lost;

    private Sum(boolean averages) {
      this.averages = averages;
    }

    @Override
    public void add(List<Object> arguments, QueryMemory memory, Meter meter) {
      if (arguments.getFirst() instanceof Long more) {
        addInteger(more);
      } else {
        addFloat((Double) arguments.getFirst());
      }
    }

    @Override
    public boolean tryAddFloat(double value, QueryMemory memory) {
      addFloat(value);
      return true;
    }

    public void addInteger(long more) {
      long sum = whole + more;
      overflows += ((whole ^ sum) & (more ^ sum)) < 0 ? Long.signum(more) : 0;
      whole = sum;
      integers++;
    }

    public void addFloat(double more) {
      lost += roundingError(real, more);
      real += more;
      floats++;
    }

    /** {@link #addFloat} for the first so many. */
    public void addFloats(double[] values, int count) {
      double sum = real;
      double errors = lost;
      for (int i = 0; i < count; i++) {
        errors += roundingError(sum, values[i]);
        sum += values[i];
      }
      real = sum;
      lost = errors;
      floats += count;
    }

    /** Knuth's two-sum. */
    private static double roundingError(double one, double other) {
      double sum = one + other;
      double taken = sum - one;
      return (one - (sum - taken)) + (other - taken);
    }

    /** The sum of the integers comes first, so that a {@link Count} can take in a sum of counts. */
    @Override
    public List<Object> state() {
      return List.of(whole, integers, overflows, floats, real, lost);
    }

    @Override
    public void merge(List<?> state, QueryMemory memory, Meter meter) {
      addInteger((Long) state.get(0));
      integers += (Long) state.get(1) - 1;
      overflows += (Long) state.get(2);
      floats += (Long) state.get(3) - 1;
      addFloat((Double) state.get(4));
      lost += (Double) state.get(5);
    }

    @Override
    public Object result(Meter meter) {
      double all = real + (Double.isFinite(lost) ? lost : 0) + whole + overflows * 0x1p64;
      if (averages) {
        return integers + floats == 0 ? NULL : all / (integers + floats);
      } else if (floats > 0) {
        return all;
      } else if (overflows != 0) {
        throw new QueryError("the result of 'sum' does not fit in 64 bits");
      }
      return whole;
    }
  }

  private static final class Deviation implements Accumulator {
    private final StatsAccumulator statistics = new StatsAccumulator();
    private final boolean ofSample;

    Deviation(boolean ofSample) {
      this.ofSample = ofSample;
    }

    @Override
    public void add(List<Object> arguments, QueryMemory memory, Meter meter) {
      statistics.add(((Number) arguments.getFirst()).doubleValue());
    }

    @Override
    public boolean tryAddFloat(double value, QueryMemory memory) {
      statistics.add(value);
      return true;
    }

    @Override
    public List<Object> state() {
      return List.of(ByteString.copyFrom(statistics.snapshot().toByteArray()));
    }

    @Override
    public void merge(List<?> state, QueryMemory memory, Meter meter) {
      statistics.addAll(Stats.fromByteArray(((ByteString) state.getFirst()).toByteArray()));
    }

    @Override
    public Object result(Meter meter) {
      return statistics.count() < 2
          ? 0.0
          : ofSample
              ? statistics.sampleStandardDeviation()
              : statistics.populationStandardDeviation();
    }
  }

  /** {@code min} and {@code max}. */
  public static final class Extreme implements Accumulator {
    private final int sign;
    private Object best = NULL;
    private long bytes;

    private Extreme(int sign) {
      this.sign = sign;
    }

    @Override
    public boolean tryAddFloat(double value, QueryMemory memory) {
      return beats(value);
    }

    /** Whether it is certain that this number would change nothing. */
    public boolean beats(double number) {
      return best instanceof Number own && sign * own.doubleValue() > sign * number;
    }

    @Override
    public List<Object> state() {
      return List.of(best);
    }

    @Override
    public void merge(List<?> state, QueryMemory memory, Meter meter) {
      if (state.getFirst() != NULL) {
        add(List.of(state.getFirst()), memory, meter);
      }
    }

    @Override
    public void add(List<Object> arguments, QueryMemory memory, Meter meter) {
      if (best == NULL
          || Integer.signum(Comparisons.order(arguments.getFirst(), best, meter)) == sign) {
        best = arguments.getFirst();
        long weight = meter.weigh(best);
        memory.add(weight - bytes);
        bytes = weight;
      }
    }

    @Override
    public Object result(Meter meter) {
      return best;
    }
  }

  /** {@code collect}. Its state is its items. */
  public static final class Collect implements Accumulator {
    private final List<Object> items = new ArrayList<>();

    @Override
    public void add(List<Object> arguments, QueryMemory memory, Meter meter) {
      memory.add(meter.weigh(arguments));
      items.add(arguments.getFirst());
    }

    @Override
    public List<Object> state() {
      return items;
    }

    @Override
    public void merge(List<?> state, QueryMemory memory, Meter meter) {
      memory.add(meter.weigh(state));
      items.addAll(state);
    }

    @Override
    public Object result(Meter meter) {
      return items;
    }
  }
}
