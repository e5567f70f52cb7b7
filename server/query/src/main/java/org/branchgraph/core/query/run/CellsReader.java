package org.branchgraph.core.query.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.Cells;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.Null;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** Reads a column of props. */
final class CellsReader {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** A longer value is never {@linkplain #packed packed}, so its length fits a byte. */
  private static final int PACKED_BYTES_MAX = 255;

  private static final byte[] MATCHES_NOTHING = {-1, -1};

  private final byte[] kinds;
  private final byte[] numbers;
  private final byte[] offsets;
  private final byte[] data;
  private final byte[] itemOffsets;
  private final @Nullable CellsReader items;

  CellsReader(Cells cells) {
    kinds = cells.getKinds().toByteArray();
    numbers = cells.getNumbers().toByteArray();
    offsets = cells.getOffsets().toByteArray();
    data = cells.getData().toByteArray();
    itemOffsets = cells.getItemOffsets().toByteArray();
    items = cells.hasItems() ? new CellsReader(cells.getItems()) : null;
  }

  int size() {
    return kinds.length;
  }

  boolean isReal(int row) {
    return kinds[row] == Cells.Kind.REAL_VALUE;
  }

  double real(int row) {
    return Double.longBitsToDouble(bits(row));
  }

  private long bits(int row) {
    return (long) LONG.get(numbers, Long.BYTES * row);
  }

  private static int at(byte[] offsets, int row) {
    return (int) INT.get(offsets, Integer.BYTES * row);
  }

  Object value(int row, Meter meter) {
    return switch (kinds[row]) {
      case Cells.Kind.FLAG_VALUE -> bits(row) != 0;
      case Cells.Kind.INTEGER_VALUE -> Long.valueOf(bits(row));
      case Cells.Kind.REAL_VALUE -> Double.valueOf(real(row));
      case Cells.Kind.TEXT_VALUE -> new String(data, start(row), length(row), UTF_8);
      case Cells.Kind.DATA_VALUE -> ByteString.copyFrom(data, start(row), length(row));
      case Cells.Kind.LIST_VALUE -> list(at(itemOffsets, row), at(itemOffsets, row + 1), meter);
      default -> Null.NULL;
    };
  }

  private List<Object> list(int from, int to, Meter meter) {
    CellsReader all = Invariants.present(items, "the items of a list");
    long mark = meter.scratch().bytes();
    meter.allocateItems(to - from);
    meter.scratch().shrinkTo(mark);
    return IntStream.range(from, to).mapToObj(item -> all.value(item, meter)).toList();
  }

  private boolean hasData(int row) {
    return kinds[row] == Cells.Kind.TEXT_VALUE || kinds[row] == Cells.Kind.DATA_VALUE;
  }

  /** In its data or numbers. */
  private int start(int row) {
    return hasData(row) ? at(offsets, row) : numbers.length == 0 ? 0 : Long.BYTES * row;
  }

  private int length(int row) {
    return hasData(row)
        ? at(offsets, row + 1) - at(offsets, row)
        : kinds[row] == Cells.Kind.NULL_VALUE ? 0 : Long.BYTES;
  }

  /** Some cells of a row, each as its kind, length and bytes. */
  static byte[] packed(CellsReader[] columns, int[] some, int row) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    for (int index : some) {
      CellsReader column = columns[index];
      if (column.kinds[row] == Cells.Kind.LIST_VALUE || column.length(row) > PACKED_BYTES_MAX) {
        return MATCHES_NOTHING;
      }
      packed.write(column.kinds[row]);
      packed.write(column.length(row));
      packed.write(
          column.hasData(row) ? column.data : column.numbers,
          column.start(row),
          column.length(row));
    }
    return packed.toByteArray();
  }

  /**
   * Whether the row has the same cells as one that was {@linkplain #packed packed} at the offset.
   */
  static boolean matches(byte[] packed, int offset, CellsReader[] columns, int[] some, int row) {
    int at = offset;
    for (int index : some) {
      CellsReader column = columns[index];
      if (packed[at] != column.kinds[row]) {
        return false;
      }
      int from = at + 2;
      at = from + Byte.toUnsignedInt(packed[at + 1]);
      int start = column.start(row);
      byte[] bytes = column.hasData(row) ? column.data : column.numbers;
      if (!Arrays.equals(packed, from, at, bytes, start, start + column.length(row))) {
        return false;
      }
    }
    return true;
  }
}
