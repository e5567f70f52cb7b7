package org.branchgraph.core.transaction.snapshot;

import static org.branchgraph.core.runtime.Failure.Kind.CUT_OFF;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.List;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Resumption;
import org.branchgraph.core.catalog.Resumptions;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.Views;

/**
 * The era of the clock in which a weak snapshot is taken.
 *
 * <p>When the whole cluster has stood still, its clock starts a new era, perhaps below the stamps
 * of the last commits. A stamp that looks recent could then lack a commit of yesterday. So a
 * snapshot is fresh only from the era's {@link #firstStamp} on, and only if all of its branch's
 * shards have entered the era.
 */
final class SnapshotEra {
  /** The catalog mostly has all shards by then, which saves every node from asking each. */
  private static final long RECORDING_MAX = 3 * Stamps.SECOND;

  /** A shard within reach that has not entered an era of this age is taken to be down. */
  private static final long RESUMING_MAX = 15 * Stamps.SECOND;

  private final BranchReader layers;
  private final Clock clock;
  private final Views views;
  private final RollCall rollCall;
  private final boolean freshOnly;
  private long era;
  private long firstStamp;
  private boolean lacksShard;

  SnapshotEra(BranchReader layers, Clock clock, Views views, RollCall rollCall, boolean freshOnly) {
    this.layers = layers;
    this.clock = clock;
    this.views = views;
    this.rollCall = rollCall;
    this.freshOnly = freshOnly;
  }

  /** As {@link Clock#era}. */
  long name() {
    return era;
  }

  long firstStamp() {
    return firstStamp;
  }

  /** Whether some shard of the branch is not known to have entered it. */
  boolean lacksShard() {
    return lacksShard;
  }

  /** Becomes the clock's present era. Throws while that is in doubt, or shards are still due. */
  void enter(Deadline deadline) {
    if (!enterAtOnce()) {
      askShards(deadline);
    }
  }

  /** As {@link #enter}, but returns false where that would have to ask shards. */
  boolean enterAtOnce() {
    // Until then its clock is as old as its disk, and would pass a stale stamp as recent.
    firstStamp = clock.runningSince();
    era = clock.era();
    lacksShard = false;
    return !layers.isWide() || passRecordedEraStart().isEmpty();
  }

  /** The stamp stands for all of the branch's shards, also for those that are never read. */
  private void askShards(Deadline deadline) {
    if (clock.now() - era < RECORDING_MAX) {
      throw notResumed();
    }
    RollCall.Result result = passEraStart(deadline);
    if (result == RollCall.Result.SOME_LATE && clock.now() - era < RESUMING_MAX) {
      throw notResumed();
    } else if (result != RollCall.Result.ALL_ENTERED) {
      // The shard may have resumed before it fell silent.
      views.catchUp(freshOnly, deadline);
      lacksShard = passEraStart(deadline) != RollCall.Result.ALL_ENTERED;
    }
    if (era != clock.era()) {
      throw clockJustSet();
    } else if (lacksShard && freshOnly) {
      throw CUT_OFF.because("this node has not heard of all the branch's shards since a restart");
    }
  }

  /** Keeps the stamp above the commits of earlier eras, on the shards that have resumed. */
  private RollCall.Result passEraStart(Deadline deadline) {
    RollCall.Result result = rollCall.ask(passRecordedEraStart(), deadline);
    firstStamp = Math.max(firstStamp, rollCall.start());
    return result;
  }

  /** As {@link #passEraStart}, by the catalog alone. Returns the shards that this leaves out. */
  private List<Shard> passRecordedEraStart() {
    CatalogView catalog = layers.catalog().view();
    Resumption resumption = Resumptions.last(catalog);
    if (resumption == null) {
      return List.of();
    } else if (resumption.getEra() == era) {
      firstStamp = Math.max(firstStamp, resumption.getStart());
    }
    return Resumptions.lacking(resumption, era, catalog, layers.id());
  }

  private static Failure notResumed() {
    return UNAVAILABLE.because("the branch's shards have not all resumed yet; try again");
  }

  static Failure clockJustSet() {
    return UNAVAILABLE.because("the cluster's clock has just been set; try again");
  }
}
