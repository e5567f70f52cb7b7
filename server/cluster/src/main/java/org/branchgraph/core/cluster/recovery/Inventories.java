package org.branchgraph.core.cluster.recovery;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.Delta;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.Tenancy;
import org.branchgraph.core.cluster.hosting.Hosting;
import org.branchgraph.core.cluster.hosting.Site;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.cluster.status.NodeSurvey;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.log.Voters;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.Command;
import org.branchgraph.core.shard.Entry;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.state.LayerHolds;

/** Collects what the nodes have left, for a revival to plan from. It changes no replica. */
public final class Inventories {

  /** The request is the newest catalog that is known to be committed. */
  private static final Method<Delta, Delta> FORESEE =
      new Method<>("cluster.foresee-catalog", Delta.parser(), Delta.parser());

  private static final int NODES_AT_ONCE = 32;
  private static final long REPLAY_POLL_MILLIS = 50;

  private final Rpc rpc;
  private final Lane lane;
  private final CatalogService catalog;
  private final Replication replication;
  private final NodeSurvey survey;
  private final Hosting hosting;
  private final IntFunction<Site> sites;

  public Inventories(NodeParts parts, NodeSurvey survey, Hosting hosting, IntFunction<Site> sites) {
    rpc = parts.rpc();
    lane = rpc.lane();
    catalog = parts.catalog();
    replication = parts.replication();
    this.survey = survey;
    this.hosting = hosting;
    this.sites = sites;
    rpc.serve(Hosting.INVENTORY, (slot, request) -> takeHere(request.getGroupsList()));
    rpc.serve(FORESEE, (slot, committed) -> foreseeHere(committed));
  }

  /** If the catalog has no leader, by the newest copy of it that any node has. */
  Census census() {
    while (true) {
      Census census = survey.census();
      NodeReport newest =
          reports(census).stream()
              .max(Comparator.comparingLong(NodeReport::getCatalogVersion))
              .orElse(NodeReport.getDefaultInstance());
      if (catalogHasLeader(census) || newest.getCatalogVersion() <= census.view.version()) {
        return census;
      }
      catalog.successions().fetch(newest.getAddress());
    }
  }

  static boolean catalogHasLeader(Census census) {
    return census.group(CatalogMachine.GROUP) instanceof Census.Group group
        && group.leader() != null;
  }

  /** Of the nodes that answered, in the order of their addresses. */
  static List<NodeReport> reports(Census census) {
    return census.nodes().stream()
        .map(node -> census.report(node.getAddress()))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Throws unless all of the nodes answer. */
  List<ReplicaInventory> replicasOn(List<String> nodes, Deadline deadline) {
    return replicasOn(nodes, List.of(), deadline);
  }

  /** Those of some groups, and perhaps others. */
  List<ReplicaInventory> replicasOn(
      Collection<String> nodes, Collection<Integer> groups, Deadline deadline) {
    InventoryRequest request = InventoryRequest.newBuilder().addAllGroups(groups).build();

    return Parallel.map(
            lane,
            List.copyOf(nodes),
            NODES_AT_ONCE,
            node ->
                rpc.call(node, Exchange.CONTROL_SLOT, Hosting.INVENTORY, request, deadline).await())
        .stream()
        .flatMap(node -> node.getReplicasList().stream())
        .toList();
  }

  /** The newest of this node's copy, and of what the catalog's replicas have logged. */
  Delta newestCatalog(List<ReplicaInventory> replicas, Deadline deadline) {
    Delta newest = catalog.successions().whole();
    for (ReplicaInventory replica : replicas) {
      String node = replica.getMember().getNode();
      newest = rpc.call(node, Exchange.CONTROL_SLOT, FORESEE, newest, deadline).await();
    }
    return newest;
  }

  private Delta foreseeHere(Delta committed) {
    List<byte[]> entries = new ArrayList<>();
    replication.forEachUnapplied(CatalogMachine.GROUP, catalog.requireMember(), entries::add);
    return catalog.successions().foresee(entries, committed);
  }

  private NodeInventory takeHere(List<Integer> groups) {
    List<Promise<ReplicaInventory>> replicas = new ArrayList<>();
    for (Tenancy tenancy : hosting.openTenancies()) {
      if (groups.isEmpty() || groups.contains(tenancy.getGroup())) {
        Site site = sites.apply(tenancy.getGroup());
        replicas.add(lane.on(site.lane(), () -> describe(site, tenancy)));
      }
    }
    NodeInventory.Builder inventory = NodeInventory.newBuilder();
    Promise.awaitAll(replicas).stream()
        .filter(replica -> replica.getAppliedIndex() > 0)
        .forEach(inventory::addReplicas);
    return inventory.build();
  }

  private ReplicaInventory describe(Site site, Tenancy tenancy) {
    int group = tenancy.getGroup();
    StateMachine machine = site.machine(group);
    if (machine instanceof Replica replica) {
      awaitReplay(replica);
    }
    if (machine.appliedIndex() == 0) {
      return ReplicaInventory.getDefaultInstance();
    }
    Voters voters = site.log(group).voters();
    ReplicaInventory.Builder found =
        ReplicaInventory.newBuilder()
            .setGroup(group)
            .setMember(tenancy.getMember())
            .setRevival(tenancy.getRevival())
            .addAllVoters(voters.all())
            .setLeads(site.led().contains(group))
            .setAppliedIndex(machine.appliedIndex());
    if (voters.isJoint()) {
      found.setReplacement(voters.replacement());
    }
    if (machine instanceof Replica replica) {
      long closed = Math.max(replica.state().closed(), site.log(group).closedOnDisk());
      Map<Integer, Long> held = replica.state().heldBelow(closed);
      found
          .setFrom(replica.shard().getFrom())
          .setTo(replica.shard().getTo())
          .setClosed(closed)
          .putAllHeldAt(held)
          .setSafe(held.values().stream().reduce(closed, Math::min));
      found.setLastCommit(
          replica.state().progress().hasLastCommit() ? replica.lastCommit() : Long.MAX_VALUE);
      noteCatalog(found, replica.horizon().getCatalogVersion());
      noteCatalog(found, replica.state().progress().getForgottenIn());
      replica.state().layers().forEach(layer -> noteLayer(found, layer));
    }
    found.setLastTerm(replication.lastTerm(group));
    replication.forEachUnapplied(
        group,
        machine,
        entry -> {
          found.setUnappliedEntries(found.getUnappliedEntries() + 1);
          if (machine instanceof Replica) {
            Protos.parse(Entry.parser(), entry)
                .getCommandsList()
                .forEach(command -> foresee(found, command));
          }
        });
    return found.build();
  }

  /** After a start, one without a leader applies what its log says is committed. */
  private static void awaitReplay(Replica replica) {
    long applied = 0;
    while (applied < replica.appliedIndex()
        && !replica.isLeader()
        && replica.status(0).getLeader().isEmpty()) {
      applied = replica.appliedIndex();
      replica.lane().sleep(REPLAY_POLL_MILLIS);
    }
  }

  private static void foresee(ReplicaInventory.Builder replica, Command command) {
    replica.setLastCommit(
        Longs.max(
            replica.getLastCommit(),
            command.getCommit().getStamp(),
            command.getPrepare().getStamp(),
            command.getDecision().getStamp()));
    AdminCommand adminCommand = command.getAdminCommand();
    if (adminCommand.hasSplit()) {
      replica.addUnborn(adminCommand.getSplit().getChild());
      replica.setTo(adminCommand.getSplit().getChild().getFrom());
    }
    noteCatalog(replica, adminCommand.getHorizon().getCatalogVersion());
    noteCatalog(replica, adminCommand.getLayer().getKnownIn());
    noteLayer(replica, adminCommand.getLayer());
  }

  private static void noteLayer(ReplicaInventory.Builder replica, LayerState layer) {
    if (layer.getLife() == LayerState.Life.RETIRED
        && layer.getEpoch() > replica.getRetiredOrDefault(layer.getLayer(), 0)) {
      replica.putRetired(layer.getLayer(), layer.getEpoch());
    }
    if (LayerHolds.isHeld(layer)
        && layer.getHold().getEpoch() > replica.getHoldsOrDefault(layer.getLayer(), 0)) {
      replica.putHolds(layer.getLayer(), layer.getHold().getEpoch());
    }
  }

  private static void noteCatalog(ReplicaInventory.Builder replica, long version) {
    replica.setCatalogVersion(Math.max(replica.getCatalogVersion(), version));
  }
}
