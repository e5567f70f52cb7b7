package org.branchgraph.core.merge.decide;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.merge.decide.DimensionLengths.Misfit;
import org.branchgraph.core.merge.sides.Conflicts;
import org.jspecify.annotations.Nullable;

/**
 * Decides where each array of one entity comes from. A group counts as an array without chunks, and
 * so does the entity's file, whose metadata stands for its bytes.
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
    boolean isGzip;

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

  /**
   * Takes the entity in the base, the source and the target; where it is missing, an empty one.
   *
   * @param files equal where those have equal bytes
   */
  ArrayChoices(String id, List<EntityState> states, List<Object> files) {
    this.id = id;
    this.states = states;
    states.forEach(state -> folders.addAll(Slots.arrays(state.getPropsList())));
    for (int side = BASE; side <= TARGET; side++) {
      EntityState state = states.get(side);
      array(Chunks.FILE_SLOT).metadata.get(side).put(CONTENT, files.get(side));
      for (Prop prop : state.getPropsList()) {
        if (Slots.describedBy(prop.getName()) instanceof String slot && slot.startsWith("/")) {
          array(slot).metadata.get(side).put(prop.getName(), prop.getValue());
          array(slot).isGzip |= GzipChunks.isNamedIn(prop.getValue().getText());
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

  void noteSlot(String slot, BooleanSupplier changedInSource, BooleanSupplier changedInTarget) {
    Array array = array(slot);
    if (differs(array) && slot.startsWith("/")) {
      array.hasOtherChunks[SOURCE] = array.isChangedIn(SOURCE) || changedInSource.getAsBoolean();
      array.hasOtherChunks[TARGET] = array.isChangedIn(TARGET) || changedInTarget.getAsBoolean();
    }
  }

  boolean isGzip(String slot) {
    return arrays.get(Slots.arrayOf(slot, folders)) instanceof Array array && array.isGzip;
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
    Misfit misfit = lostGroup();
    if (misfit == null) {
      List<DimensionLengths> sides =
          List.of(lengths(SOURCE, _ -> true), lengths(TARGET, _ -> true));
      misfit =
          lengths(SOURCE, Choice.SOURCE::equals)
              .misfitWith(lengths(TARGET, Choice.TARGET::equals), sides);
    }
    if (misfit == null) {
      return;
    } else if (!disputed) {
      conflicts.array(id, Slots.path(misfit.path()), List.of("", misfit.ours(), misfit.theirs()));
    }
    arrays.forEach(
        (folder, array) -> {
          if (differs(array) && !folder.equals(Chunks.FILE_SLOT)) {
            array.choice = preferred;
          }
        });
  }

  private @Nullable Misfit lostGroup() {
    Map<String, String> theirs = claims(Choice.TARGET, TARGET);
    for (Map.Entry<String, String> claim : claims(Choice.SOURCE, SOURCE).entrySet()) {
      String other = theirs.getOrDefault(claim.getKey(), claim.getValue());
      if (!other.equals(claim.getValue())) {
        return new Misfit(claim.getKey(), claim.getValue(), other);
      }
    }
    return null;
  }

  private DimensionLengths lengths(int side, Predicate<Choice> wanted) {
    DimensionLengths lengths = new DimensionLengths();
    arrays.forEach(
        (folder, array) -> {
          if (wanted.test(array.choice) && folder.startsWith("/") && !folder.equals("/")) {
            lengths.add(folder, array.metadata.get(side));
          }
        });
    return lengths;
  }

  /** What the arrays that come from a side say of themselves and their groups, by path. */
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
        });
    return claims;
  }

  /** Takes a slot, or the key of some metadata. */
  Choice of(String slot) {
    Array array = arrays.get(Slots.arrayOf(slot, folders));
    return array == null ? Choice.BY_CHUNK : array.choice;
  }
}
