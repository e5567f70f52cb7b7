package org.branchgraph.files;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Prop;
import org.branchgraph.client.Values;
import org.branchgraph.files.Encoded.EntityRow;
import org.jspecify.annotations.Nullable;

/**
 * The entities whose rows are links too, as in a river table. Where a river splits, its reach has a
 * row for each channel, and the prop that names the link's far end becomes a list.
 */
final class OwnLinks {
  // By entity number: the column of the far end, and where its first row is spooled.
  private final ObjectArrayList<@Nullable Column> farEnds = new ObjectArrayList<>();
  private final IntArrayList spoolOf = new IntArrayList();
  private final IntArrayList editOf = new IntArrayList();

  private final Int2ObjectMap<List<ByteString>> laterRows = new Int2ObjectLinkedOpenHashMap<>();

  /** Takes an entity's first row in a file. */
  void add(int entity, EntityRow row, int spool, int edit) {
    if (row.farEnd() == null) {
      return;
    }
    if (farEnd(entity) != null) {
      // The parts of a table may each hold one of a reach's rows.
      addRepeat(entity, row);
      return;
    }
    int size = Math.max(entity + 1, farEnds.size());
    while (farEnds.size() < size) {
      farEnds.add(null);
      spoolOf.add(0);
      editOf.add(0);
    }
    farEnds.set(entity, row.farEnd());
    spoolOf.set(entity, spool);
    editOf.set(entity, edit);
  }

  void addRepeat(int entity, EntityRow row) {
    if (row.farEnd() != null) {
      laterRows
          .computeIfAbsent(entity, _ -> new ArrayList<>())
          .add(ByteString.copyFrom(row.bytes()));
    }
  }

  @Nullable Column farEnd(int entity) {
    return entity < farEnds.size() ? farEnds.get(entity) : null;
  }

  boolean anySplits() {
    return !laterRows.isEmpty();
  }

  /** The distinct far ends in an entity's rows. */
  List<Object> values(int entity, List<Spool> spools) {
    String name = Objects.requireNonNull(farEnd(entity)).name();
    return Stream.concat(
            Stream.of(first(entity, spools)),
            laterRows.getOrDefault(entity, List.of()).stream().map(OwnLinks::parse))
        .map(row -> Values.decode(row.getPropsList()))
        .flatMap(props -> Stream.ofNullable(props.get(name)))
        .distinct()
        .toList();
  }

  /** Adds an edit for each entity with several rows, which sets its prop to all their far ends. */
  void addLists(List<Spool> spools, Spool lists) {
    for (int entity : laterRows.keySet()) {
      List<Object> values = values(entity, spools);
      if (!values.isEmpty()) {
        String name = Objects.requireNonNull(farEnd(entity)).name();
        String id = first(entity, spools).getId();
        List<Prop> props =
            Values.encode(Map.of(name, values.size() == 1 ? values.getFirst() : values));
        lists.add(
            Entity.newBuilder().setId(id).addAllProps(props).build().toByteArray(),
            Id.of(id).place());
      }
    }
  }

  private Entity first(int entity, List<Spool> spools) {
    return spools.get(spoolOf.getInt(entity)).parse(editOf.getInt(entity), Entity.parser());
  }

  private static Entity parse(ByteString row) {
    try {
      return Entity.parseFrom(row);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }
}
