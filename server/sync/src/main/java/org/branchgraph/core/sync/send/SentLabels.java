package org.branchgraph.core.sync.send;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Range;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.UnfinishedRun;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchLabels;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.lineage.Runs;

/**
 * Adds labels to a plan. They are those from before its stamp was chosen, so a copy that is
 * labelled as done has every commit that was made before it was so labelled.
 */
record SentLabels(CatalogView before, CatalogView after) {
  SyncPlan addTo(SyncPlan planned) {
    Map<Integer, Snapshot> goals = new HashMap<>();
    for (NamedSnapshot goal : planned.getGoalsList()) {
      goals.put(goal.getSnapshot().getBranch(), goal.getSnapshot());
    }
    SyncPlan.Builder plan = planned.toBuilder();
    if (plan.hasManifest()) {
      for (Manifest.Entry.Builder entry : plan.getManifestBuilder().getBranchesBuilderList()) {
        if (goals.get(entry.getBranch().getId()) instanceof Snapshot goal) {
          entry.putAllLabels(of(goal));
        }
      }
      return plan.build();
    }
    for (SyncPlan.Wave.Builder wave : plan.getWavesBuilderList()) {
      for (UnfinishedRun.Builder each : wave.getRunsBuilderList()) {
        // The partner knows a run that it has begun by all its fields.
        if (goals.get(each.getRun().getBranch().getId()) instanceof Snapshot goal
            && Runs.isNamed(each.getRun())
            && Runs.stamp(each.getRun()) == goal.getStamp()
            && each.getMissingList().equals(List.of(Range.getDefaultInstance()))) {
          each.getRunBuilder().clearLabels().putAllLabels(of(goal));
        }
      }
    }
    return plan.build();
  }

  /** A mirror's labels come with its snapshots, and each of those is passed on only once. */
  private Map<String, String> of(Snapshot goal) {
    Branch branch = Snapshots.branch(after, goal.getBranch());
    if (branch.getMirror() && Snapshots.lastPublished(branch) == goal.getStamp()) {
      return BranchLabels.of(after, branch.getId());
    }
    // A rebase may have made the branch since.
    return before.branchNamed(branch.getName()) instanceof Branch then
            && Rebases.firstOfLine(then).equals(Rebases.firstOfLine(branch))
        ? BranchLabels.of(before, then.getId())
        : Map.of();
  }
}
