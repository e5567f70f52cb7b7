package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.function.BiConsumer;
import org.branchgraph.api.Accepted;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/** The calls with which an operator watches and steers the cluster. */
public final class ClusterApi {
  private static final long REFRESH_MILLIS = 300;

  private final Lane lane;
  private final Catalog catalog;
  private final Membership membership;

  public ClusterApi(Lane lane, Catalog catalog, Membership membership) {
    this.lane = lane;
    this.catalog = catalog;
    this.membership = membership;
  }

  public void register(Api api) {
    api.serve(
        ClusterGrpc.getGetStatusMethod(),
        Caller.Role.READER,
        (caller, request, deadline) -> status(deadline));
    serveChange(api, ClusterGrpc.getRetireNodeMethod(), ClusterApi::retire);
    serveChange(api, ClusterGrpc.getSplitShardMethod(), ClusterApi::split);
    serveChange(api, ClusterGrpc.getMoveReplicaMethod(), ClusterApi::move);
  }

  private <Q> void serveChange(
      Api api, MethodDescriptor<Q, Accepted> method, BiConsumer<Catalog.Update, Q> change) {
    api.serve(
        method,
        Caller.Role.ADMIN,
        (caller, request, deadline) -> {
          catalog.change(deadline, update -> change.accept(update, request));
          return Accepted.getDefaultInstance();
        });
  }

  private ClusterStatus status(Deadline deadline) {
    catalog.refreshIfReachable(deadline.within(REFRESH_MILLIS));
    return membership.status(lane);
  }

  private static void retire(Catalog.Update update, RetireRequest request) {
    NodeRow node = Roster.find(update, request.getNode());
    int replicas = Roster.rules(update).getReplicas();
    long staying = Roster.staying(update).stream().filter(other -> !other.equals(node)).count();
    if (!request.getCancel() && staying < replicas) {
      throw INVALID_ARGUMENT.because(
          "without '%s' there would be %d nodes for %d replicas; add a node first"
              .formatted(node.getName(), staying, replicas));
    }
    Roster.put(update, node.toBuilder().setRetiring(!request.getCancel()));
  }

  private static void split(Catalog.Update update, SplitRequest request) {
    Shard shard = Groups.require(update, request.getShard());
    long at = request.getAt() == 0 ? SplitPoints.middle(shard) : request.getAt();
    if (at <= shard.getFrom() || at >= shard.getTo()) {
      throw INVALID_ARGUMENT.because(
          "position %d does not lie inside %s".formatted(at, Groups.name(shard.getId())));
    }
    Changes.split(update, at);
  }

  private static void move(Catalog.Update update, MoveRequest request) {
    Shard group = Groups.require(update, request.getShard());
    NodeRow from = Roster.find(update, request.getFrom());
    Member leaving =
        group.getMembersList().stream()
            .filter(member -> member.getNode().equals(from.getAddress()))
            .findFirst()
            .orElseThrow(
                () ->
                    NOT_FOUND.because(
                        "'%s' has no replica of %s"
                            .formatted(from.getName(), Groups.name(group.getId()))));
    List<NodeRow> targets =
        request.getTo().isEmpty()
            ? Roster.staying(update)
            : List.of(Roster.find(update, request.getTo()));
    Spread spread = Spread.of(Roster.staying(update), group.getMembersCount());
    List<NodeRow> others = Roster.nodesOf(update, group, leaving);
    NodeRow to =
        targets.stream()
            .filter(node -> !node.equals(from) && !node.getAbsent() && !node.getRetiring())
            .filter(node -> spread.allows(node, others))
            .findFirst()
            .orElseThrow(
                () ->
                    INVALID_ARGUMENT.because(
                        "the target must be a node in service that does not share a host or zone"
                            + " with another replica"));
    Changes.beginMove(update, group.getId(), leaving, to.getAddress());
  }
}
