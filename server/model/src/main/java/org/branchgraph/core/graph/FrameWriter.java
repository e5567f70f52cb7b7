package org.branchgraph.core.graph;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.branchgraph.api.Column;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Frame;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.net.Protos;

/** Gathers entities, or else links, into a {@link Frame}, straight from their records' bytes. */
public final class FrameWriter {
  private static final int VARINT_BITS = 7;
  private static final int VARINT_MASK = 0x7f;

  private final Predicate<String> wanted;
  private final Frame.Builder frame = Frame.newBuilder();
  private final Map<ByteString, Named> byName = new HashMap<>();
  private final List<Cells> columns = new ArrayList<>();

  /** The props of the last row, which the next most likely has too. */
  private final List<Named> recent = new ArrayList<>();

  /** Takes the props with the wanted names. */
  public FrameWriter(Predicate<String> wanted) {
    this.wanted = wanted;
  }

  /** From the records of an entity that {@link Messages#exists}. */
  public void addEntity(Page records) {
    Slice entity = Slice.of(Messages.entity(records));
    byte[] array = entity.array;
    int place = 0;
    for (int field = entity.from; field < entity.to; ) {
      int number = Encoder.number(array, field);
      if (number == Entity.PROPS_FIELD_NUMBER) {
        addProp(array, field, place++);
      }
      field = number == Entity.KEPT_FIELD_NUMBER ? field + 2 : Encoder.end(array, field);
    }
    PageCursor header = PageCursor.of(records);
    frame.addIdsBytes(text(header, header.idOffset()));
  }

  /** From a live outgoing record. */
  public void addLink(PageCursor record) {
    int place = 0;
    for (int at = record.keyEnd; at < record.valueEnd; at = Encoder.end(record.array, at)) {
      if (Encoder.number(record.array, at) == LinkProps.PROPS_FIELD_NUMBER) {
        addProp(record.array, at, place++);
      }
    }
    addLinkName(record);
  }

  /** From an outgoing record or its tombstone: a row without props. */
  public void addLinkName(PageCursor record) {
    int type = record.partOffset() + 1;
    int target = record.textEnd(type);
    frame
        .addIdsBytes(text(record, record.idOffset()))
        .addTypesBytes(text(record, type))
        .addTargetsBytes(text(record, target))
        .addKeysBytes(text(record, record.textEnd(target)));
  }

  public static ByteString linkType(PageCursor record) {
    return text(record, record.partOffset() + 1);
  }

  public Frame build() {
    columns.forEach(cells -> frame.addColumns(cells.build()));
    return frame.build();
  }

  private static ByteString text(PageCursor record, int at) {
    return unsafeWrap(record.array, at + Short.BYTES, record.textLength(at));
  }

  /** A stored {@link Prop} has a name and then a value, which has exactly one field. */
  private void addProp(byte[] array, int prop, int place) {
    int name = Encoder.start(array, prop);
    boolean hasName = Encoder.number(array, name) == Prop.NAME_FIELD_NUMBER;
    int value = hasName ? Encoder.end(array, name) : name;
    Named named = named(array, hasName ? Encoder.start(array, name) : name, value, place);
    if (named.isWanted) {
      int from = Encoder.start(array, value);
      named.cellsOf(Encoder.number(array, from)).add(array, from, Encoder.end(array, value));
    }
  }

  private Named named(byte[] array, int from, int to, int place) {
    if (place < recent.size() && recent.get(place).bytes.matches(array, from, to)) {
      return recent.get(place);
    }
    Named named = byName.computeIfAbsent(ByteString.copyFrom(array, from, to - from), Named::new);
    if (place < recent.size()) {
      recent.set(place, named);
    } else {
      recent.add(named);
    }
    return named;
  }

  /** A prop, with a column for each kind of value that it has had. */
  private final class Named {
    final ByteString name;
    final Slice bytes;
    final boolean isWanted;
    private final List<Cells> kinds = new ArrayList<>(1);

    Named(ByteString name) {
      this.name = name;
      bytes = Slice.of(name);
      isWanted = wanted.test(name.toStringUtf8());
    }

    Cells cellsOf(int kind) {
      for (Cells cells : kinds) {
        if (cells.kind == kind) {
          return cells;
        }
      }
      Cells cells = new Cells(name, kind);
      kinds.add(cells);
      columns.add(cells);
      return cells;
    }
  }

  /** The kind is the number of a field of {@link Value}. */
  private final class Cells {
    final int kind;
    private final Column.Builder column;
    private final IntArrayList rows = new IntArrayList();
    private final LongArrayList numbers = new LongArrayList();

    Cells(ByteString name, int kind) {
      this.kind = kind;
      column = Column.newBuilder().setNameBytes(name);
    }

    void add(byte[] array, int from, int to) {
      rows.add(frame.getIdsCount());
      switch (kind) {
        case Value.FLAG_FIELD_NUMBER -> numbers.add(varint(array, from + 1));
        case Value.INTEGER_FIELD_NUMBER ->
            numbers.add(CodedInputStream.decodeZigZag64(varint(array, from + 1)));
        case Value.REAL_FIELD_NUMBER ->
            numbers.add(Long.reverseBytes((long) Slice.LONG.get(array, from + 1)));
        case Value.TEXT_FIELD_NUMBER -> {
          int start = Encoder.start(array, from);
          column.addTextsBytes(unsafeWrap(array, start, Encoder.end(array, from) - start));
        }
        default ->
            column.addValues(Protos.parse(Value.parser(), unsafeWrap(array, from, to - from)));
      }
    }

    Column.Builder build() {
      ByteBuffer indexes = ByteBuffer.allocate(rows.size() * Integer.BYTES).order(LITTLE_ENDIAN);
      indexes.asIntBuffer().put(rows.elements(), 0, rows.size());
      column.setRows(unsafeWrap(indexes.array()));
      if (kind == Value.FLAG_FIELD_NUMBER) {
        byte[] flags = new byte[numbers.size()];
        for (int i = 0; i < flags.length; i++) {
          flags[i] = (byte) numbers.getLong(i);
        }
        return column.setFlags(unsafeWrap(flags));
      }
      ByteBuffer packed = ByteBuffer.allocate(numbers.size() * Long.BYTES).order(LITTLE_ENDIAN);
      packed.asLongBuffer().put(numbers.elements(), 0, numbers.size());
      ByteString bytes = unsafeWrap(packed.array());
      return kind == Value.REAL_FIELD_NUMBER ? column.setReals(bytes) : column.setIntegers(bytes);
    }
  }

  static long varint(byte[] array, int from) {
    long value = 0;
    for (int at = from, shift = 0; ; at++, shift += VARINT_BITS) {
      value |= (long) (array[at] & VARINT_MASK) << shift;
      if (array[at] >= 0) {
        return value;
      }
    }
  }
}
