package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.List;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.route.Router;

/** Puts a fact into every shard's log. Shards that are split off later inherit it. */
public record AllShards(Catalog catalog, Router router) {
  private static final int SHARDS_AT_ONCE = 128;

  /** The command must be safe to repeat: a shard that is split meanwhile takes another round. */
  public void tell(AdminCommand command, Deadline deadline) {
    while (true) {
      List<Shard> shards = List.copyOf(catalog.refresh(deadline).shards());
      List<Boolean> unsplit =
          Parallel.map(
              router.lane(), shards, SHARDS_AT_ONCE, shard -> tell(shard, command, deadline));
      if (!unsplit.contains(false)) {
        return;
      }
      deadline.backOff(Integer.MAX_VALUE, UNAVAILABLE.because("a shard is being split; try again"));
    }
  }

  private boolean tell(Shard shard, AdminCommand command, Deadline deadline) {
    Shard told =
        router.leaderCall(shard.getId(), ShardCalls.ADMIN_COMMAND, command, deadline).getShard();
    return told.getTo() == shard.getTo();
  }
}
