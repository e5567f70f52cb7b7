package org.branchgraph.core.sync.load;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.List;
import org.branchgraph.api.LoadRefusal;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.compare.Snapshots;
import org.jspecify.annotations.Nullable;

/** The catalog's rows of loads. */
public final class LoadJobs {
  /** Keyed by the decimal layer. */
  static final CatalogTable<LoadJob> TABLE = new CatalogTable<>("load", LoadJob.parser());

  private LoadJobs() {}

  static @Nullable LoadJob on(CatalogView catalog, int layer) {
    return catalog.get(TABLE, Integer.toString(layer));
  }

  /** Whether a load holds the branch, which has nothing but root until that ends. */
  public static boolean isFilling(CatalogView catalog, Branch branch) {
    return on(catalog, branch.getId()) instanceof LoadJob job
        && job.getCreatedIn() == branch.getCreatedIn()
        && (phase(job) == Phase.OPEN || phase(job) == Phase.CHECKING);
  }

  /**
   * Takes the branches that are being filled as they were before, so that a backup of the others
   * need not wait. The catalog must be newer than the snapshots.
   */
  public static List<NamedSnapshot> beforeLoads(CatalogView catalog, List<NamedSnapshot> latest) {
    List<NamedSnapshot> readable = Snapshots.beforeLoads(catalog, latest);
    for (int i = 0; i < latest.size(); i++) {
      if (!readable.get(i).equals(latest.get(i))) {
        requireNoTagAbove(
            catalog, Snapshots.branch(catalog, latest.get(i).getSnapshot().getBranch()));
      }
    }
    return readable;
  }

  /** A node of release 0.6.0 makes such tags, and nobody can read them until the load ends. */
  private static void requireNoTagAbove(CatalogView catalog, Branch branch) {
    if (Pins.tags(catalog, branch.getId()).values().stream()
        .anyMatch(tag -> tag.getStamp() > branch.getReadableUntil())) {
      throw INVALID_ARGUMENT.because(
          "an import is loading '%s', which has a tag from since it began; wait for its end, or delete the tag"
              .formatted(branch.getName()));
    }
  }

  /** Null once it has been erased. */
  static @Nullable Branch branchOf(CatalogView catalog, LoadJob job) {
    Branch branch = catalog.branch(job.getLayer());
    return branch != null && branch.getCreatedIn() == job.getCreatedIn() ? branch : null;
  }

  static Phase phase(LoadJob job) {
    return job.getState().getPhase();
  }

  static boolean hasEnded(LoadJob job) {
    return phase(job) == Phase.COMMITTED || phase(job) == Phase.UNDONE;
  }

  static boolean isCommit(LoadJob job) {
    return phase(job) == Phase.COMMITTING || phase(job) == Phase.COMMITTED;
  }

  /** The stamp of the layer's last load that has committed, or 0. */
  static long lastCommit(LoadJob job) {
    return isCommit(job) ? job.getState().getStamp() : job.getEarlierCommit();
  }

  static boolean isUndecided(LoadJob job) {
    return phase(job) == Phase.OPENING || phase(job) == Phase.OPEN || phase(job) == Phase.CHECKING;
  }

  static LoadJob.Builder in(Phase phase, LoadJob job) {
    return job.toBuilder().setState(job.getState().toBuilder().setPhase(phase));
  }

  static LoadJob.Builder refused(LoadJob job, LoadRefusal.Builder refusal) {
    LoadJob.Builder undoing = in(Phase.UNDOING, job);
    undoing.getStateBuilder().setRefusal(refusal);
    return undoing;
  }

  static LoadRefusal.Builder because(String message) {
    return LoadRefusal.newBuilder().setMessage(message);
  }

  /**
   * Also keeps the branch's weak reads and forks below the load's stamp for as long as it is
   * undecided.
   */
  static LoadJob put(Catalog.Update update, LoadJob.Builder changed) {
    LoadJob job = changed.build();
    update.put(TABLE, Integer.toString(job.getLayer()), job);
    long stamp = job.getState().getStamp();
    if (branchOf(update, job) instanceof Branch branch) {
      Branch.Builder row = branch.toBuilder().setLoading(isUndecided(job));
      if (stamp != 0 && isUndecided(job) && branch.getReadableUntil() == 0) {
        row.setReadableUntil(stamp - 1);
      } else if (stamp != 0 && !isUndecided(job) && branch.getReadableUntil() == stamp - 1) {
        row.clearReadableUntil();
      }
      if (!row.build().equals(branch)) {
        update.put(row);
      }
    }
    return job;
  }
}
