package org.branchgraph.core.transaction.snapshot;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import org.branchgraph.api.Begin;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.Views;

/** Opens the kind of snapshot that a transaction asks for. */
public record SnapshotFactory(
    Clock clock,
    SnapshotFloor floor,
    Views views,
    Router router,
    Fallbacks fallbacks,
    RollCall rollCall,
    LeaderClocks leaderClocks,
    WriteIntentPredictor writeIntents) {

  /** For the past, or a mirror. */
  public static boolean isFixed(Branch branch, Begin begin) {
    return begin.getAt() != 0 || branch.getMirror();
  }

  public FixedSnapshot fixed(BranchReader layers, Begin begin, Deadline deadline) {
    Branch branch = layers.branch();
    View view =
        begin.getAt() != 0
            ? views.at(branch, begin.getAt(), deadline)
            : mirrorView(branch, begin.getAfter(), deadline);
    return new FixedSnapshot(layers.reader(), views, branch, view);
  }

  /** For a job that has leased the stamp. Retention is then no limit, though the horizon is. */
  public FixedSnapshot leased(BranchReader layers, long stamp) {
    return new FixedSnapshot(
        layers.reader(), views, layers.branch(), views.leased(layers.branch(), stamp));
  }

  public WeakSnapshot weak(BranchReader layers, Begin begin) {
    return new WeakSnapshot(layers, clock, floor, views, fallbacks, rollCall, begin);
  }

  public StrongSnapshot strong(BranchReader layers, Claim claim, long after, boolean collector) {
    return new StrongSnapshot(
        layers, clock, floor, views, router, leaderClocks, writeIntents, claim, after, collector);
  }

  /** For what edits depend on, which they write whatever the programs' habits. */
  public StrongSnapshot forEdits(BranchReader layers, Claim claim, long after) {
    return new StrongSnapshot(
        layers,
        clock,
        floor,
        views,
        router,
        leaderClocks,
        new WriteIntentPredictor(),
        claim,
        after,
        false);
  }

  private View mirrorView(Branch mirror, long after, Deadline deadline) {
    View view = views.published(mirror);
    if (view.stamp() < after) {
      view = views.latest(mirror, deadline);
    }
    if (view.stamp() < after) {
      throw UNAVAILABLE.because("no sync has brought the mirror up to stamp " + after);
    }
    return view;
  }
}
