package org.branchgraph.core.cluster.hosting;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.cluster.Tenancy;
import org.branchgraph.core.cluster.recovery.InventoryRequest;
import org.branchgraph.core.cluster.recovery.NodeInventory;
import org.branchgraph.core.cluster.recovery.ReplicaInventory;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Store;

/**
 * Asks a group whether it has gone on without a replica that the catalog no longer lists. The
 * catalog's word is not enough, since its disks may be older than the replica. On the control lane.
 */
final class RemovalWitnesses {
  private static final long ASK_MILLIS = 1000;
  private static final long PAUSE_MILLIS = 300;

  /** After a move, the others may take a moment to apply what this replica has. */
  private static final long USUAL_MILLIS_MAX = 3000;

  enum Verdict {
    /** No other replica is known to have its data. */
    UNKNOWN,

    /** The group has gone on without it. */
    LEFT,

    /** So has one group, but it is in the quorum of a second, which old disks have brought back. */
    RIVAL
  }

  /** The questions about one replica. */
  private static final class Case {
    final Member member;
    final Deadline usualUntil;
    Promise<Done> asking = Promise.of(Done.DONE);
    Verdict verdict = Verdict.UNKNOWN;

    Case(Member member, Deadline usualUntil) {
      this.member = member;
      this.usualUntil = usualUntil;
    }
  }

  private final Rpc rpc;
  private final Lane lane;
  private final Store store;
  private final Runnable onNews;
  private final Map<Integer, Case> cases = new TreeMap<>();

  RemovalWitnesses(Rpc rpc, Store store, Runnable onNews) {
    this.rpc = rpc;
    this.store = store;
    this.onNews = onNews;
    lane = rpc.lane();
  }

  /** Forgets the questions about all other replicas. */
  void retain(List<Tenancy> unlisted) {
    Map<Integer, Member> members =
        unlisted.stream().collect(Collectors.toMap(Tenancy::getGroup, Tenancy::getMember));
    cases
        .entrySet()
        .removeIf(each -> !Objects.equals(each.getValue().member, members.get(each.getKey())));
  }

  /** Does not wait, as that would hold up all replicas. While it is unknown, news will follow. */
  Verdict verdictOn(Tenancy tenancy, List<String> listedHosts) {
    Case open =
        cases.computeIfAbsent(
            tenancy.getGroup(),
            unused -> new Case(tenancy.getMember(), lane.deadline(USUAL_MILLIS_MAX)));
    if (open.verdict == Verdict.UNKNOWN && open.asking.isDone()) {
      open.asking =
          lane.start(
              () -> {
                open.verdict = inquire(tenancy, listedHosts);
                if (open.verdict == Verdict.UNKNOWN) {
                  lane.sleep(PAUSE_MILLIS);
                }
              });
      open.asking.onDone(unused -> onNews.run());
    }
    return open.verdict;
  }

  /** The groups whose replicas are kept here against the catalog's word. */
  List<Integer> unconfirmed() {
    return cases.entrySet().stream()
        .filter(
            each ->
                each.getValue().verdict == Verdict.UNKNOWN && each.getValue().usualUntil.passed())
        .map(Map.Entry::getKey)
        .toList();
  }

  private Verdict inquire(Tenancy tenancy, List<String> listedHosts) {
    int group = tenancy.getGroup();
    Promise<NodeInventory> here = ask(rpc.self(), group);
    if (here.settle() != null) {
      return Verdict.UNKNOWN;
    }
    ReplicaInventory own =
        replicaIn(here, group).findAny().orElse(ReplicaInventory.getDefaultInstance());
    if (own.getAppliedIndex() == 0 && !store.hasDamageMark(group)) {
      return Verdict.LEFT;
    }
    List<Promise<NodeInventory>> answers =
        Stream.concat(listedHosts.stream(), own.getVotersList().stream().map(Member::getNode))
            .distinct()
            .filter(node -> !node.equals(rpc.self()))
            .map(node -> ask(node, group))
            .toList();
    List<ReplicaInventory> others =
        answers.stream()
            .filter(answer -> answer.settle() == null)
            .flatMap(answer -> replicaIn(answer, group))
            .toList();
    Member self = tenancy.getMember();
    if (others.stream().noneMatch(other -> !counts(other, self) && isAsFar(other, own))) {
      return Verdict.UNKNOWN;
    }
    return isStillInQuorum(self, own, others) ? Verdict.RIVAL : Verdict.LEFT;
  }

  private static boolean counts(ReplicaInventory replica, Member member) {
    return replica.getVotersList().contains(member);
  }

  private static boolean isAsFar(ReplicaInventory other, ReplicaInventory own) {
    return other.getLastTerm() > own.getLastTerm()
        || (other.getLastTerm() == own.getLastTerm()
            && other.getAppliedIndex() >= own.getAppliedIndex());
  }

  private static boolean isStillInQuorum(
      Member self, ReplicaInventory own, List<ReplicaInventory> others) {
    List<Member> loyal =
        others.stream()
            .filter(each -> counts(each, self))
            .map(ReplicaInventory::getMember)
            .toList();
    return !loyal.isEmpty()
        && new Voters(own.getVotersList(), own.getReplacement())
            .isQuorum(voter -> voter.equals(self) || loyal.contains(voter));
  }

  private Promise<NodeInventory> ask(String node, int group) {
    InventoryRequest request = InventoryRequest.newBuilder().addGroups(group).build();
    return rpc.call(
        node, Exchange.CONTROL_SLOT, Hosting.INVENTORY, request, lane.deadline(ASK_MILLIS));
  }

  /** A node of an earlier release describes all of its replicas. */
  private static Stream<ReplicaInventory> replicaIn(Promise<NodeInventory> answer, int group) {
    return answer.await().getReplicasList().stream().filter(each -> each.getGroup() == group);
  }
}
