package org.branchgraph.core.shard;

import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.Voters;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.cache.RecentPast;
import org.branchgraph.core.shard.cache.RowCache;
import org.branchgraph.core.shard.leader.IdChecks;
import org.branchgraph.core.shard.leader.PrepareRecovery;
import org.branchgraph.core.shard.leader.ShardLeader;
import org.branchgraph.core.shard.leader.WaitingDecisions;
import org.branchgraph.core.shard.load.Deposits;
import org.branchgraph.core.shard.read.EraCheck;
import org.branchgraph.core.shard.read.LeaseCheck;
import org.branchgraph.core.shard.read.NodeLease;
import org.branchgraph.core.shard.read.PointReads;
import org.branchgraph.core.shard.read.TypeLists;
import org.branchgraph.core.shard.route.Bundles;
import org.branchgraph.core.shard.route.Outcomes;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.shard.state.LayerHolds;
import org.branchgraph.core.shard.state.ReadWriteSet;
import org.branchgraph.core.shard.state.ShardState;
import org.branchgraph.core.shard.witness.Notices;
import org.branchgraph.core.store.Store;

/** The replicas on one lane, and the calls that they serve. */
public final class Replicas {
  /** Told of splits, on the parent's lane. */
  @FunctionalInterface
  public interface Listener {
    /** The child's founding state is in the store, though not flushed. */
    void born(Shard child);
  }

  private final Rpc rpc;
  private final Router router;
  private final Store store;
  private final Clock clock;
  private final RowCache cache;
  private final RecentPast past;
  private final TypeLists typeLists = new TypeLists();

  private final Listener listener;
  private final Int2ObjectMap<Replica> replicas = new Int2ObjectLinkedOpenHashMap<>();
  private final Headroom headroom;
  private final NodeLease lease;
  private final Deposits deposits;
  private Consumer<LayerState> loadCheck = _ -> {};
  private BiFunction<Replica, List<LoadCommand>, Promise<Boolean>> loadRepair =
      (_, _) -> Promise.of(false);
  private final ClusterVersion spoken;
  private final PrepareRecovery recovery;
  private final IdChecks idChecks;
  private final Notices notices;
  private final WaitingDecisions decisions = new WaitingDecisions();
  private final BooleanSupplier folderMayBeOld;
  private LongConsumer tokenCheck = token -> {};

  public Replicas(
      Rpc rpc,
      Store store,
      Clock clock,
      Router router,
      RowCache cache,
      long pastBytes,
      Headroom headroom,
      Deposits deposits,
      ClusterVersion spoken,
      BooleanSupplier folderMayBeOld,
      NodeLease lease,
      Listener listener) {
    this.lease = lease;
    this.folderMayBeOld = folderMayBeOld;
    this.headroom = headroom;
    this.deposits = deposits;
    this.spoken = spoken;
    this.cache = cache;
    past = new RecentPast(pastBytes);
    this.rpc = rpc;
    this.router = router;
    this.store = store;
    this.clock = clock;
    this.listener = listener;

    router.findReplicasWith(replicas::get, () -> StoredShards.all(store));
    Outcomes outcomes = new Outcomes(router);
    recovery = new PrepareRecovery(rpc, clock, outcomes);
    idChecks = new IdChecks(rpc.lane(), outcomes);
    notices = new Notices(rpc, router::map);
    serve();
    Bundles.serve(rpc);
    new StampPromises(rpc, clock, this).serve();
    rpc.lane().every(PrepareRecovery.PERIOD_MILLIS, this::inspect);
  }

  private void inspect() {
    List<Replica> all = all();
    for (Replica replica : all) {
      if (replica.isLeader()) {
        replica.loads().held().forEach(loadCheck);
      }
    }
    recovery.inspect(all);
  }

  /** It is told again and again of the layers that loads hold on this lane's leaders. */
  public void checkLoadsWith(Consumer<LayerState> check) {
    loadCheck = check;
  }

  /** It is asked for the rows of a replica that has stopped in front of loads' seals. */
  public void repairLoadsWith(BiFunction<Replica, List<LoadCommand>, Promise<Boolean>> repair) {
    loadRepair = repair;
  }

  public Deposits deposits() {
    return deposits;
  }

  public TypeLists typeLists() {
    return typeLists;
  }

  /** The check throws for a token that may commit no more. */
  public void checkTokensWith(LongConsumer check) {
    tokenCheck = check;
  }

  private void serve() {
    rpc.serveSteps(ShardCalls.GET, (shard, request) -> get(shard).reads().get(request));
    PointReads points = new PointReads(rpc.lane(), replicas::get);
    rpc.serveSteps(ShardCalls.POINT_READS, (slot, call) -> points.serve(call));
    rpc.serve(ShardCalls.SCAN, (shard, request) -> get(shard).reads().scan(request));
    rpc.serve(ShardCalls.STATUS, (shard, request) -> status(shard, request.getLayer()));
    rpc.serve(ShardCalls.LEADER_STATUS, this::leaderStatus);
    serveChange(ShardCalls.REFUSE, (shard, refusal) -> get(shard).requireLeader().refuse(refusal));
    rpc.serveSteps(
        ShardCalls.COMMIT,
        (shard, request) -> {
          Replica replica = get(shard);
          ShardLeader leader = replica.requireLeader();

          headroom.admit(replica.log(), request);
          return request.hasIdPosition()
              ? rpc.lane().spawn(() -> idChecks.commit(replica, request))
              : leader.commit(request);
        });
    serveChange(
        ShardCalls.DECIDE,
        (shard, decision) -> {
          get(shard).requireLeader().decide(decision);
          return Empty.getDefaultInstance();
        });
    serveChange(
        ShardCalls.RELEASE,
        (shard, release) -> {
          ReadWriteSet read =
              ReadWriteSet.ofReads(release.getLayer(), Span.of(release.getReads().getSpansList()));
          get(shard).requireLeader().lockManager.endLeases(read, release.getClaim());
          return Empty.getDefaultInstance();
        });
    rpc.serve(ShardCalls.MOMENT, (shard, request) -> get(shard).moment(request));
    serveChange(
        ShardCalls.QUEUE,
        (shard, request) -> get(shard).reads().leases(request.getLayer()).queue(request));
    rpc.serve(
        ShardCalls.REFRESH,
        (shard, request) -> {
          get(shard).reads().refresh(request);
          return Empty.getDefaultInstance();
        });
    serveChange(
        ShardCalls.ADMIN_COMMAND,
        (shard, adminCommand) -> {
          ShardLeader leader = get(shard).requireLeader();
          headroom.admit(get(shard).log(), adminCommand);
          leader.adminCommand(adminCommand);
          leader.requireLeading();
          if (adminCommand.hasClose()) {
            get(shard).lease().requireHeld();
          }
          return status(shard, 0);
        });
  }

  /** For a call that changes the leader's locks or its log. */
  private <Q extends MessageLite, R extends MessageLite> void serveChange(
      Method<Q, R> method, Rpc.Handler<Q, R> handler) {
    rpc.serve(method, (shard, request) -> Invariants.guard(() -> handler.handle(shard, request)));
  }

  private ReplicaStatus leaderStatus(int shard, StatusRequest request) {
    long lag = request.getLag() ? rpc.lane().lagMillis() : 0;
    ShardLeader leader = get(shard).requireLeader();
    ShardState state = get(shard).state();
    long acknowledged = state.progress().getClosed();
    if (request.getConfirm()) {
      get(shard).log().confirmLead().await();
      leader.requireLeading();
      get(shard).lease().requireHeld();
    }
    ReplicaStatus.Builder status = status(shard, request.getLayer()).toBuilder().setLagMillis(lag);
    if (request.getConfirm()) {
      status.setAcknowledged(acknowledged);
      LayerState layer = state.layer(request.getLayer());
      long prunedIn = state.progress().getHorizon().getCatalogVersion();
      status.setRemovedIn(Math.max(prunedIn, state.progress().getForgottenIn()));
      status.setWritable(layer.getLife() == LayerState.Life.LIVE && !LayerHolds.isHeld(layer));
    }
    return status.build();
  }

  private ReplicaStatus status(int shard, int layer) {
    Replica replica = get(shard);
    ReplicaStatus.Builder status = replica.status(layer).toBuilder();
    status.setSafe(replica.lease().limit(status.getSafe()));
    if (replica.isReplaying()) {
      status.clearSafe();
    }
    List<Member> members =
        router.map().shard(shard) instanceof Shard row ? row.getMembersList() : replica.founders();
    status.setCutOff(!reachesMajority(members) || (!replica.lease().isHeld() && lacksCatalog()));
    status.setAwaitsVoter(replica.log().awaitsVoter());
    return (replica.isLeader() ? status.setLeader(rpc.self()) : status).build();
  }

  private boolean reachesMajority(List<Member> members) {
    return Voters.of(members).isQuorum(member -> rpc.reaches(member.getNode()));
  }

  private boolean lacksCatalog() {
    return router.map().get(CatalogTable.CATALOG_GROUP, "0") instanceof Shard group
        && !reachesMajority(group.getMembersList());
  }

  /** Loads whatever the store has of the shard, and starts its log. */
  public Replica open(int shard, Function<Replica, ReplicatedLog> opener) {
    Replica replica =
        new Replica(
            shard,
            rpc.lane(),
            rpc.pacer(),
            store,
            clock,
            listener,
            cache,
            past,
            typeLists,
            headroom,
            spoken,
            new EraCheck(router::map, clock, folderMayBeOld.getAsBoolean()),
            new LeaseCheck(lease, rpc.lane()),
            token -> tokenCheck.accept(token),
            notices,
            deposits,
            decisions);
    replica.loads().repairWith(seals -> loadRepair.apply(replica, seals));
    replica.start(
        opener,
        () -> {
          router.noteLeader(shard, rpc.self());
          recovery.recoverInherited(replica);
        },
        leader -> router.noteLeader(shard, leader));
    replicas.put(shard, replica);
    return replica;
  }

  public Replica get(int shard) {
    Replica replica = replicas.get(shard);
    if (replica == null) {
      throw WRONG_REPLICA.because("node " + rpc.self() + " has no replica of shard " + shard);
    }
    return replica;
  }

  public List<Replica> all() {
    return List.copyOf(replicas.values());
  }

  /** Stops serving the shard. Call it once its log is destroyed, and before erasing it. */
  public void forget(int shard) {
    Replica replica = replicas.remove(shard);
    if (replica != null) {
      replica.restoring();
    }
  }
}
