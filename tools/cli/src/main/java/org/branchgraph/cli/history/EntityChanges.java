package org.branchgraph.cli.history;

import com.fasterxml.jackson.databind.util.RawValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.cli.print.Printable;
import org.branchgraph.cli.print.Props;
import org.branchgraph.client.Values;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;

/** Changes to entities, for documents and for people. */
final class EntityChanges {
  record State(String type, RawValue props, long contentBytes, boolean kept) {}

  record ArrayEntry(String array, long chunksWritten, long chunksRemoved) {}

  private EntityChanges() {}

  static List<ArrayEntry> arrays(EntityChange change) {
    return change.getArraysList().stream()
        .map(it -> new ArrayEntry(it.getArray(), it.getChunksWritten(), it.getChunksRemoved()))
        .toList();
  }

  static @Nullable State before(EntityChange change) {
    return change.hasBefore() ? state(change.getBefore()) : null;
  }

  static @Nullable State after(EntityChange change) {
    return change.hasAfter() ? state(change.getAfter()) : null;
  }

  /** What the entity, which must exist afterwards, has become. */
  static String describe(EntityChange change) {
    EntityState before = change.getBefore();
    EntityState after = change.getAfter();
    List<String> parts = new ArrayList<>(change.hasBefore() ? List.of() : List.of("created"));
    if (!before.getType().equals(after.getType())) {
      parts.add("type " + after.getType());
    }
    Map<String, Object> old = Values.decode(before.getPropsList());
    Map<String, Object> now = Values.decode(after.getPropsList());
    var names = new TreeSet<>(old.keySet());
    names.addAll(now.keySet());
    for (String name : names) {
      if (name.startsWith(Chunks.METADATA + "/") && !Objects.equals(now.get(name), old.get(name))) {
        String key = name.substring(Chunks.METADATA.length() + 1);
        parts.add(key + (now.containsKey(name) ? " written" : " removed"));
      } else if (name.startsWith(Chunks.DIMENSIONS + "/")
          || name.equals(Chunks.HASH)
          || name.equals(Chunks.SIZE)) {
        continue;
      } else if (!now.containsKey(name)) {
        parts.add(name + " removed");
      } else if (!now.get(name).equals(old.get(name))) {
        parts.add(name + " = " + JsonValues.format(now.get(name)));
      }
    }
    if (!before.getContentHash().equals(after.getContentHash())) {
      parts.add("content of " + after.getContentSize() + " bytes");
    }
    for (ArrayEntry each : arrays(change)) {
      parts.add(
          "array /%s (chunks: %s written, %s removed)"
              .formatted(each.array(), each.chunksWritten(), each.chunksRemoved()));
    }
    if (before.getKept() != after.getKept()) {
      parts.add(after.getKept() ? "kept" : "released");
    }
    return Printable.line(String.join(", ", parts));
  }

  private static State state(EntityState state) {
    return new State(
        state.getType(),
        Props.json(Values.decode(state.getPropsList())),
        state.getContentSize(),
        state.getKept());
  }
}
