package org.branchgraph.core.graph;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.branchgraph.api.Column;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Frame;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;

/** Gathers entities, or else links, into a {@link Frame}. */
public final class FrameWriter {
  private record Name(String prop, Value.KindCase kind) {}

  private record Cell(int row, Value value) {}

  private final Predicate<String> wanted;
  private final Frame.Builder frame = Frame.newBuilder();
  private final Map<Name, List<Cell>> columns = new LinkedHashMap<>();

  /** Takes the props with the wanted names. */
  public FrameWriter(Predicate<String> wanted) {
    this.wanted = wanted;
  }

  public void add(Entity entity) {
    addRow(entity.getId(), entity.getPropsList());
  }

  public void add(Link link) {
    frame.addTypes(link.getType()).addTargets(link.getTarget()).addKeys(link.getKey());
    addRow(link.getSource(), link.getPropsList());
  }

  public Frame build() {
    columns.forEach((name, cells) -> frame.addColumns(column(name, cells)));
    return frame.build();
  }

  private void addRow(String id, List<Prop> props) {
    for (Prop prop : props) {
      if (wanted.test(prop.getName())) {
        columns
            .computeIfAbsent(
                new Name(prop.getName(), prop.getValue().getKindCase()), name -> new ArrayList<>())
            .add(new Cell(frame.getIdsCount(), prop.getValue()));
      }
    }
    frame.addIds(id);
  }

  private static Column column(Name name, List<Cell> cells) {
    Column.Builder column = Column.newBuilder().setName(name.prop());
    ByteBuffer rows = ByteBuffer.allocate(cells.size() * Integer.BYTES).order(LITTLE_ENDIAN);
    ByteBuffer packed = ByteBuffer.allocate(cells.size() * Long.BYTES).order(LITTLE_ENDIAN);
    for (Cell cell : cells) {
      rows.putInt(cell.row());
      switch (name.kind()) {
        case FLAG -> packed.put((byte) (cell.value().getFlag() ? 1 : 0));
        case INTEGER -> packed.putLong(cell.value().getInteger());
        case REAL -> packed.putDouble(cell.value().getReal());
        case TEXT -> column.addTexts(cell.value().getText());
        default -> column.addValues(cell.value());
      }
    }
    switch (name.kind()) {
      case FLAG -> column.setFlags(filled(packed));
      case INTEGER -> column.setIntegers(filled(packed));
      case REAL -> column.setReals(filled(packed));
      default -> {}
    }
    return column.setRows(filled(rows)).build();
  }

  private static ByteString filled(ByteBuffer buffer) {
    return UnsafeByteOperations.unsafeWrap(buffer.array(), 0, buffer.position());
  }
}
