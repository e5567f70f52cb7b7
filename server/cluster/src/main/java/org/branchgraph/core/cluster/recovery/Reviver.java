package org.branchgraph.core.cluster.recovery;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Empty;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.api.Revival;
import org.branchgraph.api.RevivalList;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Figure;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.RevivedMirrors;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.cluster.CatalogRevival;
import org.branchgraph.core.cluster.Changes;
import org.branchgraph.core.cluster.Groups;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.Roster;
import org.branchgraph.core.cluster.ShardIds;
import org.branchgraph.core.cluster.hosting.Hosting;
import org.branchgraph.core.cluster.hosting.ShardSite;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.cluster.status.Survey;
import org.branchgraph.core.cluster.time.ClusterClock;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.ReplicaStatus;
import org.jspecify.annotations.Nullable;

/**
 * On an operator's word, starts the groups that have lost their majority again, each from one
 * replica. It decides in the catalog, and {@link Hosting} acts on that. It lives on the control
 * lane.
 */
public final class Reviver {
  private static final Method<CatalogRevival, Empty> REVIVE_CATALOG =
      new Method<>("cluster.revive-catalog", CatalogRevival.parser(), Empty.parser());
  private static final int GROUPS_AT_ONCE = 32;

  /**
   * The number of the catalog's revival leaps past those that the lost members may have given out,
   * and at random, away from those of a revival that it has missed.
   */
  private static final int LEAP_MIN = 1 << 12;

  private static final int LEAP_MAX = 1 << 20;

  /** There is no survivor if the revival names an obstacle. */
  private record Case(Census.Group group, @Nullable Member survivor, Revival revival) {}

  private record Candidate(Member member, ReplicaStatus status) {}

  private final Rpc rpc;
  private final Lane lane;
  private final ClusterClock clock;
  private final CatalogService catalog;
  private final Survey survey;
  private final Hosting hosting;

  public Reviver(NodeParts parts, Survey survey, Hosting hosting) {
    rpc = parts.rpc();
    lane = rpc.lane();
    clock = parts.clock();
    catalog = parts.catalog();
    this.survey = survey;
    this.hosting = hosting;
    rpc.serve(REVIVE_CATALOG, (slot, request) -> reviveCatalogHere(request));
  }

  public RevivalList revive(ReviveRequest request, Deadline deadline) {
    RevivalList.Builder reply = RevivalList.newBuilder();
    Census census = survey.census();
    List<Case> cases = examine(census, request, deadline);
    Case first = cases.isEmpty() ? null : cases.getFirst();
    if (request.getAcceptLoss() && first != null && first.group().id() == CatalogMachine.GROUP) {
      reviveCatalog(census, first, deadline);
      reply.addRevivals(first.revival());
      census = survey.census();
      cases = examine(census, request, deadline);
    }
    if (request.getAcceptLoss()) {
      reviveShards(cases, silent(census, request), deadline);
    }
    cases.forEach(each -> reply.addRevivals(each.revival()));
    return reply.build();
  }

  /** The addresses of the nodes that the operator has named, and that do not answer. */
  private static List<String> silent(Census census, ReviveRequest request) {
    return request.getLostList().stream()
        .map(name -> Roster.find(census.view, name).getAddress())
        .filter(address -> census.report(address) == null)
        .toList();
  }

  private List<Case> examine(Census census, ReviveRequest request, Deadline deadline) {
    Set<String> silent = Set.copyOf(silent(census, request));
    Predicate<Member> isGone =
        member -> silent.contains(member.getNode()) || Roster.isLost(census.view, member);
    List<Census.Group> stopped =
        census.groups().stream()
            .filter(group -> group.leader() == null)
            .filter(
                group ->
                    2 * group.row.getMembersList().stream().filter(isGone).count()
                        >= group.row.getMembersCount())
            .toList();
    return Parallel.map(
        lane,
        stopped,
        GROUPS_AT_ONCE,
        group -> unlessSpared(examine(census, group, isGone, deadline), request));
  }

  private static Case unlessSpared(Case found, ReviveRequest request) {
    if (found.survivor() == null || !request.getSparedList().contains(found.group().id())) {
      return found;
    }
    Revival.Builder revival =
        found.revival().toBuilder()
            .clearSurvivor()
            .setObstacle("its replica answered too late; run the command again");
    return new Case(found.group(), null, revival.build());
  }

  private Case examine(
      Census census, Census.Group group, Predicate<Member> isGone, Deadline deadline) {
    CatalogView view = census.view;
    Revival.Builder revival =
        Revival.newBuilder().setShard(group.id()).addAllBranches(branchesOn(view, group.row));
    List<Member> left =
        Changes.running(group.row, group.change).stream().filter(isGone.negate()).toList();
    for (Member member : left) {
      if (census.report(member.getNode()) == null) {
        String obstacle = "%s does not answer; start it, or name it as lost too";
        revival.setObstacle(obstacle.formatted(Roster.row(view, member.getNode()).getName()));
        return new Case(group, null, revival.build());
      }
    }
    Candidate best = newest(group, left, deadline);
    if (best == null) {
      revival.setObstacle("no replica with its data is left; restore a backup");
      return new Case(group, null, revival.build());
    }
    List<ReplicaStatus> parts = withChildren(best, group.row, deadline);
    if (parts.stream().mapToLong(part -> width(part.getShard())).sum() != width(group.row)) {
      revival.setObstacle("the replica that is left has missed a split; restore a backup");
      return new Case(group, null, revival.build());
    }
    long kept = parts.stream().mapToLong(ReplicaStatus::getSafe).min().orElseThrow();
    revival
        .setSurvivor(Roster.row(view, best.member().getNode()).getName())
        .setKeptStamp(kept)
        .setKeptUnixMillis(kept == 0 ? 0 : new WallTimes(view).toUnixMillis(kept));
    return new Case(group, best.member(), revival.build());
  }

  /** Any member of the catalog will do, since it starts from the newest copy on any node. */
  private @Nullable Candidate newest(Census.Group group, List<Member> left, Deadline deadline) {
    if (group.id() == CatalogMachine.GROUP) {
      return left.stream()
          .filter(group::hasReported)
          .map(member -> new Candidate(member, ReplicaStatus.getDefaultInstance()))
          .findFirst()
          .orElse(null);
    }
    return left.stream()
        .filter(group::hasReported)
        .map(member -> new Candidate(member, replayed(member, group.id(), deadline)))
        .filter(candidate -> candidate.status().getAppliedIndex() > 0)
        .max(Comparator.comparingLong(candidate -> candidate.status().getAppliedIndex()))
        .orElse(null);
  }

  private ReplicaStatus replayed(Member member, int group, Deadline deadline) {
    Empty request = Empty.getDefaultInstance();
    return rpc.call(member.getNode(), group, ShardSite.REPLAYED, request, deadline).await();
  }

  /** Children that have no rows yet are revived with their parent. */
  private List<ReplicaStatus> withChildren(Candidate parent, Shard row, Deadline deadline) {
    if (parent.status().getShard().getTo() >= row.getTo()) {
      return List.of(parent.status());
    }
    return rpc
        .call(parent.member().getNode(), Exchange.CONTROL_SLOT, Hosting.WITHIN, row, deadline)
        .await()
        .getTenanciesList()
        .stream()
        .map(each -> replayed(each.getMember(), each.getGroup(), deadline))
        .toList();
  }

  private static long width(Shard shard) {
    return shard.getTo() - shard.getFrom();
  }

  private static List<String> branchesOn(CatalogView view, Shard shard) {
    return view.branchesAfter("")
        .filter(branch -> Keys.firstPosition(branch.getId()) < shard.getTo())
        .filter(branch -> Keys.firstPosition(branch.getId() + 1) > shard.getFrom())
        .map(Branch::getName)
        .toList();
  }

  private void reviveShards(List<Case> cases, List<String> silent, Deadline deadline) {
    Map<Shard, Long> kept = new HashMap<>();
    cases.stream()
        .filter(each -> each.survivor() != null)
        .forEach(each -> kept.put(each.group().row, each.revival().getKeptStamp()));
    if (kept.isEmpty()) {
      return;
    }
    catalog
        .on(lane)
        .change(
            deadline,
            update -> {
              cases.forEach(each -> reviveShard(update, each));
              RevivedMirrors.mark(update, kept, clock.now());
              // Clocks that start while these count as present would wait for them.
              silent.forEach(
                  node -> Roster.put(update, Roster.row(update, node).toBuilder().setAbsent(true)));
            });
  }

  private static void reviveShard(Catalog.Update update, Case found) {
    Census.Group group = found.group();
    if (found.survivor() != null) {
      requireUnchanged(update, group.row);
      Changes.revive(update, group.id(), found.survivor(), Figure.REVIVALS.in(update) + 1);
      LostCommits.after(update, group.row, found.revival().getKeptStamp());
    }
  }

  private static void requireUnchanged(CatalogView view, Shard group) {
    if (!Objects.equals(group, Groups.get(view, group.getId()))) {
      throw UNAVAILABLE.because(Groups.name(group.getId()) + " has changed meanwhile; try again");
    }
  }

  private void reviveCatalog(Census census, Case found, Deadline deadline) {
    Member survivor = found.survivor();
    if (survivor == null) {
      throw INVALID_ARGUMENT.because(
          "the catalog cannot be revived: " + found.revival().getObstacle());
    }
    CatalogRevival.Builder request =
        CatalogRevival.newBuilder().setGroup(found.group().row).setSurvivor(survivor);
    census.nodes().stream()
        .map(NodeRow::getAddress)
        .filter(node -> census.report(node) != null)
        .forEach(request::addNodes);
    rpc.call(survivor.getNode(), Exchange.CONTROL_SLOT, REVIVE_CATALOG, request.build(), deadline)
        .await();
    catalog.on(lane).refresh(deadline);
  }

  private Empty reviveCatalogHere(CatalogRevival request) {
    catalog.successions().gather(request.getNodesList());
    requireUnchanged(catalog.view(), request.getGroup());
    hosting.applyWholeLog(CatalogMachine.GROUP);
    Shard group = Groups.require(catalog.view(), CatalogMachine.GROUP);
    // A second copy of the request may have come first.
    if (!group.getRevivedFrom().equals(request.getSurvivor())) {
      catalog
          .successions()
          .begin(
              // Without a majority, the cluster's clock has not counted this node's time down.
              Math.max(clock.now(), clock.wall()),
              update -> {
                long revival =
                    Figure.REVIVALS.in(update) + lane.random().nextInt(LEAP_MIN, LEAP_MAX);
                Changes.revive(update, CatalogMachine.GROUP, request.getSurvivor(), revival);
                ShardIds.skipLost(update, lane.random());
                Relisting.doubtAll(update, revival);
                // The lost members may have recorded syncs and backups that the survivor never
                // heard of.
                LostCommits.noteSent(update, clock.now());
              });
    }
    return Empty.getDefaultInstance();
  }
}
