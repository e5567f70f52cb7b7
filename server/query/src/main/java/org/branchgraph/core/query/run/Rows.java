package org.branchgraph.core.query.run;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rows that are made as they are asked for. */
public interface Rows {
  int BATCH_ROWS_MAX = 1024;

  /** A batch ends once so many bytes have been made for it. */
  int BATCH_BYTES_MAX = 1 << 20;

  /** The next batch, which is empty only at the end. Nobody changes its rows. */
  List<Object[]> next();

  static Rows of(Object[] only) {
    Iterator<Object[]> row = Iterators.singletonIterator(only);
    return () -> row.hasNext() ? List.<Object[]>of(row.next()) : List.of();
  }

  /** They are all made at the first request. */
  static Rows all(Supplier<Collection<Object[]>> work) {
    return new Buffered(work);
  }

  default Iterator<Object[]> iterator() {
    return new AbstractIterator<>() {
      private Iterator<Object[]> batch = Collections.emptyIterator();

      @Override
      protected Object @Nullable [] computeNext() {
        if (!batch.hasNext()) {
          batch = Rows.this.next().iterator();
        }
        return batch.hasNext() ? batch.next() : endOfData();
      }
    };
  }

  static Object[] append(Object[] row, Object... values) {
    Object[] longer = Arrays.copyOf(row, row.length + values.length);
    System.arraycopy(values, 0, longer, row.length, values.length);
    return longer;
  }
}
