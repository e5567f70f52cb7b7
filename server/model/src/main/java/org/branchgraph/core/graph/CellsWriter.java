package org.branchgraph.core.graph;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.Cells;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Value;
import org.jspecify.annotations.Nullable;

/** Makes one column of a batch, a row at a time. */
public final class CellsWriter {
  /** The most that a cell takes besides its text, with the room that arrays keep for growing. */
  public static final int BYTES_PER_CELL = 32;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final byte[] NONE = {};

  private final List<Datum> others = new ArrayList<>();
  private byte[] kinds;
  private int kindsPresent;
  private int count;
  private byte[] numbers = NONE;
  private byte[] offsets = NONE;
  private byte[] data = NONE;
  private int dataBytes;
  private byte[] itemOffsets = NONE;
  private @Nullable CellsWriter items;

  public CellsWriter(int expectedRows) {
    kinds = new byte[Math.max(1, expectedRows)];
  }

  public int size() {
    return count;
  }

  boolean hasValues() {
    return kindsPresent > 1 << Cells.Kind.NULL_VALUE;
  }

  /** Of its own texts and data. */
  public int dataBytes() {
    return dataBytes;
  }

  public void addNull() {
    end(Cells.Kind.NULL_VALUE);
  }

  public void addFlag(boolean flag) {
    addNumber(Cells.Kind.FLAG_VALUE, flag ? 1 : 0);
  }

  public void addInteger(long integer) {
    addNumber(Cells.Kind.INTEGER_VALUE, integer);
  }

  public void addReal(double real) {
    addNumber(Cells.Kind.REAL_VALUE, Double.doubleToRawLongBits(real));
  }

  public void addText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    addBytes(Cells.Kind.TEXT_VALUE, bytes, 0, bytes.length);
  }

  public void addData(ByteString bytes) {
    Slice slice = Slice.of(bytes);
    addBytes(Cells.Kind.DATA_VALUE, slice.array, slice.from, slice.to);
  }

  /** Takes the items of the next list, which {@link #endList} then adds. */
  public CellsWriter items() {
    if (items == null) {
      items = new CellsWriter(kinds.length);
      itemOffsets = new byte[Integer.BYTES * (kinds.length + 1)];
    }
    return items;
  }

  public void endList() {
    items();
    end(Cells.Kind.LIST_VALUE);
  }

  /** Returns what takes the value's data. */
  public Consumer<Datum> addOther() {
    end(Cells.Kind.OTHER_VALUE);
    return others::add;
  }

  /** Adds a stored {@link Value}. An empty one is null. */
  void addEncoded(byte[] array, int from, int to) {
    switch (from == to ? 0 : Encoder.number(array, from)) {
      case Value.REAL_FIELD_NUMBER ->
          addNumber(Cells.Kind.REAL_VALUE, (long) LONG.get(array, from + 1));
      case Value.INTEGER_FIELD_NUMBER ->
          addInteger(CodedInputStream.decodeZigZag64(FrameWriter.varint(array, from + 1)));
      case Value.FLAG_FIELD_NUMBER -> addFlag(array[from + 1] != 0);
      case Value.TEXT_FIELD_NUMBER ->
          addBytes(
              Cells.Kind.TEXT_VALUE, array, Encoder.start(array, from), Encoder.end(array, from));
      case Value.DATA_FIELD_NUMBER ->
          addBytes(
              Cells.Kind.DATA_VALUE, array, Encoder.start(array, from), Encoder.end(array, from));
      case Value.LIST_FIELD_NUMBER -> {
        int end = Encoder.end(array, from);
        for (int item = Encoder.start(array, from); item < end; item = Encoder.end(array, item)) {
          items().addEncoded(array, Encoder.start(array, item), Encoder.end(array, item));
        }
        endList();
      }
      default -> addNull();
    }
  }

  /** How many cells a stored {@link Value} takes besides its own. */
  static long itemsIn(byte[] array, int from, int to) {
    long items = 0;
    if (from < to && Encoder.number(array, from) == Value.LIST_FIELD_NUMBER) {
      int end = Encoder.end(array, from);
      for (int item = Encoder.start(array, from); item < end; item = Encoder.end(array, item)) {
        items += 1 + itemsIn(array, Encoder.start(array, item), Encoder.end(array, item));
      }
    }
    return items;
  }

  private void addNumber(int kind, long bits) {
    if (numbers.length == 0) {
      numbers = new byte[Long.BYTES * kinds.length];
    }
    LONG.set(numbers, Long.BYTES * count, bits);
    end(kind);
  }

  void addBytes(int kind, byte[] array, int from, int to) {
    if (offsets.length == 0) {
      offsets = new byte[Integer.BYTES * (kinds.length + 1)];
    }
    int end = Math.addExact(dataBytes, to - from);
    if (end > data.length) {
      data = Arrays.copyOf(data, Math.max(Math.max(end, 2 * dataBytes), Long.BYTES * kinds.length));
    }
    System.arraycopy(array, from, data, dataBytes, to - from);
    dataBytes = end;
    end(kind);
  }

  /** Ends a row, and leaves room for the next. */
  private void end(int kind) {
    kinds[count++] = (byte) kind;
    kindsPresent |= 1 << kind;
    if (offsets.length > 0) {
      INT.set(offsets, Integer.BYTES * count, dataBytes);
    }
    if (items != null) {
      INT.set(itemOffsets, Integer.BYTES * count, items.count);
    }
    if (count == kinds.length) {
      grow();
    }
  }

  private void grow() {
    kinds = Arrays.copyOf(kinds, 2 * count);
    numbers = grown(numbers, Long.BYTES * kinds.length);
    offsets = grown(offsets, Integer.BYTES * (kinds.length + 1));
    itemOffsets = grown(itemOffsets, Integer.BYTES * (kinds.length + 1));
  }

  private static byte[] grown(byte[] array, int length) {
    return array.length == 0 ? array : Arrays.copyOf(array, length);
  }

  /** It shares the arrays, so nothing may be added afterwards. */
  public Cells build() {
    Cells.Builder cells =
        Cells.newBuilder()
            .setKinds(first(kinds, count))
            .setKindsPresent(kindsPresent)
            .setNumbers(first(numbers, Long.BYTES * count))
            .setOffsets(first(offsets, Integer.BYTES * (count + 1)))
            .setData(first(data, dataBytes))
            .setItemOffsets(first(itemOffsets, Integer.BYTES * (count + 1)))
            .addAllOthers(others);
    return (items == null ? cells : cells.setItems(items.build())).build();
  }

  private static ByteString first(byte[] array, int length) {
    return array.length == 0 ? ByteString.EMPTY : unsafeWrap(array, 0, length);
  }
}
