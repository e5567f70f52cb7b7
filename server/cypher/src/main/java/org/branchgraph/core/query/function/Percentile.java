package org.branchgraph.core.query.function;

import static org.branchgraph.core.query.value.Null.NULL;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.value.Comparisons;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;

/** {@code percentileCont} and {@code percentileDisc}. It keeps 8 bytes for each value. */
final class Percentile implements Aggregates.Accumulator {
  private static final long[] NONE = {};
  private static final int FEW = 4;
  private static final int VALUES_PER_TICK = 16;
  private static final double EXACT_MAX = 0x1p53;

  private final boolean interpolates;
  private double share;
  private int expected;

  /** See {@link #rankOf}. */
  private long[] floats = NONE;

  private int floatCount;
  private long[] integers = NONE;
  private int integerCount;

  Percentile(boolean interpolates) {
    this.interpolates = interpolates;
  }

  /** A number that sorts as the float does, with NaN last. */
  private static long rankOf(double value) {
    return flipped(Double.doubleToLongBits(value));
  }

  private static double floatOf(long rank) {
    return Double.longBitsToDouble(flipped(rank));
  }

  private static long flipped(long bits) {
    return bits ^ (bits >> 63 >>> 1);
  }

  @Override
  public void add(List<Object> arguments, QueryMemory memory, Meter meter) {
    share = arguments.get(1) instanceof Number number ? number.doubleValue() : Double.NaN;
    if (!(share >= 0 && share <= 1)) {
      throw new QueryError("a percentile is a number from 0 to 1");
    }
    add(arguments.getFirst(), memory);
  }

  private void add(Object value, QueryMemory memory) {
    if (value instanceof Long integer) {
      integers = withRoom(integers, integerCount, memory);
      integers[integerCount++] = integer;
    } else {
      addFloat((Double) value, memory);
    }
  }

  private void addFloat(double value, QueryMemory memory) {
    if (floatCount == floats.length) {
      floats = withRoom(floats, floatCount, memory);
    }
    floats[floatCount++] = rankOf(value);
  }

  @Override
  public boolean tryAddFloat(double value, QueryMemory memory) {
    if (floatCount > 0) {
      addFloat(value, memory);
    }
    return floatCount > 0;
  }

  @Override
  public void expect(int count) {
    expected = count;
  }

  private long[] withRoom(long[] values, int count, QueryMemory memory) {
    if (count < values.length) {
      return values;
    }
    // A column with few values should not take the room of a full one.
    int length =
        count >= FEW && count < expected
            ? expected
            : Math.addExact(count, Math.max(FEW, count / 2));
    memory.add((long) Long.BYTES * length);
    long[] longer = Arrays.copyOf(values, length);
    memory.add((long) -Long.BYTES * count);
    return longer;
  }

  @Override
  public List<Object> state() {
    List<Object> values = new ArrayList<>(floatCount + integerCount);
    Arrays.stream(floats, 0, floatCount).forEach(rank -> values.add(floatOf(rank)));
    Arrays.stream(integers, 0, integerCount).forEach(values::add);
    return List.of(share, values);
  }

  @Override
  public void merge(List<?> state, QueryMemory memory, Meter meter) {
    List<?> more = (List<?>) state.getLast();
    share = more.isEmpty() ? share : (Double) state.getFirst();
    more.forEach(value -> add(value, memory));
  }

  @Override
  public Object result(Meter meter) {
    int count = floatCount + integerCount;
    if (count == 0) {
      return NULL;
    }
    long mark = meter.scratch().bytes();
    long[] ranks = floats;
    if (integerCount > 0) {
      meter.allocate((long) Long.BYTES * count);
      ranks = Arrays.copyOf(floats, count);
      for (int i = 0; i < integerCount; i++) {
        ranks[floatCount + i] = rankOf((double) integers[i]);
      }
    }
    Object result = interpolates ? between(ranks, count, meter) : nearest(ranks, count, meter);
    meter.scratch().shrinkTo(mark);
    return result;
  }

  private double between(long[] ranks, int count, Meter meter) {
    double position = share * (count - 1);
    double below = floatOf(select(ranks, count, (int) position, meter));
    long next = Long.MAX_VALUE;
    for (int i = (int) Math.ceil(position); i < count; i++) {
      next = Math.min(next, ranks[i]);
    }
    double above = floatOf(next);
    return below == above ? below : below + (above - below) * (position - Math.floor(position));
  }

  private Object nearest(long[] ranks, int count, Meter meter) {
    int index = Math.max(0, (int) Math.ceil(share * count) - 1);
    long rank = select(ranks, count, index, meter);
    double value = floatOf(rank);
    long[] alike =
        Arrays.stream(integers, 0, integerCount).filter(it -> (double) it == value).toArray();
    if (alike.length == 0) {
      return value;
    } else if (Math.abs(value) < EXACT_MAX) {
      return alike[0];
    }
    // Several integers round to this float, which may be among the values too.
    int place = index - (int) Arrays.stream(ranks, 0, count).filter(it -> it < rank).count();
    long copies = Arrays.stream(floats, 0, floatCount).filter(it -> it == rank).count();
    long less = LongStream.of(alike).filter(it -> Comparisons.order(it, value, meter) < 0).count();
    if (place >= less && place < less + copies) {
      return value;
    }
    return select(alike, alike.length, (int) (place < less ? place : place - copies), meter);
  }

  /** Quickselect: moves to the index what sorting would put there, with nothing less after it. */
  private static long select(long[] values, int count, int index, Meter meter) {
    // The middle as the pivot takes quadratic time for values that rise and then fall.
    RandomGenerator pivots = new SplittableRandom(index);
    int low = 0;
    int high = count - 1;
    while (low < high) {
      meter.tick(1 + (high - low) / VALUES_PER_TICK);
      long pivot = values[pivots.nextInt(low, high + 1)];
      int left = low;
      int right = high;
      while (left <= right) {
        while (values[left] < pivot) {
          left++;
        }
        while (values[right] > pivot) {
          right--;
        }
        if (left <= right) {
          long swapped = values[left];
          values[left++] = values[right];
          values[right--] = swapped;
        }
      }
      low = right < index ? left : low;
      high = index < left ? right : high;
    }
    return values[index];
  }
}
