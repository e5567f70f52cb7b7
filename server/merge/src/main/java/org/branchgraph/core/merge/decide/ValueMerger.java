package org.branchgraph.core.merge.decide;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.PropsSize;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.merge.sides.Bases;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.Edits;
import org.jspecify.annotations.Nullable;

/**
 * Merges single values: a type, a prop, content or a link. One that only the source has changed is
 * taken over, and one that both have changed, differently, is a conflict.
 */
record ValueMerger(boolean sourceWins, Conflicts conflicts, Edits edits) {
  /** Whether the target takes the source's value, given those of the base, source and target. */
  boolean takes(ByteString key, List<? extends @Nullable Object> sides, Runnable conflict) {
    if (Objects.equals(sides.get(1), sides.get(0))) {
      return false;
    } else if (Objects.equals(sides.get(2), sides.get(0))) {
      return true;
    }
    boolean differ = !Objects.equals(sides.get(1), sides.get(2));
    if (differ) {
      conflict.run();
    }
    edits.keep(key);
    return differ && sourceWins;
  }

  /** Writes the type and the props that the target takes, and says whether there are any. */
  boolean mergeTypeAndProps(EntityChange change, EntityState theirs) {
    String id = change.getId();
    List<EntityState> sides = List.of(change.getBefore(), change.getAfter(), theirs);
    List<Map<String, Value>> props =
        sides.stream().map(side -> Records.byName(side.getPropsList())).toList();
    List<Prop> merged = new ArrayList<>(theirs.getPropsList());
    for (String name : Sets.union(props.get(0).keySet(), props.get(1).keySet())) {
      List<Value> values =
          Lists.transform(props, each -> each.getOrDefault(name, Value.getDefaultInstance()));
      ByteString key = Keys.prop(id, name);
      if (!Slots.isLayout(name) && takes(key, values, () -> conflicts.prop(id, name, values))) {
        merged.add(Prop.newBuilder().setName(name).setValue(values.get(1)).build());
        edits.write(Records.of(key, values.get(1)));
      }
    }
    // If both sides created it there is no type to fall back on, not even the empty one.
    String baseType = change.hasBefore() ? change.getBefore().getType() : null;
    String type = change.getAfter().getType();
    boolean retyped =
        takes(
            Keys.header(id),
            Arrays.asList(baseType, type, theirs.getType()),
            () -> conflicts.type(id, sides));
    if (retyped) {
      edits.write(Records.header(id, type, merged));
    }
    boolean changed = retyped || merged.size() > theirs.getPropsCount();
    if (changed) {
      sides.forEach(side -> requireWhole(id, side));
      Limits.checkGrowth(
          id, PropsSize.of(theirs.getPropsList()), PropsSize.of(Records.tidy(merged)));
    }
    return changed;
  }

  static void requireWhole(String id, EntityState state) {
    if (state.getSummarized()) {
      throw INVALID_ARGUMENT.because(
          "the props of '%s' are too large to merge, and the limit is 16 MiB; give it the same props on both branches first"
              .formatted(id));
    }
  }

  /** Writes whether the entity is kept, if the target takes that, and says whether it does. */
  boolean mergeKept(EntityChange change, EntityState theirs) {
    String id = change.getId();
    List<String> sides =
        Stream.of(change.getBefore(), change.getAfter(), theirs).map(ValueMerger::kept).toList();
    boolean takes = takes(Keys.kept(id), sides, () -> conflicts.kept(id, sides));
    if (takes) {
      edits.write(Records.kept(id, change.getAfter().getKept()));
    }
    return takes;
  }

  private static String kept(EntityState state) {
    if (state.getPropsList().contains(Bases.UNCLEAR_KEPT)) {
      return Bases.UNCLEAR_TEXT;
    }
    return state.getKept() ? "kept" : "released";
  }

  boolean takesContent(EntityChange change, EntityState theirs) {
    List<EntityState> sides = List.of(change.getBefore(), change.getAfter(), theirs);
    return takes(
        Keys.content(change.getId()),
        Lists.transform(sides, EntityState::getContentHash),
        () -> conflicts.content(change.getId(), sides));
  }
}
