package org.branchgraph.core.shard.read;

import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;

import java.util.function.Supplier;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Figure;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.Resumption;
import org.branchgraph.core.catalog.Resumptions;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.EraEnd;
import org.branchgraph.core.shard.Progress;
import org.branchgraph.core.shard.state.ShardState;

/**
 * Holds reads back after a full stop, until the shards have been compared. If they were put back
 * from snapshots of different moments, a branch on several of them may have part of a commit.
 *
 * <p>The comparison needs the catalog and every shard. So the wait has a limit, or one lost shard
 * would stop all the others.
 */
public record EraCheck(Supplier<CatalogView> catalog, Clock clock) {
  /** For the other shards to resume, from when this one has. */
  private static final long RESUMING_MAX = 3 * Stamps.SECOND;

  /** Once they all have. */
  private static final long COMPARING_MAX = 15 * Stamps.SECOND;

  void requirePassed(ShardState state, int layer, long stamp) {
    Progress progress = state.progress();
    EraEnd former = progress.getFormerEra();
    if (!progress.hasFormerEra()
        || state.closed() > former.getNextClosed() + COMPARING_MAX
        || stamp <= former.getSafe()) {
      return;
    }
    CatalogView view = catalog.get();
    if (Resumptions.last(view) instanceof Resumption last && view.onlyShardOf(layer) == null) {
      boolean allResumed = last.getEra() == progress.getEra() && last.getAwaitedCount() == 0;
      boolean inDoubt =
          Figure.ERA_CHECKED.in(view) != progress.getEra() || isQuarantined(view, layer, stamp);
      long waited = clock.now() - former.getNextClosed();
      if (inDoubt && waited < (allResumed ? COMPARING_MAX : RESUMING_MAX)) {
        throw LOCKED.because("the shards are being compared after a restart; try again shortly");
      }
    }
  }

  /** The reader's node may not have heard the verdict yet. */
  private static boolean isQuarantined(CatalogView view, int layer, long stamp) {
    return view.branch(layer) instanceof Branch branch
        && branch.getDeletedAt() == 0
        && !branch.getMirror()
        && Quarantine.covers(branch)
        && stamp > branch.getQuarantinedAbove();
  }
}
