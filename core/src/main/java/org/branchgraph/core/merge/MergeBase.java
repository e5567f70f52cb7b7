package org.branchgraph.core.merge;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Delta;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/**
 * Finds what a merge compares both sides with: the snapshots that both hold, by descent or through
 * any chain of merges, and that no other such snapshot holds. Mostly there is one.
 */
final class MergeBase {
  /** Each is compared with the source, and with all the others. */
  private static final int BASES_MAX = 32;

  private static final String WAY_OUT =
      "; check with diff that neither side has put a value back, and merge with --from-fork-point";

  private final Ancestry ancestry;
  private final CatalogView catalog;
  private final Retained retained;
  private final List<Snapshot> candidates = new ArrayList<>();

  /** The catalog must be newer than the markers that were read, or it may lack their pins. */
  MergeBase(Ancestry ancestry, CatalogView catalog) {
    this.ancestry = ancestry;
    this.catalog = catalog;
    retained = new Retained(catalog);
  }

  /** Given what each side holds of each branch. Unrelated branches have the empty graph. */
  List<View> find(Map<Integer, Long> source, Map<Integer, Long> target) {
    source.forEach(
        (id, offered) -> {
          long stamp = Math.min(offered, target.getOrDefault(id, 0L));
          Branch branch = catalog.branch(id);
          // An older stamp is that of an earlier branch with the same id.
          if (stamp > (branch == null ? 0 : branch.getForkedAt())) {
            candidates.add(Snapshots.of(id, stamp));
          }
        });
    // The newest mostly holds all the others, but either of two branches may run ahead.
    candidates.sort(
        Comparator.comparingLong(Snapshot::getStamp).thenComparing(Snapshot::getBranch).reversed());
    Map<Snapshot, Map<Integer, Long>> best = dropHeld();
    for (Snapshot holder : List.copyOf(candidates)) {
      Map<Integer, Long> held = best.get(holder);
      if (held != null && candidates.contains(holder)) {
        candidates.removeIf(other -> !other.equals(holder) && isHeldInEffect(other, holder, held));
      }
    }
    candidates.forEach(this::requireStored);
    return candidates.isEmpty()
        ? List.of(Delta.NOTHING)
        : candidates.stream().map(each -> Snapshots.view(catalog, each)).toList();
  }

  /** Drops the candidates that another holds. Returns what those that were asked hold. */
  private Map<Snapshot, Map<Integer, Long>> dropHeld() {
    Map<Snapshot, Map<Integer, Long>> asked = new HashMap<>();
    while (candidates.size() > 1) {
      Snapshot holder =
          candidates.stream()
              .filter(each -> !asked.containsKey(each) && isStored(each))
              .findFirst()
              .orElse(null);
      if (holder == null) {
        break;
      } else if (candidates.stream().filter(asked::containsKey).count() == BASES_MAX) {
        throw INVALID_ARGUMENT.because(
            "both sides have separately merged more than " + BASES_MAX + " branches" + WAY_OUT);
      }
      View view = Snapshots.view(catalog, holder);
      Side side = Side.of(ancestry.gateway(), view, ancestry.deadline());
      Map<Integer, Long> held = Ancestry.held(view, side, layersOfCandidates());
      asked.put(holder, held);
      candidates.removeIf(
          other ->
              !other.equals(holder)
                  && other.getStamp() <= held.getOrDefault(other.getBranch(), 0L));
    }
    return asked;
  }

  private List<Integer> layersOfCandidates() {
    return candidates.stream().flatMap(each -> lineage(each).stream()).distinct().toList();
  }

  private List<Integer> lineage(Snapshot snapshot) {
    List<Integer> ids = new ArrayList<>();
    for (int id = snapshot.getBranch(); id != 0; ) {
      ids.add(id);
      Branch branch = catalog.branch(id);
      id = branch == null ? 0 : branch.getParent();
    }
    return ids;
  }

  /** Stamps pass without commits, so an earlier stamp of a branch may be the same snapshot. */
  private boolean isHeldInEffect(Snapshot snapshot, Snapshot holder, Map<Integer, Long> held) {
    if (!isStored(snapshot)) {
      return false;
    }
    View view = Snapshots.view(catalog, snapshot);
    for (Layer layer : view.layers()) {
      long since = held.getOrDefault(layer.id(), 0L);
      // After a stamp that is not kept, pruning may have removed all trace of a deletion.
      Layer inherited = Delta.layerOf(Snapshots.view(catalog, holder), layer.id());
      boolean kept =
          since == 0
              || (inherited != null && inherited.stamp() == since)
              || isStored(Snapshots.of(layer.id(), since));
      if (since < layer.stamp() && !kept) {
        return false;
      }
    }
    return ancestry.addsNothing(view, held);
  }

  private boolean isStored(Snapshot snapshot) {
    Branch branch = catalog.branch(snapshot.getBranch());
    return branch != null && retained.holds(branch, snapshot.getStamp());
  }

  private void requireStored(Snapshot base) {
    if (!isStored(base)) {
      Branch branch = catalog.branch(base.getBranch());
      throw EXPIRED.because(
          "the base of this merge, %s at stamp %d, is no longer stored%s"
              .formatted(
                  branch == null ? "a deleted branch" : "'" + branch.getName() + "'",
                  base.getStamp(),
                  WAY_OUT));
    }
  }
}
