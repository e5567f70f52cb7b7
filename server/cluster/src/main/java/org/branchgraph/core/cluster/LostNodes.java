package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.Empty;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.branchgraph.api.LostNode;
import org.branchgraph.api.LostNodeReply;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.KeptStamps;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.recovery.InterruptedRevivals;
import org.branchgraph.core.cluster.recovery.Inventories;
import org.branchgraph.core.cluster.status.NodeSurvey;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;

/**
 * Tells every node to stop waiting for one that an operator has named as lost. The catalog may be
 * among the groups that wait, so this goes by the node's own copy. It lives on the control lane.
 *
 * <p>A folder that is known to be old may have shared commits with the lost node alone. The
 * branches on their common shards are then quarantined, before those shards go on.
 */
final class LostNodes {
  private static final Method<LostNode, Empty> DECLARE =
      new Method<>("cluster.declare-lost", LostNode.parser(), Empty.parser());
  private static final Method<LostNode, Empty> DECLARE_FOR_CATALOG =
      new Method<>("cluster.declare-lost-for-catalog", LostNode.parser(), Empty.parser());
  private static final long DECLARE_MILLIS = 2000;

  private final Rpc rpc;
  private final CatalogService catalog;
  private final NodeSurvey survey;
  private final Inventories inventories;

  LostNodes(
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

  LostNodeReply declare(String name, Deadline deadline) {
    List<NodeReport> answers = survey.census().answers();
    List<AwaitedVoter> awaited =
        answers.stream().flatMap(report -> report.getAwaitedList().stream()).toList();
    // An old copy of the catalog may lack the node, which `status` then names by its address.
    String address =
        awaited.stream().anyMatch(each -> each.getVoter().getNode().equals(name))
            ? name
            : NodeRoster.find(catalog.view(), name).getAddress();
    List<AwaitedVoter> released =
        awaited.stream().filter(each -> each.getVoter().getNode().equals(address)).toList();
    if (answers.stream()
        .filter(report -> report.getAddress().equals(address))
        .anyMatch(report -> released.stream().allMatch(voter -> holds(report, voter)))) {
      throw INVALID_ARGUMENT.because(
          "'%s' answers and lacks no replica that is waited for, so it is not lost"
              .formatted(name));
    }
    List<String> quarantined = quarantineLosses(answers, address, deadline);
    return tellAll(address).setReleased(released.size()).addAllQuarantined(quarantined).build();
  }

  private List<String> quarantineLosses(List<NodeReport> answers, String lost, Deadline deadline) {
    List<NodeReport> old =
        answers.stream()
            .filter(report -> report.getKnownOld() && !report.getAddress().equals(lost))
            .toList();
    Set<Integer> hit = new TreeSet<>();
    old.forEach(report -> hit.addAll(shardsSharedWith(lost, report)));
    if (hit.isEmpty()) {
      return List.of();
    }
    Map<Integer, Long> safe =
        inventories.safeStamps(
            answers.stream()
                .filter(
                    each ->
                        each.getReplicasList().stream()
                            .anyMatch(one -> hit.contains(one.getGroup())))
                .map(NodeReport::getAddress)
                .toList(),
            deadline);
    tellAll(DECLARE_FOR_CATALOG, lost);
    catalog
        .on(rpc.lane())
        .change(
            deadline,
            update -> {
              Map<Shard, Long> kept = new LinkedHashMap<>();
              update.shards().stream()
                  .filter(shard -> hit.contains(shard.getId()))
                  .forEach(shard -> kept.put(shard, safe.getOrDefault(shard.getId(), 0L)));
              new KeptStamps(update, kept).quarantineAsTheyAre();
            });
    return Quarantine.branches(catalog.view()).stream().map(Branch::getName).toList();
  }

  /** Those whose replicas on the reporting node have no leader yet. */
  private List<Integer> shardsSharedWith(String lost, NodeReport report) {
    return report.getReplicasList().stream()
        .filter(replica -> !replica.getServing() && replica.getGroup() != CatalogMachine.GROUP)
        .map(ReplicaReport::getGroup)
        .filter(group -> voters(group, report).anyMatch(voter -> voter.getNode().equals(lost)))
        .toList();
  }

  /** The copy of the catalog may be old, and a replica says whom it awaits only after a moment. */
  private Stream<Member> voters(int shard, NodeReport report) {
    return Stream.concat(
        Stream.ofNullable(catalog.view().shard(shard))
            .flatMap(row -> row.getMembersList().stream()),
        report.getAwaitedList().stream()
            .filter(awaited -> awaited.getGroup() == shard)
            .map(AwaitedVoter::getVoter));
  }

  private static boolean holds(NodeReport report, AwaitedVoter awaited) {
    return report.getReplicasList().stream()
        .anyMatch(
            replica ->
                replica.getGroup() == awaited.getGroup()
                    && replica.getIncarnation() == awaited.getVoter().getIncarnation());
  }

  LostNodeReply.Builder tellAll(String lost) {
    return tellAll(DECLARE, lost);
  }

  private LostNodeReply.Builder tellAll(Method<LostNode, Empty> method, String lost) {
    LostNode notice = LostNode.newBuilder().setNode(lost).build();
    Deadline deadline = rpc.lane().deadline(DECLARE_MILLIS);
    Map<NodeRow, Promise<Empty>> answers = new LinkedHashMap<>();
    for (NodeRow node : NodeRoster.all(catalog.view())) {
      answers.put(
          node, rpc.call(node.getAddress(), Exchange.CONTROL_SLOT, method, notice, deadline));
    }
    LostNodeReply.Builder reply = LostNodeReply.newBuilder();
    answers.forEach(
        (node, answer) -> {
          boolean answered = answer.settle() == null;
          if (node.getAddress().equals(lost)) {
            reply.setRunning(answered);
          } else if (!answered && !node.getAbsent()) {
            reply.addUnreached(node.getName());
          }
        });
    return reply;
  }
}
