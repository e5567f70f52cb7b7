package org.branchgraph.files.rows;

import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.client.Entity;
import org.branchgraph.files.read.Column;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.scratch.Earliest;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.IdSpelling;
import org.branchgraph.files.values.Names;

/** Makes one entity of all the rows that have its id. */
public final class EntityRows {
  private final Staging staging;

  /** For each prop, the distinct values that count. */
  private final Map<String, Set<Object>> values = new LinkedHashMap<>();

  /** For each prop that names a junction, the first row that has it. */
  private final Map<String, Fact> junctionRows = new HashMap<>();

  /** For each prop, the last row that has it. */
  private final Map<String, Fact> lastRows = new HashMap<>();

  private String type = "";
  private ByteString content = ByteString.EMPTY;
  private boolean kept;

  private EntityRows(Staging staging) {
    this.staging = staging;
  }

  /**
   * A later table's values replace an earlier one's, unless one folder holds both. Within a table,
   * rows must agree, except on the far ends of a river that splits, and in Neptune's format. Those
   * values make lists.
   *
   * @param refusals gets the rows that disagree
   */
  public static Entity fold(List<Fact> rows, Staging staging, Earliest refusals) {
    Fact first = rows.getFirst();
    Entity firstInTable = first.entity();
    if (rows.size() == 1) {
      return firstInTable;
    }
    var folded = new EntityRows(staging);
    int table = -1;
    Comparator<Fact> byTable = Comparator.comparingInt(row -> staging.sheet(row).tableNumber);
    for (Fact row : rows.stream().sorted(byTable).toList()) {
      Entity entity = row.entity();
      boolean repeats = staging.sheet(row).tableNumber == table;
      if (!repeats) {
        table = staging.sheet(row).tableNumber;
        first = row;
        firstInTable = entity;
      }
      try {
        folded.add(row, entity, repeats, first, firstInTable);
      } catch (BadValue e) {
        refusals.offer(row, e.cause());
      }
    }
    Map<String, Object> props = Maps.transformValues(folded.values, EntityRows::joined);
    return new Entity(
        first.name(), folded.type, new LinkedHashMap<>(props), folded.content, folded.kept);
  }

  private void add(Fact row, Entity entity, boolean repeats, Fact first, Entity firstInTable) {
    Sheet sheet = staging.sheet(row);
    String farEnd = sheet.farEnd();
    boolean continues = repeats && sheet.spansRows;
    if (repeats && !continues && !without(entity, farEnd).equals(without(firstInTable, farEnd))) {
      throw new BadValue(
          "the id %s has other values at %s; %s%s",
          quote(entity.id()),
          place(first, row),
          farEnd.isEmpty()
              ? "keep one of the rows, or pass --ignore-column for the columns that differ"
              : "pass --link-column for the columns that describe its links",
          first.file() == row.file()
              ? ""
              : ", or name the files one by one if the later is to replace the earlier");
    }
    if (sheet.joinsOthers()) {
      checkJunctions(row, entity);
    }
    entity
        .props()
        .forEach(
            (name, value) -> {
              Set<Object> all = values.computeIfAbsent(name, _ -> new LinkedHashSet<>());
              Fact earlier = lastRows.put(name, row);
              if (!repeats && !name.equals(farEnd)) {
                if (earlier != null && !all.contains(value)) {
                  checkOverride(earlier, row, name);
                }
                all.clear();
              }
              Column column = sheet.entities.columns.get(name);
              if (all.add(value) && all.size() > 1 && column != null && column.single) {
                throw new BadValue(
                    "%s has a second value in column %s, whose header allows one; remove either",
                    quote(entity.id()), quote(column.title));
              }
            });
    if (!continues) {
      RowRules.retyping(entity, type, "in an earlier file", staging.options)
          .ifPresent(BadValue::raise);
    }
    type = continues || entity.type().isEmpty() ? Names.labels(type, entity.type()) : entity.type();
    content = entity.content().isEmpty() ? content : entity.content();
    kept |= entity.kept();
  }

  /** A folder's files have no order that the user chose. */
  private void checkOverride(Fact earlier, Fact row, String prop) {
    Path folder = staging.sheet(row).folder;
    if (folder != null && folder.equals(staging.sheet(earlier).folder)) {
      throw new BadValue(
          "the id %s has another %s at %s; keep one of the rows, or name the files one by one if the later is to replace the earlier",
          quote(row.name()), quote(prop), place(earlier, row));
    }
  }

  /** Both rows would make a link, and the reach's props could name only one of them. */
  private void checkJunctions(Fact row, Entity entity) {
    for (Role end : List.of(Role.SOURCE, Role.TARGET)) {
      String prop = staging.sheet(row).propNaming(end);
      if (!prop.isEmpty() && entity.props().containsKey(prop)) {
        Fact earlier = junctionRows.computeIfAbsent(prop, _ -> row);
        if (!IdSpelling.named(earlier.entity().props().get(prop))
            .equals(IdSpelling.named(entity.props().get(prop)))) {
          throw new BadValue(
              "the reach %s has another junction at %s; keep one of the rows, or import the files one after the other",
              quote(entity.id()), place(earlier, row));
        }
      }
    }
  }

  private String place(Fact other, Fact row) {
    return "line "
        + other.line()
        + (other.file() == row.file() ? "" : " of " + staging.sheet(other).file.path());
  }

  private static Entity without(Entity entity, String prop) {
    Map<String, Object> others = Maps.filterKeys(entity.props(), name -> !name.equals(prop));
    return new Entity(entity.id(), entity.type(), others, entity.content(), entity.kept());
  }

  private static Object joined(Set<Object> values) {
    return values.size() == 1
        ? Iterables.getOnlyElement(values)
        : values.stream()
            .flatMap(value -> value instanceof List<?> list ? list.stream() : Stream.of(value))
            .distinct()
            .toList();
  }
}
