package org.branchgraph.core.shard;

import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import com.google.protobuf.Empty;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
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
  private final Linger linger;
  private final Listener listener;
  private final Int2ObjectMap<Replica> replicas = new Int2ObjectLinkedOpenHashMap<>();
  private LongConsumer tokenCheck = token -> {};

  public Replicas(
      Rpc rpc,
      Store store,
      Clock clock,
      Router router,
      RowCache cache,
      long pastBytes,
      Listener listener) {
    this.cache = cache;
    past = new RecentPast(pastBytes);
    this.rpc = rpc;
    this.router = router;
    this.store = store;
    this.clock = clock;
    this.listener = listener;
    linger = new Linger(rpc.lane(), clock);
    serve();
    Recovery recovery = new Recovery(rpc.lane(), new Outcomes(router));
    rpc.lane().every(Recovery.PERIOD_MILLIS, () -> recovery.inspect(all()));
  }

  /** The check throws for a token that may commit no more. */
  public void checkTokensWith(LongConsumer check) {
    tokenCheck = check;
  }

  private void serve() {
    rpc.serve(ShardCalls.READ, (shard, request) -> new ReplicaReads(get(shard)).read(request));
    rpc.serve(ShardCalls.STATUS, (shard, request) -> status(shard, request.getLayer()));
    rpc.serve(
        ShardCalls.LEADER_STATUS,
        (shard, request) -> {
          get(shard).requireLeader();
          return status(shard, request.getLayer());
        });
    rpc.serve(ShardCalls.REFUSE, (shard, refusal) -> get(shard).requireLeader().refuse(refusal));
    rpc.serve(
        ShardCalls.COMMIT,
        (shard, request) -> {
          get(shard).requireLeader();
          get(shard).rows.prefetch(request);
          tokenCheck.accept(request.getToken());
          return Stamped.newBuilder().setStamp(get(shard).requireLeader().commit(request)).build();
        });
    rpc.serve(
        ShardCalls.DECIDE,
        (shard, decision) -> {
          get(shard).requireLeader().decide(decision);
          return Empty.getDefaultInstance();
        });
    rpc.serve(
        ShardCalls.RELEASE,
        (shard, release) -> {
          Footprint read = Footprint.ofReads(release.getLayer(), release.getReads().getSpansList());
          get(shard).requireLeader().lockManager.endLeases(read, release.getClaim());
          return Empty.getDefaultInstance();
        });
    rpc.serve(ShardCalls.QUEUE, (shard, request) -> new ReplicaReads(get(shard)).queue(request));
    rpc.serve(
        ShardCalls.REFRESH,
        (shard, request) -> {
          new ReplicaReads(get(shard)).refresh(request);
          return Empty.getDefaultInstance();
        });
    rpc.serve(
        ShardCalls.UPKEEP,
        (shard, upkeep) -> {
          Leader leader = get(shard).requireLeader();
          leader.upkeep(upkeep);
          leader.requireLeading();
          return status(shard, 0);
        });
  }

  private ReplicaStatus status(int shard, int layer) {
    Replica replica = get(shard);
    ReplicaStatus.Builder status = replica.status(layer).toBuilder();
    if (replica.isReplaying()) {
      status.clearSafe();
    }
    List<String> members = router.members(shard);
    status.setCutOff(2 * members.stream().filter(rpc::reaches).count() <= members.size());
    return (replica.isLeader() ? status.setLeader(rpc.self()) : status).build();
  }

  /** Loads whatever the store has of the shard, and starts its log. */
  public Replica open(int shard, Function<Replica, ReplicatedLog> opener) {
    Replica replica = new Replica(shard, rpc.lane(), store, clock, listener, cache, past, linger);
    replica.start(opener);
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
