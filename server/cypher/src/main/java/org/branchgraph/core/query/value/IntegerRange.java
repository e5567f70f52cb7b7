package org.branchgraph.core.query.value;

import java.math.BigInteger;
import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import org.branchgraph.core.query.error.QueryError;

/** The list that {@code range()} gives, which takes no room. */
public final class IntegerRange extends AbstractList<Object> implements RandomAccess {
  private final long first;
  private final long step;
  private final int size;

  public IntegerRange(long first, long last, long step) {
    if (step == 0) {
      throw new QueryError("the step of a range cannot be 0");
    }
    boolean empty = step > 0 ? first > last : first < last;
    BigInteger steps =
        BigInteger.valueOf(last)
            .subtract(BigInteger.valueOf(first))
            .divide(BigInteger.valueOf(step));
    if (!empty && steps.compareTo(BigInteger.valueOf(Integer.MAX_VALUE)) >= 0) {
      throw new QueryError("a range may have " + Integer.MAX_VALUE + " items at most");
    }
    this.first = first;
    this.step = step;
    size = empty ? 0 : steps.intValue() + 1;
  }

  @Override
  public Object get(int index) {
    return first + Objects.checkIndex(index, size) * step;
  }

  @Override
  public int size() {
    return size;
  }
}
