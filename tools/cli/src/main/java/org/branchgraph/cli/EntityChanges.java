package org.branchgraph.cli;

import com.fasterxml.jackson.databind.util.RawValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.client.Values;
import org.branchgraph.files.JsonValues;
import org.jspecify.annotations.Nullable;

/** Changes to entities, for documents and for people. */
final class EntityChanges {
  record State(String type, RawValue props, int contentBytes, boolean kept) {}

  private EntityChanges() {}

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
      if (!now.containsKey(name)) {
        parts.add(name + " removed");
      } else if (!now.get(name).equals(old.get(name))) {
        parts.add(name + " = " + JsonValues.format(now.get(name)));
      }
    }
    if (!before.getContentHash().equals(after.getContentHash())) {
      parts.add("content of " + after.getContentSize() + " bytes");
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
