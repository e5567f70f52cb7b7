package org.branchgraph.core.cluster.recovery;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a row of the catalog must become, from the replicas that are left. They know
 * better than the row how the shard was split or moved. Say that the row has positions 0 to 100,
 * and its most advanced replica only 0 to 40. Then another replica, without a row, must begin at
 * 40, unless no branch has records there.
 */
final class ShardPlanner {
  enum Fate {
    /** It has all its commits. */
    WHOLE,

    /** It has a majority, but that may have forgotten commits which only a lost node kept. */
    AT_RISK,

    /** It is founded again from one replica. */
    REFOUNDED
  }

  /**
   * A shard as it is to be listed.
   *
   * @param best its most advanced replica
   */
  record Part(Shard row, Fate fate, ReplicaInventory best) {
    boolean isLed() {
      return best.getLeads();
    }

    /** The replica that founds it again, if any does. */
    @Nullable ReplicaInventory survivor() {
      return fate == Fate.REFOUNDED ? best : null;
    }
  }

  /**
   * @param parts in order of position; with an obstacle there is at most the row as it is
   * @param undone the children of the splits that every replica which is left has missed
   */
  record Plan(Shard row, List<Part> parts, List<Shard> undone, String obstacle) {
    /** The parts that may have lost commits. */
    Stream<Part> hit() {
      return parts.stream().filter(part -> part.fate() != Fate.WHOLE);
    }
  }

  /**
   * The later of two replicas of a group is the greater. A later term has replaced what it lacks.
   */
  static final Comparator<ReplicaInventory> PROGRESS =
      Comparator.comparingLong(ReplicaInventory::getLastTerm)
          .thenComparingLong(ReplicaInventory::getAppliedIndex)
          .thenComparingInt(ReplicaInventory::getUnappliedEntries)
          .thenComparing(ReplicaInventory::getLeads);

  private static final String MISSED_SPLIT =
      "the replica that is left has missed splits, of whose parts only some live on; start the lost nodes, or restore a backup";

  private static final String LOST_MAJORITY = "it has lost its majority; run `branchgraph revive`";

  private final CatalogView view;
  private final Casualties casualties;
  private final ListMultimap<Integer, ReplicaInventory> byGroup;
  private final List<ReplicaInventory> withoutRow;
  private final Set<Integer> atRisk;
  private final boolean revivesMajorities;

  /**
   * @param atRisk the groups that wait for a lost node, and may have forgotten commits
   * @param revivesMajorities if not, a shard that has lost its majority stays without one
   */
  ShardPlanner(
      Casualties casualties,
      List<ReplicaInventory> replicas,
      Set<Integer> atRisk,
      boolean revivesMajorities) {
    this.atRisk = atRisk;
    this.revivesMajorities = revivesMajorities;
    view = casualties.view();
    this.casualties = casualties;
    List<ReplicaInventory> usable =
        replicas.stream().filter(each -> !casualties.isGone(each.getMember())).toList();
    byGroup = Multimaps.index(usable, ReplicaInventory::getGroup);
    withoutRow =
        usable.stream().filter(each -> PlacedGroups.get(view, each.getGroup()) == null).toList();
  }

  /**
   * Leaves out those that the group has removed. One that the row lacks counts if it is a voter by
   * the most advanced replica, since the row may be from before a move.
   */
  List<ReplicaInventory> replicasOf(Shard row) {
    List<Member> running = running(row);
    Predicate<ReplicaInventory> isListed =
        each -> running.contains(each.getMember()) || row.getRevivedFrom().equals(each.getMember());
    List<ReplicaInventory> all =
        byGroup.get(row.getId()).stream()
            .filter(each -> isListed.test(each) || each.getRevival() == row.getRevival())
            .toList();
    List<Member> voters = all.isEmpty() ? List.of() : newestVoters(all).all();
    return all.stream().filter(isListed.or(each -> voters.contains(each.getMember()))).toList();
  }

  /** A child whose split is taken back needs no plan of its own. */
  List<Plan> plan(Collection<Shard> rows, ReviveRequest request) {
    List<Plan> plans = rows.stream().map(row -> plan(row, request)).toList();
    Set<Shard> undone =
        plans.stream().flatMap(plan -> plan.undone().stream()).collect(Collectors.toSet());
    return plans.stream().filter(plan -> !undone.contains(plan.row())).toList();
  }

  private Plan plan(Shard row, ReviveRequest request) {
    boolean startsEmpty =
        request.getGivenUpList().contains(row.getId())
            && silenceAmong(row) == null
            && !byGroup.containsKey(row.getId())
            && childrenOf(row).isEmpty()
            && casualties.mayHaveStopped(row);
    Plan plan = startsEmpty ? startEmpty(row) : plan(row);
    return plan.obstacle().isEmpty() && request.getSparedList().contains(row.getId())
        ? refusing(row, "its replica answered too late; run the command again")
        : plan;
  }

  /** On a node that has no replica in its way. It stands in as a survivor that has nothing. */
  private Plan startEmpty(Shard row) {
    if (!ClusterVersion.isInForce(ClusterVersion.SINCE_0_7_0, view)) {
      return refusing(row, "no shard can be given up before `branchgraph upgrade finish`");
    }
    List<String> nodes = new ArrayList<>(casualties.answering());
    nodes.removeIf(node -> NodeRoster.row(view, node).getRetiring());
    byGroup.values().stream()
        .filter(each -> each.getFrom() < row.getTo() && row.getFrom() < each.getTo())
        .forEach(each -> nodes.remove(each.getMember().getNode()));
    if (nodes.isEmpty()) {
      return refusing(row, "no node can take it; add one");
    }
    Member.Builder nobody = Member.newBuilder().setNode(nodes.get(row.getId() % nodes.size()));
    ReplicaInventory nothing =
        ReplicaInventory.newBuilder().setMember(nobody).setLastCommit(0).build();
    Shard empty = row.toBuilder().setStartsEmpty(true).clearParent().build();
    return new Plan(row, List.of(new Part(empty, Fate.REFOUNDED, nothing)), List.of(), "");
  }

  Plan plan(Shard row) {
    List<ReplicaInventory> replicas = replicasOf(row);
    String silence = silenceAmong(row);
    if (silence != null) {
      return refusing(row, silence);
    } else if (replicas.isEmpty()) {
      return refusing(
          row,
          "no replica with its data is left; start one of %s, restore a backup, or add `--give-up-shard %s`"
              .formatted(casualties.names(GroupChanges.hosts(view, row)), row.getId()));
    }
    ReplicaInventory best = Collections.max(replicas, PROGRESS);
    boolean isHit = atRisk.contains(row.getId()) || hasLostMajority(row, replicas, List.of());
    return isHit && best.getTo() > row.getTo()
        ? takeSplitsBack(row, replicas, best)
        : followSplits(row, replicas);
  }

  /** One that is at risk stops waiting all the same, so its loss must be recorded. */
  private Plan refusing(Shard row, String obstacle) {
    List<ReplicaInventory> replicas = replicasOf(row);
    ReplicaInventory best =
        replicas.stream().max(PROGRESS).orElse(ReplicaInventory.getDefaultInstance());
    boolean goesOn = !replicas.isEmpty() && !hasLostMajority(row, replicas, List.of());
    if (!atRisk.contains(row.getId())) {
      return new Plan(row, List.of(), List.of(), obstacle);
    }
    // A replica that is silent, or a child that is not found, may have later commits.
    Part asItIs = new Part(row, Fate.AT_RISK, best.toBuilder().clearLastCommit().build());
    return new Plan(row, List.of(asItIs), List.of(), goesOn ? "" : obstacle);
  }

  private @Nullable String silenceAmong(Shard row) {
    return casualties.silenceAmong(
        running(row).stream().filter(each -> !casualties.isGone(each)).map(Member::getNode));
  }

  /** The replica still has its children's records, as they were before it fell behind. */
  private Plan takeSplitsBack(Shard row, List<ReplicaInventory> replicas, ReplicaInventory best) {
    List<Shard> children =
        view.shards().stream()
            .filter(each -> row.getTo() <= each.getFrom() && each.getTo() <= best.getTo())
            .toList();
    long covered = children.stream().mapToLong(each -> each.getTo() - each.getFrom()).sum();
    if (children.stream().allMatch(each -> byGroup.containsKey(each.getId()))
        && ClusterVersion.isInForce(ClusterVersion.SINCE_0_7_0, view)) {
      return shedding(row, replicas, best);
    } else if (covered != best.getTo() - row.getTo()
        || children.stream()
            .anyMatch(each -> byGroup.containsKey(each.getId()) || silenceAmong(each) != null)) {
      return new Plan(row, List.of(), List.of(), MISSED_SPLIT);
    } else if (!revivesMajorities
        && (hasLostMajority(row, replicas, List.of())
            || children.stream().anyMatch(casualties::mayHaveStopped))) {
      return refusing(row, LOST_MAJORITY);
    }
    Part whole = new Part(row.toBuilder().setTo(best.getTo()).build(), Fate.REFOUNDED, best);
    return new Plan(row, List.of(whole), children, "");
  }

  /** The children have their own replicas, so the leader is to split their positions off again. */
  private Plan shedding(Shard row, List<ReplicaInventory> replicas, ReplicaInventory best) {
    boolean revived = hasLostMajority(row, replicas, List.of());
    if (revived && !revivesMajorities) {
      return refusing(row, LOST_MAJORITY);
    }
    Shard.Builder next = row.toBuilder().setSheds(true);
    Part part =
        revived
            ? new Part(next.build(), Fate.REFOUNDED, best)
            : new Part(withVoters(next, best), Fate.AT_RISK, best);
    return new Plan(row, List.of(part), List.of(), "");
  }

  private Plan followSplits(Shard row, List<ReplicaInventory> own) {
    List<Part> parts = new ArrayList<>();
    List<ReplicaInventory> children = new ArrayList<>(childrenOf(row));
    List<ReplicaInventory> replicas = own;
    for (Shard next = row; next != null; ) {
      ReplicaInventory best = Collections.max(replicas, PROGRESS);
      boolean revived = hasLostMajority(next, replicas, parts);
      if (revived && !revivesMajorities) {
        return refusing(row, LOST_MAJORITY);
      } else if (!revived
          && !anyLeads(replicas)
          && replicas.stream().anyMatch(each -> each.getUnbornCount() > 0)) {
        return refusing(
            row, "only its next leader can say whether it was split; try again once it has one");
      }
      long end = Math.min(best.getTo(), row.getTo());
      Shard.Builder part = next.toBuilder().setTo(end).clearStartsEmpty();
      Fate fate = atRisk.contains(next.getId()) ? Fate.AT_RISK : Fate.WHOLE;
      parts.add(
          revived
              ? new Part(part.build(), Fate.REFOUNDED, best)
              : new Part(withVoters(part, best), fate, best));
      best.getUnbornList().forEach(child -> children.add(unborn(best, child)));
      ReplicaInventory child = firstFrom(children, end);
      if (holdsBranches(end, child == null ? row.getTo() : child.getFrom())) {
        return refusing(
            row,
            "it was split, and no replica of the part that was split off is left; start the lost nodes, or restore a backup");
      }
      next = child == null ? null : rowOf(child, row);
      replicas =
          children.stream()
              .filter(each -> child != null && each.getGroup() == child.getGroup())
              .toList();
    }
    return new Plan(row, parts, List.of(), "");
  }

  private List<Member> running(Shard row) {
    return GroupChanges.running(row, GroupChanges.of(view, row.getId()));
  }

  private List<ReplicaInventory> childrenOf(Shard row) {
    return withoutRow.stream()
        .filter(each -> row.getFrom() < each.getFrom() && each.getFrom() < row.getTo())
        .filter(
            each ->
                each.getRevival() == row.getRevival() || running(row).contains(each.getMember()))
        .toList();
  }

  /** A child is born only on the nodes where its parent goes on. */
  private boolean hasLostMajority(Shard row, List<ReplicaInventory> replicas, List<Part> before) {
    Voters voters = newestVoters(replicas);
    if (before.stream().allMatch(part -> part.survivor() == null)) {
      return !voters.isQuorum(voter -> !casualties.isGone(voter) && !wasErased(row, voter))
          || (before.isEmpty()
              && casualties.takeMajorityOf(row.getMembersList())
              && !anyLeads(replicas));
    }
    return !voters.isQuorum(replicas.stream().map(ReplicaInventory::getMember).toList()::contains);
  }

  /** The replicas that are left may be from before its removal. */
  private boolean wasErased(Shard row, Member voter) {
    return casualties.answering().contains(voter.getNode())
        && !running(row).contains(voter)
        && byGroup.get(row.getId()).stream().noneMatch(each -> each.getMember().equals(voter));
  }

  static Voters newestVoters(List<ReplicaInventory> replicas) {
    ReplicaInventory best = Collections.max(replicas, PROGRESS);
    return new Voters(best.getVotersList(), best.getReplacement());
  }

  private static boolean anyLeads(List<ReplicaInventory> replicas) {
    return replicas.stream().anyMatch(ReplicaInventory::getLeads);
  }

  /** A row that has every voter stays as it is, and a move that is under way goes on. */
  private Shard withVoters(Shard.Builder row, ReplicaInventory best) {
    if (view.shard(row.getId()) == null
        || !running(row.build()).containsAll(best.getVotersList())) {
      // The leader removes a voter that has no row, and so calls off a replacement.
      Shard former = row.build();
      row.clearMembers()
          .addAllMembers(
              best.getVotersList().stream()
                  .filter(voter -> casualties.isListed(voter) && !wasErased(former, voter))
                  .filter(voter -> !voter.equals(best.getReplacement().getJoining()))
                  .toList());
    }
    return row.clearUnconfirmed().build();
  }

  private static ReplicaInventory unborn(ReplicaInventory parent, Shard child) {
    return parent.toBuilder()
        .setGroup(child.getId())
        .setFrom(child.getFrom())
        .setTo(child.getTo())
        .clearVoters()
        .clearReplacement()
        .addAllVoters(child.getMembersList())
        .clearAppliedIndex()
        .clearLastTerm()
        .clearUnborn()
        .build();
  }

  private @Nullable ReplicaInventory firstFrom(List<ReplicaInventory> children, long position) {
    return children.stream()
        .filter(each -> each.getFrom() >= position && view.shard(each.getGroup()) == null)
        .min(Comparator.comparingLong(ReplicaInventory::getFrom))
        .orElse(null);
  }

  private static Shard rowOf(ReplicaInventory child, Shard parent) {
    return parent.toBuilder()
        .setId(child.getGroup())
        .setFrom(child.getFrom())
        .setParent(parent.getId())
        .build();
  }

  /** Positions without any were those of an empty shard, which was dropped. */
  private boolean holdsBranches(long from, long to) {
    return from < to && view.countBranches(Keys.layerAt(from), Keys.layerAt(to - 1) + 1) > 0;
  }
}
