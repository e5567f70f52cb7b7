package org.branchgraph.core.merge.remains;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.base.Ancestry;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.StoredSides;
import org.branchgraph.core.sync.lineage.GlobalBranch;
import org.branchgraph.core.view.View;

/**
 * One snapshot of a merge, as it is stored: a base, the source or the target. It tells whether a
 * given sweep of the collector lies in that snapshot's past.
 */
public final class SweptSnapshot {
  private final Ancestry ancestry;
  private final View view;
  private final MergeSide stored;
  private final Map<GlobalBranch, Long> line;
  private final Map<GlobalBranch, Long> held = new HashMap<>();
  private final Supplier<Long> forgottenUntil;

  public SweptSnapshot(Ancestry ancestry, View view, MergeSide stored) {
    this.ancestry = ancestry;
    this.view = view;
    this.stored = stored;
    line = ancestry.descents().held(view);
    forgottenUntil =
        Suppliers.memoize(
            () ->
                Maps.filterKeys(ancestry.descents().forgottenUntil(), line::containsKey)
                    .values()
                    .stream()
                    .reduce(0L, Math::max));
  }

  /** The marks of {@link Rebirth} may not tell what became of the ids of earlier sweeps. */
  long marksSince() {
    return view.layers().stream()
        .map(layer -> Snapshots.branch(ancestry.catalog().view(), layer.id()))
        .mapToLong(branch -> ancestry.descents().of(branch).getMarksSince())
        .map(stamp -> stamp == 0 ? Long.MAX_VALUE : stamp)
        .reduce(0, Math::max);
  }

  MergeSide stored() {
    return stored;
  }

  /** Its records under these keys, with the tombstones that only a deletion's mark still shows. */
  Map<ByteString, Version> records(List<ByteString> keys) {
    Map<ByteString, Version> found = stored.newest(keys);
    List<ByteString> lacking = keys.stream().filter(key -> !found.containsKey(key)).toList();
    Function<ByteString, Version> marks =
        StoredSides.lookUp(stored, Lists.transform(lacking, SweptSnapshot::deletionOf));
    for (ByteString key : lacking) {
      Version mark = marks.apply(deletionOf(key));
      if (Remains.areIn(mark)) {
        found.put(key, Records.tombstone(key).toBuilder().setStamp(mark.getStamp()).build());
      }
    }
    return found;
  }

  private static ByteString deletionOf(ByteString key) {
    return Rebirth.deletion(Keys.entity(key));
  }

  /** Through forks, syncs and restores alone, which all pass on the very records of the sweep. */
  boolean descendsFrom(GlobalSnapshot sweep) {
    return sweep.getStamp() <= line.getOrDefault(GlobalBranch.of(sweep), 0L);
  }

  boolean descendsFrom(SweptSnapshot earlier) {
    return earlier.line.entrySet().stream()
        .allMatch(each -> descendsFrom(each.getKey().at(each.getValue())));
  }

  /** Whether a partner that had these remains has been forgotten, so that others may lack them. */
  boolean mayKeepAlone(GlobalSnapshot sweep) {
    return sweep.getStamp() <= forgottenUntil.get();
  }

  /** By descent, or through any chain of merges. A limited merge passes on no sweep. */
  boolean holds(GlobalSnapshot sweep) {
    GlobalBranch branch = GlobalBranch.of(sweep);
    if (!descendsFrom(sweep) && !held.containsKey(branch)) {
      held.put(branch, ancestry.held(view, List.of(branch)).getOrDefault(branch, 0L));
    }
    return descendsFrom(sweep) || sweep.getStamp() <= held.getOrDefault(branch, 0L);
  }
}
