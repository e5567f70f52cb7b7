package org.branchgraph.core.cluster.recovery;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Change;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.cluster.ShardIds;
import org.branchgraph.core.cluster.recovery.ShardPlanner.Part;
import org.branchgraph.core.cluster.recovery.ShardPlanner.Plan;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.cluster.status.NodeSurvey;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Corrects the rows of shards that have split or moved in versions which the catalog's disks have
 * forgotten, as after snapshots of different moments. No shard has lost anything, so it needs no
 * operator. It runs on the node that has the duties.
 */
public final class ForgottenMoves {
  private static final Logger LOG = LoggerFactory.getLogger(ForgottenMoves.class);
  private static final long PAUSE_MILLIS = 3000;
  private static final long PATIENCE_MILLIS = 5000;

  private final Lane lane;
  private final Catalog catalog;
  private final Clock clock;
  private final NodeSurvey survey;
  private final Inventories inventories;

  public ForgottenMoves(NodeParts parts, NodeSurvey survey, Inventories inventories) {
    lane = parts.rpc().lane();
    catalog = parts.catalog().on(lane);
    clock = parts.clock();
    this.survey = survey;
    this.inventories = inventories;
  }

  public void register(Duties duties) {
    // A node that stops while it is asked is no failure of the job.
    duties.every(PAUSE_MILLIS, () -> lane.start(this::correct).settle());
  }

  private void correct() {
    if (!(survey.latest() instanceof Census census
        && ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, census.view))) {
      return;
    }
    Set<Integer> suspects = suspects(census);
    if (suspects.isEmpty()) {
      return;
    }
    Deadline deadline = lane.deadline(PATIENCE_MILLIS);
    // The rows must be older than what the replicas say.
    CatalogView view = catalog.refresh(deadline);
    List<Shard> rows =
        replicasOf(suspects, census, deadline).stream()
            .flatMap(
                each ->
                    view.shards().stream()
                        .filter(
                            row -> row.getFrom() <= each.getFrom() && each.getFrom() < row.getTo()))
            .filter(row -> !isSplitting(view, row))
            .distinct()
            .toList();
    rows.forEach(row -> suspects.add(row.getId()));
    List<ReplicaInventory> replicas = replicasOf(suspects, census, deadline);
    Casualties nobody = Casualties.of(view, census, List.of(), Set.of());
    List<Plan> plans =
        new ShardPlanner(nobody, replicas, Set.of(), false)
            .plan(rows, ReviveRequest.getDefaultInstance()).stream()
                .filter(plan -> isCorrection(plan, nobody))
                .filter(plan -> !isLedByRemoved(plan, view) || isGone(plan.row(), replicas, census))
                .toList();
    if (plans.isEmpty()) {
      return;
    }
    catalog.change(deadline, update -> skipIds(update, replicas));
    catalog.change(
        deadline,
        update -> {
          for (Plan plan : plans) {
            int id = plan.row().getId();
            if (!Objects.equals(GroupChanges.of(view, id), GroupChanges.of(update, id))) {
              throw UNAVAILABLE.because(PlacedGroups.name(id) + " has changed meanwhile");
            }
          }
          new ShardRevivals(nobody, plans).write(update, clock.now());
        });
    LOG.warn(
        "The catalog had forgotten splits or moves of the shards {}, and now follows their replicas",
        plans.stream().map(plan -> plan.row().getId()).toList());
  }

  /** A replica is kept against the catalog's word, has no row, or is listed and takes no part. */
  private static Set<Integer> suspects(Census census) {
    Set<Integer> suspects = new TreeSet<>();
    for (NodeReport report : census.answers()) {
      suspects.addAll(report.getUnlistedList());
      for (ReplicaReport replica : report.getReplicasList()) {
        int id = replica.getGroup();
        if (census.group(id) instanceof Census.Group group
            ? group.change == null && group.leader() != null && !replica.getServing()
            : !GroupChanges.makes(census.view, id)) {
          suspects.add(id);
        }
      }
    }
    suspects.remove(CatalogMachine.GROUP);
    return suspects;
  }

  private List<ReplicaInventory> replicasOf(Set<Integer> groups, Census census, Deadline deadline) {
    List<String> holders =
        Inventories.reports(census).stream()
            .filter(
                report ->
                    report.getReplicasList().stream()
                        .anyMatch(it -> groups.contains(it.getGroup())))
            .map(NodeReport::getAddress)
            .toList();
    return inventories.replicasOn(holders, groups, deadline).stream()
        .filter(each -> groups.contains(each.getGroup()))
        .toList();
  }

  private static boolean isSplitting(CatalogView view, Shard row) {
    return GroupChanges.of(view, row.getId()) instanceof Change change && change.getChild() != 0;
  }

  /** Only a leader's voters count. One voter too many needs no correction, as it is removed. */
  private static boolean isCorrection(Plan plan, Casualties nodes) {
    if (plan.parts().isEmpty()
        || !plan.parts().stream()
            .allMatch(
                part ->
                    part.isLed()
                        && part.best().getVotersList().stream().allMatch(nodes::isListed))) {
      return false;
    }
    Part first = plan.parts().getFirst();
    return plan.parts().size() > 1
        || (!first.row().getMembersList().equals(plan.row().getMembersList())
            && GroupChanges.mayHaveForgottenMove(
                nodes.view(), plan.row(), first.best().getVotersList()));
  }

  /** Members that this catalog has dealt out, and lists no more, may be back on old disks. */
  private static boolean isLedByRemoved(Plan plan, CatalogView view) {
    List<Member> voters = plan.parts().getFirst().best().getVotersList();
    long removed =
        voters.stream()
            .filter(voter -> !plan.row().getMembersList().contains(voter))
            .filter(
                voter ->
                    voter.getIncarnation()
                        <= NodeRoster.row(view, voter.getNode()).getLastIncarnation())
            .count();
    return 2 * removed > voters.size();
  }

  /** Whether the listed members are known to be no group any more. */
  private static boolean isGone(Shard row, List<ReplicaInventory> replicas, Census census) {
    long mayVote =
        row.getMembersList().stream()
            .filter(
                member ->
                    census.report(member.getNode()) == null
                        || replicas.stream()
                            .filter(each -> each.getGroup() == row.getId())
                            .filter(each -> each.getMember().equals(member))
                            .anyMatch(each -> each.getVotersList().contains(member)))
            .count();
    return 2 * mayVote <= row.getMembersCount();
  }

  private void skipIds(Catalog.Update update, List<ReplicaInventory> replicas) {
    LostIds.noteIncarnations(update, replicas);
    ShardIds.skipLost(update, lane.random());
  }
}
