package org.branchgraph.core.cluster.recovery;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.LostNode;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.cluster.AwaitedVoter;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;

/**
 * Finds the groups that wait for nodes which an operator has named as lost, and ends that wait. The
 * catalog may be among them, so this goes by the nodes' reports. It lives on the control lane.
 */
public final class LostNodes {
  private static final Method<LostNode, Empty> DECLARE =
      new Method<>("cluster.declare-lost", LostNode.parser(), Empty.parser());

  /** Only nodes of releases up to 0.6.0 send it. */
  private static final Method<LostNode, Empty> DECLARE_FOR_CATALOG =
      new Method<>("cluster.declare-lost-for-catalog", LostNode.parser(), Empty.parser());

  private static final long DECLARE_MILLIS = 2000;
  private static final long TRY_MILLIS = 700;

  private final Rpc rpc;

  public LostNodes(Rpc rpc, Replication replication, InterruptedRevivals revivals) {
    this.rpc = rpc;
    rpc.serve(
        DECLARE,
        (slot, lost) -> {
          replication.declareLost(lost.getNode(), group -> true);
          revivals.declareLost(lost.getNode());
          return Empty.getDefaultInstance();
        });
    rpc.serve(
        DECLARE_FOR_CATALOG,
        (slot, lost) -> {
          replication.declareLost(lost.getNode(), group -> group == CatalogMachine.GROUP);
          return Empty.getDefaultInstance();
        });
  }

  /** Throws if a catalog without a leader waits for a node that was not named. */
  static void requireCatalogAwaitsOnly(Set<String> lost, Census census, Casualties casualties) {
    List<String> others =
        census.answers().stream()
            .flatMap(report -> report.getAwaitedList().stream())
            .filter(each -> each.getGroup() == CatalogMachine.GROUP)
            .map(each -> each.getVoter().getNode())
            .filter(node -> !lost.contains(node))
            .distinct()
            .toList();
    if (!others.isEmpty() && !Inventories.catalogHasLeader(census)) {
      throw UNAVAILABLE.because(
          "the catalog also waits for %s; start those nodes, or name them in the same command"
              .formatted(casualties.names(others)));
    }
  }

  /** Throws unless the node is silent, or lacks a replica that is waited for. */
  static String addressOfLost(String name, Census census) {
    List<NodeReport> answers = census.answers();
    // An old copy of the catalog may lack the node, which `status` then names by its address.
    String address =
        waitsFor(name, answers).isEmpty() ? NodeRoster.find(census.view, name).getAddress() : name;
    List<AwaitedVoter> waits = waitsFor(address, answers);
    if (answers.stream()
        .filter(report -> report.getAddress().equals(address))
        .anyMatch(report -> waits.stream().allMatch(voter -> holds(report, voter)))) {
      throw INVALID_ARGUMENT.because(
          "'%s' answers and lacks no replica that is waited for, so it is not lost"
              .formatted(name));
    }
    return address;
  }

  static List<AwaitedVoter> waitsFor(String node, List<NodeReport> answers) {
    return answers.stream()
        .flatMap(report -> report.getAwaitedList().stream())
        .filter(each -> each.getVoter().getNode().equals(node))
        .toList();
  }

  private static boolean holds(NodeReport report, AwaitedVoter awaited) {
    return report.getReplicasList().stream()
        .anyMatch(
            replica ->
                replica.getGroup() == awaited.getGroup()
                    && replica.getIncarnation() == awaited.getVoter().getIncarnation());
  }

  /**
   * The groups that may lose entries by going on without those nodes. A folder that cannot be shown
   * to be current may have been rolled back, and have shared entries with the lost nodes alone.
   */
  static Set<Integer> groupsAtRisk(CatalogView view, List<NodeReport> answers, Set<String> lost) {
    Set<Integer> hit = new TreeSet<>();
    for (NodeReport report : answers) {
      report.getReplicasList().stream()
          .filter(replica -> !replica.getServing())
          .map(ReplicaReport::getGroup)
          .filter(report.getDoubtedList()::contains)
          .filter(group -> isAtRisk(group, voters(view, group, report), lost, answers))
          .forEach(hit::add);
    }
    return hit;
  }

  /** A majority of voters with current folders has every commit. */
  private static boolean isAtRisk(
      int shard, Set<String> voters, Set<String> lost, List<NodeReport> answers) {
    long current =
        answers.stream()
            .filter(each -> voters.contains(each.getAddress()) && !lost.contains(each.getAddress()))
            .filter(each -> !each.getDoubtedList().contains(shard))
            .filter(
                each -> each.getReplicasList().stream().anyMatch(one -> one.getGroup() == shard))
            .count();
    return !Collections.disjoint(voters, lost) && 2 * current <= voters.size();
  }

  /** The copy of the catalog may be old, and a replica says whom it awaits only after a moment. */
  private static Set<String> voters(CatalogView view, int shard, NodeReport report) {
    return Stream.concat(
            Stream.ofNullable(PlacedGroups.get(view, shard))
                .flatMap(row -> GroupChanges.hosts(view, row).stream()),
            report.getAwaitedList().stream()
                .filter(awaited -> awaited.getGroup() == shard)
                .map(awaited -> awaited.getVoter().getNode()))
        .collect(Collectors.toSet());
  }

  /**
   * Ends the wait, and returns the nodes that have confirmed it. Only those that have answered are
   * told, since nobody has looked at what the others' replicas would give up.
   */
  Set<String> release(Set<String> lost, List<NodeReport> answers) {
    Deadline deadline = rpc.lane().deadline(DECLARE_MILLIS);
    Set<String> told = new HashSet<>();
    List<Promise<Done>> calls = new ArrayList<>();
    for (String node : answers.stream().map(NodeReport::getAddress).toList()) {
      calls.add(
          rpc.lane()
              .start(
                  () -> {
                    lost.forEach(each -> tell(each, node, deadline));
                    told.add(node);
                  }));
    }
    calls.forEach(Promise::settle);
    return told;
  }

  /** Just after a revival, the connections are being opened again. */
  private void tell(String lost, String node, Deadline deadline) {
    LostNode notice = LostNode.newBuilder().setNode(lost).build();
    for (int tries = 0; ; tries++) {
      Failure failure =
          rpc.call(node, Exchange.CONTROL_SLOT, DECLARE, notice, deadline.within(TRY_MILLIS))
              .settle();
      if (failure == null) {
        return;
      }
      deadline.backOff(tries, failure);
    }
  }
}
