package org.branchgraph.core.merge.rebase;

import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.PropSides;

/**
 * Checks the props that a branch has written during its rebase, and that its parent has changed
 * too. The merge of the late commits has the wrong base for them, and stands only if it has left
 * what a single merge would.
 */
final class LateBranchProps {
  /**
   * The snapshots of a rebase, as readers see them.
   *
   * @param base the base of their merge
   * @param parent the new fork point
   * @param earlier the branch before its late commits
   * @param later the branch with them
   */
  record States(MergeSide base, MergeSide parent, MergeSide earlier, MergeSide later) {}

  private final States sides;
  private final MergeSide draft;
  private final boolean branchWins;
  private final Conflicts conflicts;
  private long conflictsOfLateMerge;

  /**
   * @param draft with the late commits merged on top
   */
  LateBranchProps(States sides, MergeSide draft, boolean branchWins, Conflicts conflicts) {
    this.sides = sides;
    this.draft = draft;
    this.branchWins = branchWins;
    this.conflicts = conflicts;
  }

  /** How many conflicts the merge of the late commits has had over the props so far. */
  long conflictsOfLateMerge() {
    return conflictsOfLateMerge;
  }

  /** Returns whether all could be settled. */
  boolean settle(List<ByteString> keys) {
    Multimap<String, ByteString> byEntity = Multimaps.index(keys, Keys::entity);
    // Merges see more props in such an entity than readers do.
    if (!sides.base().newest(byEntity.keySet().stream().map(Rebirth::mark).toList()).isEmpty()) {
      return false;
    }
    Set<String> settled = new HashSet<>();
    PropSides.forEachEntity(
        byEntity.keySet(),
        List.of(
            sides.base()::states,
            sides.parent()::states,
            sides.earlier()::states,
            sides.later()::states,
            draft::states),
        (id, states) -> {
          if (settle(id, byEntity.get(id), states)) {
            settled.add(id);
          }
        });
    return settled.containsAll(byEntity.keySet());
  }

  private boolean settle(String id, Collection<ByteString> keys, List<EntityState> states) {
    List<Map<String, Value>> props =
        states.stream().map(state -> Records.byName(state.getPropsList())).toList();
    for (ByteString key : keys) {
      String name = Keys.rest(key).getFirst();
      PropSides was = PropSides.of(name, props.get(0), props.get(2), props.get(1));
      PropSides is = PropSides.of(name, props.get(0), props.get(3), props.get(1));
      if (is.target().equals(is.base())) {
        // It is a mark, and no prop that users see.
        return false;
      }
      conflicts.restateProp(id, name, was, is);
      if (new PropSides(was.source(), is.source(), was.merged(branchWins)).isConflict()) {
        conflictsOfLateMerge++;
      }
      Value merged = is.merged(branchWins);
      if (!merged.equals(props.getLast().getOrDefault(name, Value.getDefaultInstance()))) {
        return false;
      }
    }
    return true;
  }
}
