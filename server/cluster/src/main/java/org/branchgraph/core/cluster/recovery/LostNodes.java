package org.branchgraph.core.cluster.recovery;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.LostNode;
import org.branchgraph.api.LostNodeReply;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.KeptStamps;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.AwaitedVoter;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.cluster.status.NodeSurvey;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;

/**
 * Tells every node to stop waiting for those that an operator has named as lost. The catalog may be
 * among the groups that wait, so this goes by the node's own copy. It lives on the control lane.
 *
 * <p>A folder that cannot be shown to be current may have been rolled back, and have shared commits
 * with the lost nodes alone. The branches on such shards are quarantined, before those shards go
 * on.
 */
public final class LostNodes {
  private static final Method<LostNode, Empty> DECLARE =
      new Method<>("cluster.declare-lost", LostNode.parser(), Empty.parser());
  private static final Method<LostNode, Empty> DECLARE_FOR_CATALOG =
      new Method<>("cluster.declare-lost-for-catalog", LostNode.parser(), Empty.parser());
  private static final long DECLARE_MILLIS = 2000;
  private static final long TRY_MILLIS = 700;

  private final Rpc rpc;
  private final CatalogService catalog;
  private final NodeSurvey survey;
  private final Inventories inventories;

  public LostNodes(
      Rpc rpc,
      CatalogService catalog,
      NodeSurvey survey,
      Inventories inventories,
      Replication replication,
      InterruptedRevivals revivals) {
    this.inventories = inventories;
    this.rpc = rpc;
    this.catalog = catalog;
    this.survey = survey;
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

  public LostNodeReply declare(LostNode request, Deadline deadline) {
    List<NodeReport> answers = survey.census().answers();
    String first = addressOfLost(request.getNode(), answers);
    Set<String> lost = new TreeSet<>(List.of(first));
    List<String> answering = answers.stream().map(NodeReport::getAddress).toList();
    LostNodeReply.Builder reply = LostNodeReply.newBuilder().setRunning(answering.contains(first));
    for (String name : request.getOthersList()) {
      String address = addressOfLost(name, answers);
      lost.add(address);
      if (answering.contains(address)) {
        reply.addOthersRunning(name);
      }
    }
    Map<Integer, Long> kept = shardsAtRisk(catalog.view(), answers, lost, Set.of(), deadline);
    if (!kept.isEmpty()) {
      tell(DECLARE_FOR_CATALOG, lost, answering);
      requireCatalogAwaitsOnly(lost, answers);
      catalog.on(rpc.lane()).change(deadline, update -> quarantine(update, kept));
      Quarantine.branches(catalog.view()).forEach(each -> reply.addQuarantined(each.getName()));
    }
    Set<String> told = release(lost, answers);
    NodeRoster.all(catalog.view()).stream()
        .filter(node -> !told.contains(node.getAddress()) && !lost.contains(node.getAddress()))
        .filter(node -> !node.getAbsent())
        .forEach(node -> reply.addUnreached(node.getName()));
    return reply
        .setReleased(lost.stream().mapToInt(node -> waitsFor(node, answers).size()).sum())
        .build();
  }

  private void requireCatalogAwaitsOnly(Set<String> lost, List<NodeReport> answers) {
    List<String> others =
        answers.stream()
            .flatMap(report -> report.getAwaitedList().stream())
            .filter(each -> each.getGroup() == CatalogMachine.GROUP)
            .map(each -> each.getVoter().getNode())
            .filter(node -> !lost.contains(node))
            .distinct()
            .map(
                node ->
                    catalog.view().get(CatalogTable.NODES, node) instanceof NodeRow row
                        ? row.getName()
                        : node)
            .toList();
    if (!others.isEmpty() && !catalog.on(rpc.lane()).isInReach()) {
      throw UNAVAILABLE.because(
          "branches must be quarantined first, and the catalog also waits for %s; start those nodes or declare them lost too, and run this again"
              .formatted(String.join(", ", others)));
    }
  }

  private String addressOfLost(String name, List<NodeReport> answers) {
    // An old copy of the catalog may lack the node, which `status` then names by its address.
    String address =
        waitsFor(name, answers).isEmpty()
            ? NodeRoster.find(catalog.view(), name).getAddress()
            : name;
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

  private static List<AwaitedVoter> waitsFor(String node, List<NodeReport> answers) {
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
   * The shards that may lose commits by going on without those nodes, each with the stamp up to
   * which it loses none.
   *
   * @param revived are left out, since their revival quarantines them
   */
  Map<Integer, Long> shardsAtRisk(
      CatalogView view,
      List<NodeReport> answers,
      Set<String> lost,
      Set<Integer> revived,
      Deadline deadline) {
    Set<Integer> hit = new TreeSet<>();
    for (NodeReport report : answers) {
      report.getReplicasList().stream()
          .filter(replica -> !replica.getServing())
          .map(ReplicaReport::getGroup)
          .filter(group -> group != CatalogMachine.GROUP && !revived.contains(group))
          .filter(report.getDoubtedList()::contains)
          .filter(group -> isAtRisk(group, voters(view, group, report), lost, answers))
          .forEach(hit::add);
    }
    List<String> holders =
        answers.stream()
            .filter(
                each ->
                    each.getReplicasList().stream().anyMatch(one -> hit.contains(one.getGroup())))
            .map(NodeReport::getAddress)
            .toList();
    Map<Integer, Long> safe = inventories.safeStamps(holders, deadline);
    return Maps.toMap(hit, shard -> safe.getOrDefault(shard, 0L));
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
            Stream.ofNullable(view.shard(shard))
                .flatMap(row -> GroupChanges.hosts(view, row).stream()),
            report.getAwaitedList().stream()
                .filter(awaited -> awaited.getGroup() == shard)
                .map(awaited -> awaited.getVoter().getNode()))
        .collect(Collectors.toSet());
  }

  static void quarantine(Catalog.Update update, Map<Integer, Long> keptByShard) {
    Map<Shard, Long> kept = new LinkedHashMap<>();
    for (Shard shard : update.shards()) {
      if (keptByShard.get(shard.getId()) instanceof Long stamp) {
        kept.put(shard, stamp);
      }
    }
    new KeptStamps(update, kept).quarantineAsTheyAre();
  }

  /**
   * Ends the wait, and returns the nodes that have confirmed it. Only those that have answered are
   * told, since nobody has looked at what the others' replicas would give up.
   */
  Set<String> release(Set<String> lost, List<NodeReport> answers) {
    return tell(DECLARE, lost, answers.stream().map(NodeReport::getAddress).toList());
  }

  private Set<String> tell(Method<LostNode, Empty> method, Set<String> lost, List<String> nodes) {
    Deadline deadline = rpc.lane().deadline(DECLARE_MILLIS);
    Set<String> told = new HashSet<>();
    List<Promise<Done>> calls = new ArrayList<>();
    for (String node : nodes) {
      calls.add(
          rpc.lane()
              .start(
                  () -> {
                    lost.forEach(each -> tell(method, each, node, deadline));
                    told.add(node);
                  }));
    }
    calls.forEach(Promise::settle);
    return told;
  }

  /** Just after a revival, the connections are being opened again. */
  private void tell(Method<LostNode, Empty> method, String lost, String node, Deadline deadline) {
    LostNode notice = LostNode.newBuilder().setNode(lost).build();
    for (int tries = 0; ; tries++) {
      Failure failure =
          rpc.call(node, Exchange.CONTROL_SLOT, method, notice, deadline.within(TRY_MILLIS))
              .settle();
      if (failure == null) {
        return;
      }
      deadline.backOff(tries, failure);
    }
  }
}
