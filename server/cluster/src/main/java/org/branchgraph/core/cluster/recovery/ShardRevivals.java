package org.branchgraph.core.cluster.recovery;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.Revival;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.KeptStamps;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.catalog.RevivedMirrors;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.StrayHolds;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.cluster.Change;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.recovery.ShardPlanner.Part;
import org.branchgraph.core.cluster.recovery.ShardPlanner.Plan;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.route.LayerStates;

/** The plans for some shards, as the operator is told them and as the catalog records them. */
record ShardRevivals(Casualties casualties, List<Plan> plans) {
  /** One for each shard that is revived, or that cannot be. */
  List<Revival> report() {
    List<Revival> report = new ArrayList<>();
    for (Plan plan : plans) {
      if (!plan.obstacle().isEmpty()) {
        report.add(describe(plan.row()).setObstacle(plan.obstacle()).build());
      }
      for (Part part : plan.parts()) {
        if (part.survivor() instanceof ReplicaInventory survivor) {
          long kept = survivor.getSafe();
          report.add(
              describe(part.row())
                  .setSurvivor(casualties.name(survivor.getMember().getNode()))
                  .setKeptStamp(kept)
                  .setKeptUnixMillis(
                      kept == 0 ? 0 : new WallTimes(casualties.view()).toUnixMillis(kept))
                  .build());
        }
      }
    }
    return report;
  }

  private Revival.Builder describe(Shard shard) {
    List<String> branches =
        casualties
            .view()
            .branchesAfter("")
            .filter(branch -> Keys.firstPosition(branch.getId()) < shard.getTo())
            .filter(branch -> Keys.firstPosition(branch.getId() + 1) > shard.getFrom())
            .map(Branch::getName)
            .toList();
    return Revival.newBuilder().setShard(shard.getId()).addAllBranches(branches);
  }

  /** The shards that are revived, each with the stamp up to which it has lost nothing. */
  Map<Shard, Long> kept() {
    Map<Shard, Long> kept = new LinkedHashMap<>();
    for (Plan plan : plans) {
      for (Part part : plan.parts()) {
        if (part.survivor() instanceof ReplicaInventory survivor) {
          kept.putAll(WholeRanges.of(part.row(), survivor));
        }
      }
    }
    return kept;
  }

  /** The lost nodes on which a shard that is revived may be running on. */
  Set<String> lostHosts() {
    return plans.stream()
        .filter(plan -> plan.parts().stream().anyMatch(part -> part.survivor() != null))
        .flatMap(this::hosts)
        .filter(casualties.lost()::contains)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Stream<String> hosts(Plan plan) {
    return Stream.concat(
        GroupChanges.hosts(casualties.view(), plan.row()).stream(),
        plan.parts().stream()
            .flatMap(part -> Stream.ofNullable(part.survivor()))
            .flatMap(survivor -> survivor.getVotersList().stream())
            .map(Member::getNode));
  }

  /** By layer, the last epoch that any survivor has in that map. */
  private Map<Integer, Long> lastEpochs(Function<ReplicaInventory, Map<Integer, Long>> map) {
    Map<Integer, Long> last = new TreeMap<>();
    for (Plan plan : plans) {
      for (Part part : plan.parts()) {
        if (part.survivor() instanceof ReplicaInventory survivor) {
          map.apply(survivor).forEach((layer, epoch) -> last.merge(layer, epoch, Math::max));
        }
      }
    }
    return last;
  }

  /** The survivor may have missed an undeletion, or the catalog a deletion. */
  private static void tellIfLive(Catalog.Update update, int layer, long retiredIn) {
    String key = Integer.toString(layer);
    if (update.branch(layer) instanceof Branch branch
        && BranchStatus.of(branch).isWritable()
        && branch.getEpoch() != retiredIn
        && update.get(LayerStates.UNTOLD, key) == null) {
      long epoch = Math.max(branch.getEpoch(), retiredIn);
      update.put(
          LayerStates.UNTOLD,
          key,
          LayerState.newBuilder()
              .setLayer(layer)
              .setLife(LayerState.Life.LIVE)
              .setEpoch(epoch)
              .build());
    }
  }

  private static LayerState.Life lifeOf(Branch.Builder branch) {
    return BranchStatus.of(branch).isLive() ? LayerState.Life.LIVE : LayerState.Life.RETIRED;
  }

  void write(Catalog.Update update, long now) {
    long revival = CatalogScalar.REVIVALS.in(update) + 1;
    for (Plan plan : plans) {
      if (!plan.parts().isEmpty()) {
        write(update, plan, revival, now);
      }
    }
    Map<Shard, Long> kept = kept();
    LostCommits.after(update, kept);
    RevivedMirrors.mark(update, kept, now);
    new KeptStamps(update, kept)
        .quarantine(branch -> LayerStates.setLife(update, branch, lifeOf(branch), now));
    lastEpochs(ReplicaInventory::getHoldsMap)
        .forEach((layer, epoch) -> StrayHolds.note(update, layer, epoch));
    lastEpochs(ReplicaInventory::getRetiredMap)
        .forEach((layer, epoch) -> tellIfLive(update, layer, epoch));
    casualties.markAbsent(update);
    // A survivor may have missed the cluster's version, so the shards are told again.
    CatalogScalar.VERSION_LOGGED.set(update, 0);
  }

  private static void write(Catalog.Update update, Plan plan, long revival, long now) {
    int id = plan.row().getId();
    if (!Objects.equals(plan.row(), update.shard(id))) {
      throw UNAVAILABLE.because(PlacedGroups.name(id) + " has changed meanwhile; try again");
    }
    // A split has either happened, and its child is among the parts, or is called off.
    if (GroupChanges.of(update, id) instanceof Change change
        && (change.getChild() != 0
            || !plan.parts()
                .getFirst()
                .row()
                .getMembersList()
                .equals(plan.row().getMembersList()))) {
      GroupChanges.drop(update, id);
    }
    for (Part part : plan.parts()) {
      Shard row =
          part.row().getId() == id ? part.row() : part.row().toBuilder().setBornAt(now).build();
      if (part.survivor() instanceof ReplicaInventory survivor) {
        GroupChanges.revive(update, row, survivor.getMember(), revival);
      } else {
        PlacedGroups.put(update, row.toBuilder());
      }
    }
  }
}
