package org.branchgraph.core.shard.read;

import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;

import java.util.function.Predicate;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Comparison;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.Resumption;
import org.branchgraph.core.catalog.Resumptions;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Entry;
import org.branchgraph.core.shard.EraEnd;
import org.branchgraph.core.shard.Progress;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.state.ShardState;

/**
 * Holds one replica's work back after a full stop, until the shards have been compared. If they
 * were put back from snapshots of different moments, a branch on several of them may have part of a
 * commit. Any one of its shards may be the only one that can show that.
 *
 * <p>So a shard whose folder may be old waits for all of the branch's shards, however long that
 * takes. Any other waits only a moment, or one lost shard would stop the rest after every restart.
 */
public final class EraCheck {
  /** For the other shards to resume, from when this one has. */
  private static final long RESUMING_MAX = 3 * Stamps.SECOND;

  /** Once they all have. It is also the time that readers' nodes get to hear the verdict. */
  private static final long COMPARING_MAX = 15 * Stamps.SECOND;

  private final Supplier<CatalogView> catalog;
  private final Clock clock;

  /** Until the shard has run in the clock's present era. */
  private boolean folderMayBeOld;

  private long verdictEra;
  private long verdictHeardAt;

  public EraCheck(Supplier<CatalogView> catalog, Clock clock, boolean folderMayBeOld) {
    this.catalog = catalog;
    this.clock = clock;
    this.folderMayBeOld = folderMayBeOld;
  }

  public void noteApplied(Progress progress) {
    folderMayBeOld = folderMayBeOld && !(clock.isAgreed() && progress.getEra() == clock.era());
  }

  /** For the entry with which a leader begins an era. */
  public void describeEnd(Progress progress, Entry.Builder entry) {
    if (progress.getVersion() >= ClusterVersion.SINCE_0_5_0 && progress.getEra() != 0) {
      entry.setEraDoubted(folderMayBeOld).setEraUncompared(holdsAnyLayer(progress));
    }
  }

  /** Lets a weak reader drop back to what the shard serves. */
  public void describeHold(Progress progress, ReplicaStatus.Builder status) {
    if (holdsAnyLayer(progress)) {
      EraEnd former = progress.getFormerEra();
      status.setHeldAbove(former.getSafe()).setHeldLong(waited(former) > COMPARING_MAX);
    }
  }

  /** A commit could rest on the part, and would replace the notes by which it is found. */
  public void requireWritable(ShardState state, int layer) {
    if (state.progress().getFormerEra().getDoubted()) {
      requirePassed(state, layer, Long.MAX_VALUE);
    }
  }

  void requirePassed(ShardState state, int layer, long stamp) {
    Progress progress = state.progress();
    EraEnd former = progress.getFormerEra();
    if (!progress.hasFormerEra() || stamp <= former.getSafe() || isOver(state)) {
      return;
    }
    CatalogView view = catalog.get();
    if (Resumptions.last(view) instanceof Resumption last && view.onlyShardOf(layer) == null) {
      boolean allResumed = last.getEra() == progress.getEra() && last.getAwaitedCount() == 0;
      boolean inDoubt =
          isAwaited(view, progress, each -> each == layer) || isQuarantined(view, layer, stamp);
      if (inDoubt
          && (former.getDoubted()
              || waited(former) < (allResumed ? COMPARING_MAX : RESUMING_MAX))) {
        throw LOCKED.because(
            "the branch's shards must all be compared after a restart; try again shortly, or see `branchgraph status`");
      }
    }
  }

  private boolean isOver(ShardState state) {
    Progress progress = state.progress();
    if (!progress.getFormerEra().getDoubted()) {
      return state.closed() > progress.getFormerEra().getNextClosed() + COMPARING_MAX;
    } else if (verdictEra != progress.getEra() && hasVerdict(catalog.get(), progress)) {
      verdictEra = progress.getEra();
      verdictHeardAt = state.closed();
    }
    return verdictEra == progress.getEra() && state.closed() > verdictHeardAt + COMPARING_MAX;
  }

  private long waited(EraEnd former) {
    return clock.now() - former.getNextClosed();
  }

  private boolean holdsAnyLayer(Progress progress) {
    Shard shard = progress.getShard();
    return progress.getFormerEra().getDoubted()
        && isAwaited(
            catalog.get(),
            progress,
            layer ->
                Keys.firstPosition(layer) < shard.getTo()
                    && Keys.firstPosition(layer + 1) > shard.getFrom());
  }

  private boolean isAwaited(CatalogView view, Progress progress, Predicate<Integer> layers) {
    return !hasVerdict(view, progress)
        && (!(Resumptions.comparison(view, progress.getEra()) instanceof Comparison partial)
            || partial.getAwaitedLayersList().stream().anyMatch(layers));
  }

  /** A replica that lags may still be in an era before the one that was compared last. */
  private boolean hasVerdict(CatalogView view, Progress progress) {
    long checked = CatalogScalar.ERA_CHECKED.in(view);
    return checked == progress.getEra()
        || (checked > progress.getEra() && progress.getEra() != clock.era());
  }

  /** The reader's node may not have heard the verdict yet. */
  private static boolean isQuarantined(CatalogView view, int layer, long stamp) {
    return view.branch(layer) instanceof Branch branch
        && BranchStatus.of(branch).isWritable()
        && Quarantine.covers(branch)
        && stamp > branch.getQuarantinedAbove();
  }
}
