package org.branchgraph.core.transaction.session;

import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.api.Begin;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Replies;
import org.branchgraph.api.ShutOutNodes;
import org.branchgraph.api.Stretch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.read.ReplyDraft;
import org.branchgraph.core.transaction.snapshot.Fallbacks;

/** What a lane tells its clients of other nodes: where a branch is best served, and where else. */
public final class Referrals {
  static final long PERIOD_NANOS = 5_000_000_000L;
  public static final int NODES_NAMED = 8;
  private static final long PING_MILLIS = 250;
  private static final int HELD_BACK_MAX = 10_000;

  /** The optimizing compiler takes a method up only after thousands of calls. */
  private static final int TRANSACTIONS_TO_WARM = 10_000;

  private final Rpc rpc;
  private final Router router;
  private final Catalog catalog;
  private final Fallbacks fallbacks;
  private BooleanSupplier mayBeCold = () -> false;
  private long transactions;
  private boolean draining;
  private Replies others = Replies.getDefaultInstance();
  private long othersVersion = -1;
  private long othersDueNanos;
  private ShutOutNodes shutOut = ShutOutNodes.getDefaultInstance();

  public Referrals(Rpc rpc, Router router, Catalog catalog, Fallbacks fallbacks) {
    this.fallbacks = fallbacks;
    this.rpc = rpc;
    this.router = router;
    this.catalog = catalog;
    othersDueNanos = rpc.lane().nanos();
  }

  void askForWorkWhile(BooleanSupplier cold) {
    mayBeCold = cold;
  }

  /** From now on, clients are to go elsewhere. */
  void drain() {
    draining = true;
  }

  boolean isDraining() {
    return draining;
  }

  boolean isCutOff() {
    return !catalog.isInReach();
  }

  /** What a client is told of a failure. In a partition, that names the nodes beyond it. */
  Problem explain(Failure failure) {
    Problem problem = failure.toProblem();
    if (problem.getLacksReplica()) {
      return problem.toBuilder().addAllUnreached(unreached(catalog.view())).build();
    }
    return problem.getCutOff()
        ? problem.toBuilder().addAllUnreached(fallbacks.unreached()).build()
        : problem;
  }

  /** Counts a transaction as it arrives, so that its branch can be given the lanes it needs. */
  void noteOffer(Begin begin, long nanos) {
    int heldBack = Math.clamp(begin.getHeldBack(), -HELD_BACK_MAX, HELD_BACK_MAX);
    router.offered().add(nanos, begin.getBranch(), 1 + heldBack);
  }

  /** Adds where the branch's next transactions had best go. */
  void advise(Begin begin, ReplyDraft reply) {
    transactions++;
    CatalogView map = catalog.view();
    try {
      if (begin.getStretches()) {
        reply.more().addAllStretches(stretches(map, begin.getBranch()));
      }
      recommend(map, begin.getBranch(), reply);
    } catch (Failure noShard) {
      // The branch has been purged meanwhile, which does not undo the request.
    }
  }

  /** A branch on one shard is served fastest by the lane that leads it. */
  private void recommend(CatalogView map, int branch, ReplyDraft reply) {
    Shard shard = map.onlyShardOf(branch);
    if (shard == null) {
      return;
    }
    Replica here = router.replicaHere(shard.getId());
    if (here != null && here.isLeader()) {
      return;
    }
    String leader = router.lastLeaderOf(shard.getId());
    if (rpc.self().equals(leader)) {
      reply.more().setBetterLane(rpc.otherLaneFor(shard.getId()));
    } else if (leader != null) {
      reply.more().setBetterNode(requireNonNullElse(map.clientAddress(leader), ""));
    }
  }

  /**
   * Names the preferred leaders: asking every shard who leads would cost more than a wrong guess.
   */
  private static List<Stretch> stretches(CatalogView map, int branch) {
    List<Shard> shards = map.shardsOf(branch);
    if (shards.size() == 1) {
      return List.of();
    }
    return shards.stream()
        .map(
            shard ->
                Stretch.newBuilder()
                    .setFrom((int) Math.max(shard.getFrom(), Keys.firstPosition(branch)))
                    .setNode(
                        requireNonNullElse(map.clientAddress(shard.getMembers(0).getNode()), ""))
                    .build())
        .toList();
  }

  /** All sessions share the result for a while. */
  void nameOthers(Replies.Builder batch, boolean afresh) {
    CatalogView map = catalog.view();
    long now = rpc.lane().nanos();
    if (map.version() != othersVersion && (afresh || now - othersDueNanos >= 0)) {
      othersVersion = map.version();
      othersDueNanos = now + PERIOD_NANOS;
      others =
          Replies.newBuilder()
              .addAllNodes(nodes(map, _ -> true))
              .addAllPartners(clientAddresses(map, partners(map)))
              .build();
    }
    batch
        .mergeFrom(others)
        .setCold(transactions < TRANSACTIONS_TO_WARM && mayBeCold.getAsBoolean());
  }

  /** The default instance while no key has been shut out. */
  ShutOutNodes shutOut() {
    CatalogView map = catalog.view();
    Map<String, ?> keys = map.rows(CatalogTable.RETIRED_KEYS, "");
    if (!keys.isEmpty() && map.version() != shutOut.getCatalogVersion()) {
      shutOut =
          ShutOutNodes.newBuilder()
              .setCatalogVersion(map.version())
              .addAllClientAddresses(
                  map.rows(CatalogTable.NODES, "").values().stream()
                      .filter(node -> keys.containsKey(Long.toHexString(node.getCertificate())))
                      .map(NodeRow::getClientAddress)
                      .toList())
              .build();
    }
    return shutOut;
  }

  Surroundings surroundings(int branch) {
    CatalogView map = catalog.view();
    return new Surroundings(
        draining,
        isCutOff(),
        nodes(map, this::seemsInReach),
        unreached(map),
        branch == 0 ? Fallbacks.Cut.NONE : fallbacks.cutThrough(branch));
  }

  /**
   * Of the nodes that seem to be in reach, those that answer now: a lane notices that one is frozen
   * only if it calls it. If none does, this node may be the slow one, and it names them all.
   */
  List<String> answering() {
    CatalogView map = catalog.view();
    List<String> named = nodes(map, this::seemsInReach);
    Map<String, Promise<?>> pings = new LinkedHashMap<>();
    map.rows(CatalogTable.NODES, "")
        .forEach(
            (node, row) -> {
              if (named.contains(row.getClientAddress())) {
                pings.put(row.getClientAddress(), rpc.relays().ping(node, PING_MILLIS));
              }
            });
    pings.values().removeIf(ping -> ping.settle() != null);
    return pings.isEmpty() ? named : List.copyOf(pings.keySet());
  }

  private List<String> unreached(CatalogView map) {
    return nodes(map, node -> !rpc.reaches(node));
  }

  private boolean seemsInReach(String node) {
    return !node.equals(rpc.self()) && rpc.reaches(node) && !router.isSilent(node);
  }

  /** Those that follow this node by address, so that the clients of a large cluster spread out. */
  private List<String> nodes(CatalogView map, Predicate<String> wanted) {
    SortedMap<String, NodeRow> nodes = map.rows(CatalogTable.NODES, "");
    return Stream.concat(
            nodes.tailMap(rpc.self()).entrySet().stream(),
            nodes.headMap(rpc.self()).entrySet().stream())
        .filter(node -> wanted.test(node.getKey()))
        .map(Map.Entry::getValue)
        .filter(node -> !node.getRetiring() && !node.getAbsent())
        .map(NodeRow::getClientAddress)
        .limit(NODES_NAMED)
        .toList();
  }

  /** Some of the nodes that share a shard with this one. */
  List<String> partners(CatalogView map) {
    return map.partnersOf(rpc.self()).limit(NODES_NAMED).toList();
  }

  private static List<String> clientAddresses(CatalogView map, List<String> nodes) {
    return nodes.stream().map(map::clientAddress).filter(Objects::nonNull).toList();
  }
}
