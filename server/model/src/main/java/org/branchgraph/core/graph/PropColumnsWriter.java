package org.branchgraph.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.CellBatch;
import org.branchgraph.api.Cells;
import org.branchgraph.api.Prop;
import org.branchgraph.api.PropScan;
import org.branchgraph.core.runtime.Deadline;
import org.jspecify.annotations.Nullable;

/**
 * Lays a branch's own records over those that it inherits, and gathers the entities into the
 * batches of a {@link PropScan}, straight from their bytes. One thread uses it at a time.
 */
public final class PropColumnsWriter {
  /** About what it holds for small entities, with its pages and a batch or two that wait. */
  private static final int HELD_BYTES = 4 << 20;

  /** So much of that is for the present entity. */
  private static final int ENTITY_BYTES = 512 << 10;

  /** With its name, its writer and the message that it becomes. */
  private static final int BYTES_PER_COLUMN = 640;

  /** A smaller header's props fit into {@link #ENTITY_BYTES}, however many they are. */
  private static final int SMALL_HEADER_BYTES = 2048;

  /** Its page, a column whose arrays double, and the reply. */
  private static final int VALUE_COPIES = 3;

  private static final int CELLS_MAX = 1 << 16;
  private static final int BYTES_MAX = 1 << 20;
  private static final byte[] NONE = {};

  /** A prop, and where the value of the present entity lies. */
  private static final class Column {
    final byte[] name;
    CellsWriter cells = new CellsWriter(0);
    byte[] array = NONE;
    int from;
    int to;
    boolean isInherited;

    Column(byte[] name) {
      this.name = name;
    }
  }

  private final PropScan scan;
  private final byte @Nullable [] type;
  private final List<Column> columns = new ArrayList<>();
  private final Map<ByteString, Column> byName = new HashMap<>();
  private CellsWriter ids = new CellsWriter(0);
  private long bytes;

  /** The page with the header of the present entity, whose records may go on in the next pages. */
  private byte[] header = NONE;

  private int idFrom;
  private int idTo;

  /** The branch has deleted the present entity and created it again, so nothing is inherited. */
  private boolean isReplacement;

  /** What the present entity will take, as far as it has been read. */
  private long entityWeight;

  private long neededWeight;
  private long coveredWeight = ENTITY_BYTES;

  public PropColumnsWriter(PropScan scan) {
    this.scan = scan;
    type = scan.hasType() ? scan.getTypeBytes().toByteArray() : null;
    scan.getPropsList().asByteStringList().forEach(this::addColumn);
  }

  /** Call it before each step, which stops at an entity that needs more than was drawn here. */
  public void drawMemory(Deadline deadline) {
    if (neededWeight > coveredWeight) {
      coveredWeight = neededWeight + neededWeight / 8;
    }
    deadline.account().cover(HELD_BYTES - ENTITY_BYTES + coveredWeight, deadline);
  }

  private boolean lacksMemoryFor(long weight) {
    neededWeight = Math.max(neededWeight, weight);
    return weight > coveredWeight;
  }

  private Column addColumn(ByteString name) {
    Column column = new Column(name.toByteArray());
    columns.add(column);
    byName.put(ByteString.copyFrom(column.name), column);
    return column;
  }

  /** The live records of a page that matter to such a scan, with only its props in the headers. */
  public static void copyWhatItReads(PropScan scan, Page page, PageWriter copy) {
    Set<String> props = Set.copyOf(scan.getPropsList());
    for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
      if (!record.isLive() || !matters(scan, props, record)) {
        continue;
      } else if (record.part() == Part.PROP || !scan.getOnlyProps()) {
        copy.add(record);
        continue;
      }
      PackedHeader whole = Records.packedHeader(record.value());
      PackedHeader.Builder wanted = PackedHeader.newBuilder().setTypeBytes(whole.getTypeBytes());
      for (PackedProp prop : whole.getPropsList()) {
        if (props.contains(prop.getName())) {
          wanted.addProps(prop);
        }
      }
      copy.add(Records.of(record.key(), wanted.build()));
    }
  }

  /** Whether the record may change the result of a scan of these props. */
  public static boolean matters(PropScan scan, Set<String> props, PageCursor record) {
    return record.part() == Part.HEADER
        || (record.part() == Part.PROP
            && (!scan.getOnlyProps() || props.contains(Keys.rest(record.key()).getFirst())));
  }

  /**
   * Moves both cursors on, up to a key, and says whether it got there. If not, take the batch, draw
   * memory, and call it again.
   *
   * @param inherited has no tombstones
   * @param end empty for the end of both
   */
  public boolean add(PageCursor own, PageCursor inherited, ByteString end) {
    Slice limit = Slice.of(end);
    boolean bounded = !end.isEmpty();
    if (ids.size() == 0) {
      begin(Math.max(own.end - own.at, inherited.end - inherited.at));
    }
    while (own.valid() || inherited.valid()) {
      int order = !own.valid() ? 1 : !inherited.valid() ? -1 : order(own, inherited);
      PageCursor record = order <= 0 ? own : inherited;
      Part part = record.part();
      // The key lies beyond one of the two pages, so only the other can reach it.
      if (bounded && !(own.valid() && inherited.valid()) && record.compareTo(limit) >= 0) {
        break;
      } else if (lacksMemoryFor(entityWeight)) {
        return false;
      } else if (part == Part.HEADER) {
        if (!endEntity() || isFull() || lacksMemoryFor(weightOfColumnsIn(record))) {
          return false;
        }
        beginEntity(record, !scan.getOwn() || order <= 0);
        if (scan.getOwn() && order == 0) {
          Records.createdProps(inherited.value())
              .forEach((name, value) -> compareWithInherited(ByteString.copyFromUtf8(name), value));
        }
      } else if (part == Part.PROP && record.isLive()) {
        addProp(record, order <= 0 || !scan.getOwn());
        if (scan.getOwn() && order <= 0 && record.keyEnd == record.valueEnd) {
          isReplacement |= Rebirth.isReplacement(record.key());
        }
      } else if (part == Part.PROP && scan.getOwn() && order == 0 && isOfPresentEntity(record)) {
        // A delete has removed the inherited value, and so uncovers that of the new header.
        compareWithInherited(
            ByteString.copyFromUtf8(Keys.rest(record.key()).getFirst()), inherited.value());
      }
      record.next();
      if (order == 0) {
        inherited.next();
      }
    }
    return true;
  }

  private long weightOfColumnsIn(PageCursor header) {
    long fields = 0;
    if (header.valueEnd - header.keyEnd > SMALL_HEADER_BYTES && !scan.getOnlyProps()) {
      for (int at = header.keyEnd; at < header.valueEnd; at = Encoder.end(header.array, at)) {
        fields++;
      }
    }
    return fields * BYTES_PER_COLUMN;
  }

  /** Most keys differ in their hashes. */
  private static int order(PageCursor one, PageCursor other) {
    long difference = one.hash() - other.hash();
    return difference != 0 ? Long.signum(difference) : one.compareTo(other);
  }

  /** Names are too short to repay the checks and calls of {@code Arrays.equals}. */
  private static boolean same(
      byte[] one, int from, int to, byte[] other, int otherFrom, int otherTo) {
    int differences = (to - from) ^ (otherTo - otherFrom);
    for (int i = 0; differences == 0 && i < to - from; i++) {
      differences = one[from + i] ^ other[otherFrom + i];
    }
    return differences == 0;
  }

  /** Sizes the columns for pages of so many bytes. */
  private void begin(int pageBytes) {
    int rows =
        Math.min(pageBytes / (2 * PageCursor.HEADER_BYTES), CELLS_MAX / (1 + columns.size()));
    ids = new CellsWriter(rows);
    columns.forEach(column -> column.cells = new CellsWriter(rows));
  }

  public boolean isFull() {
    return bytes >= BYTES_MAX || (long) ids.size() * (1 + columns.size()) >= CELLS_MAX;
  }

  /**
   * A change of type copies a header's props, and so does a merge that brings an entity back. They
   * count as the branch's own where they differ from what it inherits.
   */
  private void compareWithInherited(ByteString name, ByteString value) {
    Slice named = Slice.of(name);
    Slice other = Slice.of(value);
    if (find(named.array, named.from, named.to) instanceof Column column) {
      column.isInherited =
          same(column.array, column.from, column.to, other.array, other.from, other.to);
    }
  }

  private void beginEntity(PageCursor record, boolean withProps) {
    byte[] array = record.array;
    int field = record.keyEnd;
    int typeFrom = field;
    if (record.isLive()
        && field < record.valueEnd
        && Encoder.number(array, field) == Header.TYPE_FIELD_NUMBER) {
      typeFrom = Encoder.start(array, field);
      field = Encoder.end(array, field);
    }
    if (!record.isLive() || (type != null && !same(array, typeFrom, field, type, 0, type.length))) {
      return;
    }
    header = array;
    isReplacement = false;
    idFrom = record.idOffset() + Short.BYTES;
    idTo = record.partOffset();
    for (; withProps && field < record.valueEnd; field = Encoder.end(array, field)) {
      if (Encoder.number(array, field) == Header.PROPS_FIELD_NUMBER) {
        int name = Encoder.start(array, field);
        if (Encoder.number(array, name) == Prop.NAME_FIELD_NUMBER) {
          int value = Encoder.end(array, name);
          set(
              array,
              Encoder.start(array, name),
              value,
              Encoder.start(array, value),
              Encoder.end(array, value));
        }
      }
    }
  }

  /** One that is not shown still replaces the value in the header. */
  private void addProp(PageCursor record, boolean isShown) {
    int part = record.partOffset();
    if (isOfPresentEntity(record)) {
      set(
          record.array,
          part + 1 + Short.BYTES,
          record.keyEnd,
          record.keyEnd,
          isShown ? record.valueEnd : record.keyEnd);
    }
  }

  private boolean isOfPresentEntity(PageCursor record) {
    int id = record.idOffset() + Short.BYTES;
    return header.length > 0 && same(record.array, id, record.partOffset(), header, idFrom, idTo);
  }

  private void set(byte[] array, int nameFrom, int nameTo, int from, int to) {
    Column column = find(array, nameFrom, nameTo);
    if (column == null && !scan.getOnlyProps() && from < to) {
      column = addColumn(UnsafeByteOperations.unsafeWrap(array, nameFrom, nameTo - nameFrom));
      entityWeight += BYTES_PER_COLUMN;
    }
    if (column != null) {
      entityWeight +=
          (long) VALUE_COPIES * (to - from)
              + (long) CellsWriter.BYTES_PER_CELL * CellsWriter.itemsIn(array, from, to);
      column.array = array;
      column.from = from;
      column.to = to;
      column.isInherited = false;
    }
  }

  private @Nullable Column find(byte[] array, int from, int to) {
    if (columns.size() > 4) {
      return byName.get(UnsafeByteOperations.unsafeWrap(array, from, to - from));
    }
    for (int i = 0; i < columns.size(); i++) {
      byte[] name = columns.get(i).name;
      if (same(array, from, to, name, 0, name.length)) {
        return columns.get(i);
      }
    }
    return null;
  }

  /**
   * Call it once no more records of the last entity can follow. False as for {@link #add}, also if
   * the entity has so many props that the batch's other rows would be mostly nulls.
   */
  public boolean endEntity() {
    if (header.length == 0) {
      return true;
    } else if (lacksMemoryFor(entityWeight) || (long) ids.size() * columns.size() > CELLS_MAX) {
      return false;
    }
    long valueBytes = 0;
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      if (column.isInherited && !isReplacement) {
        column.to = column.from;
      }
      valueBytes += column.to - column.from;
    }
    if (valueBytes > 0 || !scan.getOwn()) {
      for (int i = 0; i < columns.size(); i++) {
        Column column = columns.get(i);
        while (column.cells.size() < ids.size()) {
          column.cells.addNull();
        }
        column.cells.addEncoded(column.array, column.from, column.to);
        column.to = column.from;
      }
      ids.addBytes(Cells.Kind.TEXT_VALUE, header, idFrom, idTo);
      bytes += entityWeight / VALUE_COPIES + idTo - idFrom;
    }
    header = NONE;
    entityWeight = 0;
    return true;
  }

  /** The entities that have ended, if there are any. */
  public @Nullable CellBatch takeBatch() {
    if (ids.size() == 0) {
      return null;
    }
    CellBatch.Builder batch = CellBatch.newBuilder().addColumns(ids.build());
    for (Column column : columns) {
      if (scan.getOnlyProps() || column.cells.hasValues()) {
        while (column.cells.size() < ids.size()) {
          column.cells.addNull();
        }
        batch.addProps(new String(column.name, UTF_8)).addColumns(column.cells.build());
      }
      column.cells = new CellsWriter(0);
    }
    if (!scan.getOnlyProps()) {
      // The present entity keeps those that it has values for.
      columns.removeIf(column -> column.from == column.to);
      byName.values().removeIf(column -> column.from == column.to);
    }
    ids = new CellsWriter(0);
    bytes = 0;
    return batch.build();
  }
}
