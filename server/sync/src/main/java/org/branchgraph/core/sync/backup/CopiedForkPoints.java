package org.branchgraph.core.sync.backup;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.GlobalBranch;

/**
 * Finds the originals of the copies that branches were forked from, as one that was restored alone
 * is. A merge from such a fork point trusts a deletion only while the original has that stamp.
 */
public record CopiedForkPoints(CatalogView catalog, Retained retained) {
  public Set<Snapshot> originalsAmong(List<NamedSnapshot> goals) {
    Descents descents = new Descents(catalog);
    SetMultimap<GlobalBranch, Long> copied = LinkedHashMultimap.create();
    for (NamedSnapshot goal : goals) {
      for (Snapshot ancestor : goal.getAncestorsList()) {
        Branch copy = Snapshots.branch(catalog, ancestor.getBranch());
        if (copy.getMirror() || copy.getKeepsRemains()) {
          copied.put(
              GlobalBranch.of(descents.name(copy.getId(), ancestor.getStamp())),
              ancestor.getStamp());
        }
      }
    }
    Set<Snapshot> originals = new LinkedHashSet<>();
    for (NamedSnapshot goal : goals) {
      Branch branch = Snapshots.branch(catalog, goal.getSnapshot().getBranch());
      for (GlobalSnapshot end : descents.own(branch, goal.getSnapshot().getStamp())) {
        copied.get(GlobalBranch.of(end)).stream()
            .filter(
                stamp ->
                    !branch.getMirror() && stamp <= end.getStamp() && retained.holds(branch, stamp))
            .forEach(stamp -> originals.add(Snapshots.of(branch.getId(), stamp)));
      }
    }
    return originals;
  }
}
