package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.Empty;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.LostNode;
import org.branchgraph.api.LostNodeReply;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.status.NodeSurvey;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;

/**
 * Tells every node to stop waiting for one that an operator has named as lost. The catalog may be
 * among the groups that wait, so this goes by the node's own copy. It lives on the control lane.
 */
final class LostNodes {
  private static final Method<LostNode, Empty> DECLARE =
      new Method<>("cluster.declare-lost", LostNode.parser(), Empty.parser());
  private static final long DECLARE_MILLIS = 2000;

  private final Rpc rpc;
  private final CatalogService catalog;
  private final NodeSurvey survey;

  LostNodes(Rpc rpc, CatalogService catalog, NodeSurvey survey, Replication replication) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.survey = survey;
    rpc.serve(
        DECLARE,
        (slot, lost) -> {
          replication.declareLost(lost.getNode());
          return Empty.getDefaultInstance();
        });
  }

  LostNodeReply declare(String name) {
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
    return tellAll(address).setReleased(released.size()).build();
  }

  private static boolean holds(NodeReport report, AwaitedVoter awaited) {
    return report.getReplicasList().stream()
        .anyMatch(
            replica ->
                replica.getGroup() == awaited.getGroup()
                    && replica.getIncarnation() == awaited.getVoter().getIncarnation());
  }

  LostNodeReply.Builder tellAll(String lost) {
    LostNode notice = LostNode.newBuilder().setNode(lost).build();
    Deadline deadline = rpc.lane().deadline(DECLARE_MILLIS);
    Map<NodeRow, Promise<Empty>> answers = new LinkedHashMap<>();
    for (NodeRow node : NodeRoster.all(catalog.view())) {
      answers.put(
          node, rpc.call(node.getAddress(), Exchange.CONTROL_SLOT, DECLARE, notice, deadline));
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
