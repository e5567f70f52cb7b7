package org.branchgraph.core.query.table;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.PackedLists;
import org.jspecify.annotations.Nullable;

/** Makes a column of encoded values. */
final class ColumnWriter {
  /** More than any type takes. Larger values would crowd out whole columns of numbers. */
  private static final int VALUE_BYTES_MAX = Limits.NAME_BYTES_MAX + 8;

  private static final int CODES_MAX = 4096;
  private static final long EXACT_MAX = 1L << 53;

  /** No value is encoded in this way. */
  private static final ByteString LEFT_OUT = ByteString.copyFrom(new byte[1]);

  /** Each different value while there are codes, and then each row's. */
  private Texts values = new Texts();

  private final IntArrayList codes = new IntArrayList();
  private @Nullable Object2IntMap<ByteString> known = new Object2IntOpenHashMap<>();

  /** An empty value is a missing one. */
  void add(ByteString given) {
    ByteString value = given.size() > VALUE_BYTES_MAX ? LEFT_OUT : given;
    if (known == null) {
      values.add(value);
      return;
    }
    int code = known.getOrDefault(value, values.size());
    codes.add(code);
    if (code == values.size()) {
      // A copy, since the value would keep its whole page.
      known.put(ByteString.copyFrom(value.asReadOnlyByteBuffer()), code);
      values.add(value);
      if (code == CODES_MAX) {
        dropCodes();
      }
    }
  }

  private void dropCodes() {
    Texts distinct = values;
    values = new Texts();
    codes.forEach(code -> values.add(distinct.get(code)));
    codes.clear();
    known = null;
  }

  long bytes() {
    return values.bytes()
        + (long) Double.BYTES * values.size()
        + (long) Integer.BYTES * codes.size();
  }

  PropColumn build() {
    byte[] kinds = new byte[values.size()];
    double[] numbers = new double[kinds.length];
    for (int i = 0; i < kinds.length; i++) {
      numbers[i] = Double.NaN;
      ByteString encoded = values.get(i);
      if (encoded.equals(LEFT_OUT)) {
        kinds[i] = PropColumn.LEFT_OUT;
      } else if (!encoded.isEmpty()) {
        Value value = PackedLists.decode(encoded);
        long whole = value.getInteger();
        boolean fits = value.hasInteger() && -EXACT_MAX <= whole && whole <= EXACT_MAX;
        kinds[i] =
            fits ? PropColumn.INTEGER : value.hasReal() ? PropColumn.FLOAT : PropColumn.ENCODED;
        numbers[i] = fits ? (double) whole : value.getReal();
      }
    }
    return new PropColumn(known == null ? null : narrowCodes(), kinds, numbers, values);
  }

  private char[] narrowCodes() {
    char[] narrow = new char[codes.size()];
    for (int row = 0; row < narrow.length; row++) {
      narrow[row] = (char) codes.getInt(row);
    }
    return narrow;
  }
}
