package org.branchgraph.core.merge.decide;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.PackedLists;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.merge.sides.Conflicts;

/**
 * Decides where each array of one entity comes from. A group counts as an array without chunks, and
 * so does the entity's file, whose metadata is its content, size and hash.
 *
 * <p>An array whose metadata is the same on both sides merges chunk by chunk. Any other comes whole
 * from one side: from the one that has changed it, and if both have, that is a conflict.
 */
final class ArrayChoices {
  enum Choice {
    BY_CHUNK,
    SOURCE,
    TARGET
  }

  private static final int BASE = 0;
  private static final int SOURCE = 1;
  private static final int TARGET = 2;

  /** No prop has this name. */
  private static final String CONTENT = "";

  /** What the base, the source and the target have under one folder. */
  private static final class Array {
    final List<Map<String, Object>> metadata =
        List.of(new HashMap<>(), new HashMap<>(), new HashMap<>());
    final boolean[] hasOtherChunks = new boolean[TARGET + 1];
    Choice choice = Choice.BY_CHUNK;

    boolean isChangedIn(int side) {
      return hasOtherChunks[side] || !metadata.get(side).equals(metadata.get(BASE));
    }

    String describe(int side) {
      if (metadata.get(side).isEmpty()) {
        return "(none)";
      } else if (side == BASE || !isChangedIn(side)) {
        return "exists";
      }
      return metadata.get(side).equals(metadata.get(BASE)) ? "other chunks" : "other metadata";
    }
  }

  private final String id;
  private final List<EntityState> states;
  private final Set<String> folders = new HashSet<>();
  private final Map<String, Array> arrays = new TreeMap<>();

  /** Takes the entity in the base, the source and the target; where it is missing, an empty one. */
  ArrayChoices(String id, List<EntityState> states) {
    this.id = id;
    this.states = states;
    states.forEach(state -> folders.addAll(Slots.arrays(state.getPropsList())));
    for (int side = BASE; side <= TARGET; side++) {
      EntityState state = states.get(side);
      if (!state.getContentHash().isEmpty()) {
        array(Chunks.FILE_SLOT).metadata.get(side).put(CONTENT, state.getContentHash());
      }
      for (Prop prop : state.getPropsList()) {
        if (Slots.describedBy(prop.getName()) instanceof String slot) {
          array(slot).metadata.get(side).put(prop.getName(), prop.getValue());
        }
      }
    }
  }

  private Array array(String slot) {
    return arrays.computeIfAbsent(Slots.arrayOf(slot, folders), _ -> new Array());
  }

  /** If not, {@link #decide} has no need of the chunks. */
  boolean anyMetadataDiffers() {
    return arrays.values().stream().anyMatch(ArrayChoices::differs);
  }

  private static boolean differs(Array array) {
    return !array.metadata.get(SOURCE).equals(array.metadata.get(TARGET));
  }

  void noteSlot(String slot, boolean changedInSource, boolean changedInTarget) {
    Array array = array(slot);
    array.hasOtherChunks[SOURCE] |= changedInSource;
    array.hasOtherChunks[TARGET] |= changedInTarget;
  }

  void decide(boolean sourceWins, Conflicts conflicts) {
    Choice preferred = sourceWins ? Choice.SOURCE : Choice.TARGET;
    boolean disputed = false;
    for (Map.Entry<String, Array> entry : arrays.entrySet()) {
      Array array = entry.getValue();
      if (!differs(array)) {
        continue;
      } else if (!array.isChangedIn(SOURCE) || !array.isChangedIn(TARGET)) {
        array.choice = array.isChangedIn(SOURCE) ? Choice.SOURCE : Choice.TARGET;
        continue;
      }
      array.choice = preferred;
      if (entry.getKey().equals(Chunks.FILE_SLOT)) {
        conflicts.content(id, Lists.transform(states, Slots::withRealContent));
      } else {
        disputed = true;
        List<String> sides = Lists.transform(List.of(BASE, SOURCE, TARGET), array::describe);
        conflicts.array(id, Slots.path(entry.getKey()), sides);
      }
    }
    settleMisfit(preferred, disputed, conflicts);
  }

  /** Arrays from different sides must make one dataset. If not, all come from the preferred. */
  private void settleMisfit(Choice preferred, boolean disputed, Conflicts conflicts) {
    Map<String, String> ours = claims(Choice.SOURCE, SOURCE);
    Map<String, String> theirs = claims(Choice.TARGET, TARGET);
    for (Map.Entry<String, String> claim : ours.entrySet()) {
      String other = theirs.getOrDefault(claim.getKey(), claim.getValue());
      if (!other.equals(claim.getValue())) {
        if (!disputed) {
          conflicts.array(id, Slots.path(claim.getKey()), List.of("", claim.getValue(), other));
        }
        arrays.forEach(
            (folder, array) -> {
              if (differs(array) && !folder.equals(Chunks.FILE_SLOT)) {
                array.choice = preferred;
              }
            });
        return;
      }
    }
  }

  /** What the arrays that come from a side say of their groups and dimensions, by path. */
  private Map<String, String> claims(Choice choice, int side) {
    Map<String, String> claims = new TreeMap<>();
    arrays.forEach(
        (folder, array) -> {
          if (array.choice != choice || !folder.startsWith("/")) {
            return;
          }
          Map<String, Object> metadata = array.metadata.get(side);
          claims.put(folder, metadata.isEmpty() ? "(none)" : "exists");
          if (metadata.isEmpty() || folder.equals("/")) {
            return;
          }
          String group = Slots.folder(folder.substring(0, folder.length() - 1));
          if (arrays.get(group) instanceof Array parent && !parent.metadata.get(side).isEmpty()) {
            claims.put(group, "exists");
          }
          metadata.forEach(
              (name, value) -> {
                if (name.startsWith(Chunks.DIMENSIONS) && value instanceof Value dimensions) {
                  PackedLists.elements(dimensions)
                      .map(Value::getText)
                      .forEach(
                          each ->
                              claims.merge(
                                  group + each.replaceFirst("=[0-9]+$", ""),
                                  each,
                                  (a, b) -> Objects.equals(a, b) ? a : a + ", " + b));
                }
              });
        });
    return claims;
  }

  /** Takes a slot, or the key of some metadata. */
  Choice of(String slot) {
    Array array = arrays.get(Slots.arrayOf(slot, folders));
    return array == null ? Choice.BY_CHUNK : array.choice;
  }
}
