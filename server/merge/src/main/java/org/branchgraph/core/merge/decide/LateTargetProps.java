package org.branchgraph.core.merge.decide;

import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.PropSides;
import org.branchgraph.core.merge.sides.Sides;

/**
 * Decides anew the props that the target writes during a large merge. That is sound for an entity
 * on whose header the merge does not rest, since nothing else then depends on its props.
 */
public final class LateTargetProps {
  /**
   * What has become of some changed props.
   *
   * @param settled those that no longer bear on the outcome, once it has the writes
   */
  public record Revision(Set<ByteString> settled, List<Version> writes) {}

  /** An entity's props in the base, the source, and the target before and after its commits. */
  private record Props(
      Map<String, Value> base,
      Map<String, Value> source,
      Map<String, Value> earlier,
      Map<String, Value> later) {
    PropSides was(String name) {
      return PropSides.of(name, base, source, earlier);
    }

    PropSides is(String name) {
      return PropSides.of(name, base, source, later);
    }
  }

  private final Sides sides;
  private final Conflicts conflicts;
  private final Edits edits;

  LateTargetProps(Sides sides, Conflicts conflicts, Edits edits) {
    this.sides = sides;
    this.conflicts = conflicts;
    this.edits = edits;
  }

  /** With the conflicts and the count as they are by now. */
  MergeResult restated(MergeResult result) {
    return conflicts.result().setEntities(edits.entities()).setLinks(result.getLinks()).build();
  }

  /** Follows the target from one snapshot to a later one. */
  public final class Step {
    private final MergeSide earlier;
    private final MergeSide later;
    private final MergeSide written;
    private final BooleanSupplier mayAlterOutcome;

    /** Its props may go on in the next page. */
    private String lastCounted = "";

    /**
     * @param mayAlterOutcome if not, it settles only the props that stay in conflict
     */
    Step(MergeSide earlier, MergeSide later, MergeSide written, BooleanSupplier mayAlterOutcome) {
      this.earlier = earlier;
      this.later = later;
      this.written = written;
      this.mayAlterOutcome = mayAlterOutcome;
    }

    /** Takes the keys page by page, in their order. */
    public Revision revise(Collection<ByteString> keys) {
      Multimap<String, ByteString> byEntity = Multimaps.index(keys, Keys::entity);
      Revision revision = new Revision(new HashSet<>(), new ArrayList<>());
      PropSides.forEachEntity(
          byEntity.keySet(),
          List.of(
              sides.base()::states,
              sides.source()::states,
              earlier::states,
              later::states,
              later.under(written)::states),
          (id, states) -> revise(id, byEntity.get(id), states, revision));
      return revision;
    }

    private void revise(
        String id, Collection<ByteString> keys, List<EntityState> states, Revision revision) {
      List<Map<String, Value>> all =
          states.stream().map(state -> Records.byName(state.getPropsList())).toList();
      Props props = new Props(all.get(0), all.get(1), all.get(2), all.get(3));
      boolean alters = mayAlterOutcome.getAsBoolean();
      for (ByteString key : keys) {
        String name = Keys.rest(key).getFirst();
        PropSides was = props.was(name);
        PropSides is = props.is(name);
        Value merged = is.merged(sides.sourceWins());
        boolean holds = merged.equals(all.get(4).getOrDefault(name, Value.getDefaultInstance()));
        if (alters
            ? !is.source().equals(is.base())
            : holds && was.isConflict() && is.isConflict()) {
          revision.settled().add(key);
          conflicts.restateProp(id, name, was, is);
          if (!holds) {
            revision.writes().add(Records.of(key, merged));
          }
        }
      }
      if (alters
          && !id.equals(lastCounted)
          && withoutProps(states.get(3)).equals(withoutProps(states.get(4)))) {
        lastCounted = id;
        edits.count(counted(props, props::is) - counted(props, props::was), 0);
      }
    }
  }

  private static EntityState withoutProps(EntityState state) {
    return state.toBuilder().clearProps().build();
  }

  /** 1 if the target takes any prop. */
  private int counted(Props props, Function<String, PropSides> values) {
    return Sets.union(props.base().keySet(), props.source().keySet()).stream()
            .map(values)
            .allMatch(prop -> prop.merged(sides.sourceWins()).equals(prop.target()))
        ? 0
        : 1;
  }
}
