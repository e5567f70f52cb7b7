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
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.Losses;
import org.branchgraph.core.catalog.Losses.Remnant;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.StrayHolds;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.cluster.Change;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.recovery.ShardPlanner.Fate;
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
      for (Part part : plan.obstacle().isEmpty() ? plan.hit().toList() : List.<Part>of()) {
        long kept = part.best().getSafe();
        report.add(
            describe(part.row())
                .setSurvivor(casualties.name(part.best().getMember().getNode()))
                .setKeptStamp(kept)
                .setKeptUnixMillis(
                    kept == 0 ? 0 : new WallTimes(casualties.view()).toUnixMillis(kept))
                .build());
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

  /** Whether any shard goes on by these plans, and may have lost commits. */
  boolean reviveAny() {
    return plans.stream().anyMatch(plan -> plan.obstacle().isEmpty() && plan.hit().count() > 0);
  }

  private Map<Shard, Remnant> remnants() {
    Map<Shard, Remnant> left = new LinkedHashMap<>();
    for (Part part : plans.stream().flatMap(Plan::hit).toList()) {
      ReplicaInventory best = part.best();
      long lastCommit = best.hasLastCommit() ? best.getLastCommit() : Long.MAX_VALUE;
      boolean isCut = part.fate() == Fate.REFOUNDED;
      WholeRanges.of(part.row(), best)
          .forEach((range, stamp) -> left.put(range, new Remnant(stamp, lastCommit, isCut)));
    }
    return left;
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
        Stream.concat(Stream.of(plan.row()), plan.undone().stream())
            .flatMap(row -> GroupChanges.hosts(casualties.view(), row).stream()),
        plan.parts().stream()
            .flatMap(part -> Stream.ofNullable(part.survivor()))
            .flatMap(survivor -> survivor.getVotersList().stream())
            .map(Member::getNode));
  }

  /** By layer, the last epoch that any survivor has in that map. */
  private Map<Integer, Long> lastEpochs(Function<ReplicaInventory, Map<Integer, Long>> map) {
    Map<Integer, Long> last = new TreeMap<>();
    for (Part part : plans.stream().flatMap(Plan::hit).toList()) {
      map.apply(part.best()).forEach((layer, epoch) -> last.merge(layer, epoch, Math::max));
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
    Losses.record(
        update,
        remnants(),
        now,
        branch -> LayerStates.setLife(update, branch, lifeOf(branch), now));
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
    Part first = plan.parts().getFirst();
    if (first.survivor() == null && first.row().equals(plan.row())) {
      return;
    }
    for (Shard child : plan.undone()) {
      if (!Objects.equals(child, update.shard(child.getId()))) {
        throw UNAVAILABLE.because(
            PlacedGroups.name(child.getId()) + " has changed meanwhile; try again");
      }
      update.remove(CatalogTable.SHARDS, Integer.toString(child.getId()));
      GroupChanges.drop(update, child.getId());
    }
    // A split has either happened, and its child is among the parts, or is called off.
    if (GroupChanges.of(update, id) instanceof Change change
        && (change.getChild() != 0
            || !first.row().getMembersList().equals(plan.row().getMembersList()))) {
      GroupChanges.drop(update, id);
    }
    for (Part part : plan.parts()) {
      Shard row =
          part.row().getId() == id && !part.row().getStartsEmpty()
              ? part.row()
              : part.row().toBuilder().setBornAt(now).build();
      if (part.survivor() instanceof ReplicaInventory survivor) {
        GroupChanges.revive(update, row, survivor.getMember(), revival);
      } else {
        PlacedGroups.put(update, row.toBuilder());
      }
    }
  }
}
