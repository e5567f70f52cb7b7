package org.branchgraph.core.sync.backup;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Int64Value;
import java.util.Set;
import org.branchgraph.core.branch.Lifecycle;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.chunk.Retries;

/**
 * Keeps commits out of the branch that a restore replaces, from before it is found empty until it
 * is deleted. Its shards take it for deleted already, so a freeze that leads nowhere must be ended.
 */
public record Freeze(Catalog catalog, Clock clock, Router router) {
  /** Keyed by decimal branch id: when it began. */
  private static final CatalogTable<Int64Value> TABLE =
      new CatalogTable<>("frozen", Int64Value.parser());

  /** Returns, once the branch's shards refuse commits, the epoch under which they do. */
  long begin(Branch seen, Deadline deadline) {
    long epoch =
        Retries.update(
            catalog,
            deadline,
            update -> {
              Branch branch = update.branch(seen.getId());
              if (branch == null || BranchStatus.of(branch).isDeleted()) {
                throw UNAVAILABLE.because("another restore has just ended; try again");
              }
              Branch.Builder frozen = branch.toBuilder();
              new Lifecycle(catalog, clock, router)
                  .setLife(update, frozen, LayerState.Life.RETIRED);
              update.put(TABLE, Integer.toString(seen.getId()), Int64Value.of(clock.now()));
              return frozen.getEpoch();
            });
    return Retries.repeatable(
        () -> {
          new Lifecycle(catalog, clock, router).awaitShards(Set.of(seen.getName()), deadline);
          return epoch;
        });
  }

  /** For the update that deletes the branch. */
  static void requireUnbroken(Catalog.Update update, Branch seen, long epoch) {
    Branch branch = update.branch(seen.getId());
    if (branch == null || branch.getEpoch() != epoch) {
      throw UNAVAILABLE.because("'" + seen.getName() + "' has changed meanwhile; try again");
    }
    update.remove(TABLE, Integer.toString(seen.getId()));
  }

  /** Lets commits into the branches that were frozen before the stamp. */
  public void end(Catalog.Update update, long before) {
    update
        .rows(TABLE, "")
        .forEach(
            (id, since) -> {
              if (since.getValue() < before) {
                update.remove(TABLE, id);
                Branch branch = update.branch(Integer.parseInt(id));
                if (branch != null && BranchStatus.of(branch).isLive()) {
                  new Lifecycle(catalog, clock, router)
                      .setLife(update, branch.toBuilder(), LayerState.Life.LIVE);
                }
              }
            });
  }
}
