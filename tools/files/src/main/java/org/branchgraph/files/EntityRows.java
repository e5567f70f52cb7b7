package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.client.Entity;

/** Makes one entity of all the rows that have its id. */
final class EntityRows {
  private final Staging staging;

  /** For each prop, the distinct values that count. */
  private final Map<String, Set<Object>> values = new LinkedHashMap<>();

  private String type = "";
  private ByteString content = ByteString.EMPTY;
  private boolean kept;

  private EntityRows(Staging staging) {
    this.staging = staging;
  }

  /**
   * A later file's values replace an earlier one's. Within a file, rows must agree, except on the
   * far ends of a river that splits, and in Neptune's format. Those values make lists.
   *
   * @param refusals gets the rows that disagree
   */
  static Entity fold(List<Fact> rows, Staging staging, Earliest refusals) {
    Fact first = rows.getFirst();
    Entity firstInFile = first.entity();
    if (rows.size() == 1) {
      return firstInFile;
    }
    var folded = new EntityRows(staging);
    int file = -1;
    for (Fact row : rows) {
      Entity entity = row.entity();
      boolean repeats = row.file() == file;
      if (!repeats) {
        file = row.file();
        first = row;
        firstInFile = entity;
      }
      try {
        folded.add(row, entity, repeats, first, firstInFile);
      } catch (BadValue e) {
        refusals.offer(row, e.cause());
      }
    }
    Map<String, Object> props = Maps.transformValues(folded.values, EntityRows::joined);
    return new Entity(
        first.name(), folded.type, new LinkedHashMap<>(props), folded.content, folded.kept);
  }

  private void add(Fact row, Entity entity, boolean repeats, Fact first, Entity firstInFile) {
    Sheet sheet = staging.sheet(row);
    String farEnd = sheet.farEnd();
    boolean continues = repeats && sheet.spansRows;
    if (repeats && !continues && !without(entity, farEnd).equals(without(firstInFile, farEnd))) {
      throw new BadValue(
          "the id %s has other values at line %s; %s",
          quote(entity.id()),
          first.line(),
          farEnd.isEmpty()
              ? "keep one of the rows, or pass --ignore-column for the columns that differ"
              : "pass --link-column for the columns that describe its links");
    }
    entity
        .props()
        .forEach(
            (name, value) -> {
              Set<Object> all = values.computeIfAbsent(name, _ -> new LinkedHashSet<>());
              if (!repeats && !name.equals(farEnd)) {
                all.clear();
              }
              Column column = sheet.entities.columns.get(name);
              if (all.add(value) && all.size() > 1 && column != null && column.single) {
                throw new BadValue(
                    "%s has a second value in column %s, whose header allows one; remove either",
                    quote(entity.id()), quote(column.title));
              }
            });
    type = continues || entity.type().isEmpty() ? Names.labels(type, entity.type()) : entity.type();
    content = entity.content().isEmpty() ? content : entity.content();
    kept |= entity.kept();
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
