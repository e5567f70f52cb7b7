package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.AcceptBranchesRequest;
import org.branchgraph.api.Accepted;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.Glob;
import org.branchgraph.api.LostNode;
import org.branchgraph.api.LostNodeReply;
import org.branchgraph.api.LostNodesGrpc;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.RevivalList;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.placement.SplitPoints;
import org.branchgraph.core.cluster.placement.Spread;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls with which an operator watches and steers the cluster. */
public final class ClusterApi {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterApi.class);
  private static final long REFRESH_MILLIS = 300;
  private static final int PATTERNS_MAX = 100;

  private interface Order<Q> {
    void carryOut(ClientChange change, Catalog.Update update, Q request);
  }

  private final Lane lane;
  private final Catalog catalog;
  private final Clock clock;
  private final Membership membership;

  public ClusterApi(Lane lane, Catalog catalog, Clock clock, Membership membership) {
    this.lane = lane;
    this.catalog = catalog;
    this.clock = clock;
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
    api.serve(ClusterGrpc.getReviveShardsMethod(), Caller.Role.ADMIN, this::revive);
    api.serve(LostNodesGrpc.getDeclareLostMethod(), Caller.Role.ADMIN, this::declareLost);
    api.serve(ClusterGrpc.getAcceptBranchesMethod(), Caller.Role.ADMIN, this::accept);
  }

  private <Q extends Message> void serveChange(
      Api api, MethodDescriptor<Q, Accepted> method, Order<Q> order) {
    api.serve(
        method,
        Caller.Role.ADMIN,
        (caller, request, deadline) -> {
          ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
          change.make(
              update -> {
                order.carryOut(change, update, request);
                return Receipt.newBuilder();
              });
          return Accepted.getDefaultInstance();
        });
  }

  private ClusterStatus status(Deadline deadline) {
    catalog.refreshIfReachable(deadline.within(REFRESH_MILLIS));
    return membership.status(lane);
  }

  private RevivalList revive(Caller caller, ReviveRequest request, Deadline deadline) {
    if (request.getAcceptLoss()) {
      LOG.warn("User '{}' gives up the data on {}", caller.user(), request.getLostList());
    }
    return membership.revive(lane, caller.token(), request, deadline);
  }

  private LostNodeReply declareLost(Caller caller, LostNode request, Deadline deadline) {
    LostNodeReply reply = membership.declareLost(lane, caller.token(), request, deadline);
    LOG.warn(
        "User '{}' has declared {} lost",
        caller.user(),
        String.join(", ", names(request.getNode(), request.getOthersList())));
    return reply;
  }

  private Accepted accept(Caller caller, AcceptBranchesRequest request, Deadline deadline) {
    if (request.getBranchesCount() == 0 || request.getBranchesCount() > PATTERNS_MAX) {
      throw INVALID_ARGUMENT.because("name from 1 to 100 branches, or use a glob such as '*'");
    }
    request.getBranchesList().forEach(pattern -> Limits.checkName("branch name", pattern));
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    change.make(
        update -> {
          List<Branch> branches =
              request.getBranchesList().stream()
                  .flatMap(pattern -> matching(update, pattern).stream())
                  .toList();
          branches.stream()
              .filter(Quarantine::covers)
              .forEach(each -> change.requireUnchanged(update, each));
          Quarantine.accept(update, branches, clock.now());
          return Receipt.newBuilder();
        });
    LOG.warn("User '{}' accepts what is left of {}", caller.user(), request.getBranchesList());
    return Accepted.getDefaultInstance();
  }

  private static List<Branch> matching(CatalogView view, String pattern) {
    Glob glob = new Glob(pattern);
    List<Branch> found =
        view.branchNamed(pattern) instanceof Branch exact
            ? List.of(exact)
            : view.branchesAfter("").filter(each -> glob.matches(each.getName())).toList();
    if (found.isEmpty()) {
      throw NoBranch.named(pattern);
    }
    return found;
  }

  private static void retire(ClientChange change, Catalog.Update update, RetireRequest request) {
    List<NodeRow> nodes =
        names(request.getNode(), request.getOthersList()).stream()
            .map(name -> NodeRoster.find(update, name))
            .distinct()
            .toList();
    nodes.forEach(node -> change.requireUnchanged(update, CatalogTable.NODES, node.getAddress()));
    int replicas = NodeRoster.rules(update).getReplicas();
    long staying =
        NodeRoster.staying(update).stream().filter(each -> !nodes.contains(each)).count();
    if (!request.getCancel() && staying < replicas) {
      throw INVALID_ARGUMENT.because(
          "without '%s' there would be %s nodes for %s replicas; add a node first"
              .formatted(
                  nodes.stream().map(NodeRow::getName).collect(Collectors.joining("', '")),
                  staying,
                  replicas));
    }
    boolean lost =
        request.getLost() && ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, update);
    for (NodeRow node : nodes) {
      NodeRow.Builder row = node.toBuilder().setRetiring(!request.getCancel());
      if (request.getCancel()) {
        RetiredKeys.requireGood(update, node);
        row.clearLost().clearKnowsRetired();
      } else if (lost) {
        row.setLost(true);
      }
      NodeRoster.put(update, row);
    }
  }

  private static List<String> names(String first, List<String> others) {
    return Stream.concat(Stream.of(first), others.stream()).toList();
  }

  private static Shard unchangedGroup(ClientChange change, Catalog.Update update, int id) {
    CatalogTable<Shard> table =
        id == CatalogMachine.GROUP ? CatalogTable.CATALOG_GROUP : CatalogTable.SHARDS;
    change.requireUnchanged(update, table, Integer.toString(id));
    return PlacedGroups.require(update, id);
  }

  private static void split(ClientChange change, Catalog.Update update, SplitRequest request) {
    Shard shard = unchangedGroup(change, update, request.getShard());
    long at = request.getAt() == 0 ? SplitPoints.middle(shard) : request.getAt();
    if (at <= shard.getFrom() || at >= shard.getTo()) {
      throw INVALID_ARGUMENT.because(
          "position %s does not lie inside %s".formatted(at, PlacedGroups.name(shard.getId())));
    }
    GroupChanges.split(update, at);
  }

  private static void move(ClientChange change, Catalog.Update update, MoveRequest request) {
    Shard group = unchangedGroup(change, update, request.getShard());
    NodeRow from = NodeRoster.find(update, request.getFrom());
    Member leaving =
        group.getMembersList().stream()
            .filter(member -> member.getNode().equals(from.getAddress()))
            .findFirst()
            .orElseThrow(
                () ->
                    NOT_FOUND.because(
                        "'%s' has no replica of %s"
                            .formatted(from.getName(), PlacedGroups.name(group.getId()))));
    List<NodeRow> targets =
        request.getTo().isEmpty()
            ? NodeRoster.staying(update)
            : List.of(NodeRoster.find(update, request.getTo()));
    Spread spread = Spread.of(NodeRoster.staying(update), group.getMembersCount());
    List<NodeRow> others = NodeRoster.nodesOf(update, group, leaving);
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
    GroupChanges.beginMove(update, group.getId(), leaving, to.getAddress());
  }
}
