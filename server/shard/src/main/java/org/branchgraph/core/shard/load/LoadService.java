package org.branchgraph.core.shard.load;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;

import com.google.common.collect.Maps;
import com.google.protobuf.BoolValue;
import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.JobGate;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.LoadCommand;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.ShardLoad;
import org.branchgraph.core.shard.ShardLoad.Phase;
import org.branchgraph.core.shard.leader.ShardLeader;
import org.branchgraph.core.shard.state.LayerHolds;
import org.branchgraph.core.shard.state.LoadRuns;
import org.branchgraph.core.store.Store;

/** Serves {@link LoadCalls} on one lane. */
public final class LoadService {
  private static final long POLL_MILLIS = 10;
  private static final long OPENING_MILLIS = 500;
  private static final long ANSWER_MILLIS = 20_000;
  private static final long FETCH_MILLIS = 10_000;
  private static final long PROMPT_FETCH_MILLIS = 2000;
  private static final int DEPOSITS_AT_ONCE = 4;
  private static final int REPAIRS_AT_ONCE = 2;

  /** How long a majority waits for the rest, each of which it would cost a whole snapshot. */
  private static final long GRACE_MILLIS = 5000;

  /** Time for a caller that has given up to ask again. */
  private static final long TALLY_KEPT_MILLIS = 60_000;

  private record Task(String name, int shard, int layer, long epoch, long to, int restores) {}

  private final Rpc rpc;
  private final Lane lane;
  private final Replicas replicas;
  private final Deposits deposits;
  private final JobGate arrivals;
  private final JobGate copies;
  private final Map<Task, Promise<Tally>> tallies = new HashMap<>();
  private final Map<Task, Promise<Boolean>> repairs = new HashMap<>();

  /** The deposits that are in memory, or about to be. They are larger than a gate allows for. */
  private int inHand;

  public LoadService(Rpc rpc, Replicas replicas, HeapBudget heap) {
    this.replicas = replicas;
    deposits = replicas.deposits();
    this.rpc = rpc;
    lane = rpc.lane();
    arrivals = new JobGate(lane, heap, DEPOSITS_AT_ONCE);
    copies = new JobGate(lane, heap, REPAIRS_AT_ONCE);
  }

  public void serve() {
    replicas.repairLoadsWith(
        (replica, seals) ->
            lane.spawn(
                () ->
                    seals.stream()
                        .allMatch(seal -> complete(replica, seal.getLayer(), seal.getEpoch()))));
    rpc.serve(LoadCalls.OFFER, (_, offer) -> arrivals.pass(offer.getNode(), () -> fetch(offer)));
    rpc.serve(LoadCalls.STEP, (shard, command) -> step(replicas.get(shard), command));
    rpc.serve(LoadCalls.COMPLETE, (shard, asked) -> complete(caughtUp(shard, asked), asked));
    rpc.serve(LoadCalls.TALLY, (shard, asked) -> tally(caughtUp(shard, asked), asked));
    rpc.serve(
        LoadCalls.ROWS, (shard, request) -> new RunSource(replicas.get(shard), request).page());
  }

  private DepositReceipt fetch(DepositOffer offer) {
    while (inHand >= DEPOSITS_AT_ONCE) {
      lane.sleep(POLL_MILLIS);
    }
    inHand++;
    try {
      Deadline deadline = lane.deadline(FETCH_MILLIS);
      Promise<Deposit> rows =
          rpc.call(offer.getNode(), offer.getSlot(), LoadCalls.FETCH, offer, deadline);
      if (!rows.endsBy(deadline.within(PROMPT_FETCH_MILLIS))) {
        // A gateway that has stopped must not hold up the others.
        inHand--;
        rows.settle();
        inHand++;
      }
      return store(rows.await());
    } finally {
      inHand--;
    }
  }

  private DepositReceipt store(Deposit deposit) {
    // A follower may be about to hear that the load is open.
    Deadline patience = lane.deadline(OPENING_MILLIS);
    while (!deposit.getPiecesList().stream().allMatch(piece -> deposits.admits(deposit, piece))
        && !patience.passed()) {
      lane.sleep(POLL_MILLIS);
    }
    return lane.offload(() -> deposits.store(deposit)).await();
  }

  private LoadAnswer step(Replica replica, LoadCommand command) {
    ShardLeader leader = replica.requireLeader();
    int layer = command.getLayer();
    LoadAnswer.Builder answer = LoadAnswer.newBuilder();
    switch (command.getStep()) {
      case ASK -> answer.setInUse(isInUse(replica, layer, command.getReadableUntil()));
      case RECALL -> answer.setShownAt(shownAt(replica.state().layer(layer).getLoad(), command));
      case HOLD -> answer.setInUse(log(replica, command).getEpoch() != command.getEpoch());
      case OPEN -> answer.setInUse(!open(replica, command));
      case INGEST -> {
        log(replica, command);
        requireOpen(replica, layer, command.getEpoch());
        if (!replica.state().runs.isNamed(command.getRun())) {
          throw WRONG_SHARD.because("shard " + replica.id() + " has been split");
        }
      }
      case SEAL -> {
        Task task = task("seal", replica, layer, command.getEpoch());
        answer.setTally(once(tallies, task, TALLY_KEPT_MILLIS, () -> seal(replica, command)));
      }
      case SHOW, UNDO -> answer.setShownAt(shownAt(log(replica, command), command));
      case UNRECOGNIZED -> throw UNAVAILABLE.because("this node does not know that step");
    }
    leader.requireLeading();
    return answer.setStatus(replica.status(layer)).build();
  }

  private static ShardLoad log(Replica replica, LoadCommand command) {
    ShardLeader leader = replica.requireLeader();
    return Invariants.guard(
        () -> {
          leader.adminCommand(AdminCommand.newBuilder().setLoad(command).build());
          leader.requireLeading();
          return replica.state().layer(command.getLayer()).getLoad();
        });
  }

  private static long shownAt(ShardLoad load, LoadCommand command) {
    return load.getShownEpoch() == command.getEpoch() ? load.getShownAt() : 0;
  }

  /** False if the layer is not empty here. Only an open one is ever erased. */
  private boolean open(Replica replica, LoadCommand command) {
    int layer = command.getLayer();
    if (loadOf(replica, layer, command.getEpoch()).getPhase() == Phase.HELD) {
      if (hasPrepares(replica, layer)) {
        throw LOCKED.because("commits to the branch are under way");
      } else if (holdsData(replica, layer)) {
        return false;
      }
    }
    log(replica, command);
    requireOpen(replica, layer, command.getEpoch());
    return true;
  }

  /**
   * A busy branch may never be without prepares, and is not worth waiting for. Under a hold below
   * the fork point, the rows of a merge or load may be still to come.
   */
  private boolean isInUse(Replica replica, int layer, long forkedAt) {
    return hasPrepares(replica, layer)
        || LayerHolds.readableUntil(replica.state().layer(layer)) < forkedAt
        || holdsData(replica, layer);
  }

  private static boolean hasPrepares(Replica replica, int layer) {
    return replica.state().prepares.below(layer) != Long.MAX_VALUE;
  }

  private boolean holdsData(Replica replica, int layer) {
    int restores = replica.restores();
    Shard shard = replica.shard();
    Store store = replica.store();
    boolean holds =
        replica.isDraining(layer, 0)
            || lane.offload(
                    () -> LoadScans.holdsMoreThanRoot(store, LoadRuns.wholeOf(shard, layer)))
                .await();
    replica.requireSameState(restores, shard);
    return holds;
  }

  private Tally seal(Replica replica, LoadCommand command) {
    int layer = command.getLayer();
    Tally broken = Tally.newBuilder().setBroken(true).build();
    if (loadOf(replica, layer, command.getEpoch()).getPhase() == Phase.OPEN) {
      int runs = replica.state().runs.of(layer).size();
      if (askVoters(replica, command, LoadCalls.COMPLETE, BoolValue::getValue).isEmpty()) {
        return broken;
      } else if (log(replica, command.toBuilder().setRuns(runs).build()).getPhase() == Phase.OPEN) {
        throw LOCKED.because("rows are still arriving");
      }
    }
    List<Tally> all = askVoters(replica, command, LoadCalls.TALLY, _ -> true);
    return all.stream().distinct().count() == 1 ? all.getFirst() : broken;
  }

  /**
   * Returns the good answers, among which are the leader's and a majority's. Empty if the leader's
   * own is not good.
   */
  private <R extends MessageLite> List<R> askVoters(
      Replica replica, LoadCommand command, Method<LoadQuestion, R> method, Predicate<R> isGood) {
    ShardLeader leader = replica.requireLeader();
    LoadQuestion question =
        LoadQuestion.newBuilder()
            .setLayer(command.getLayer())
            .setEpoch(command.getEpoch())
            .setIndex(replica.appliedIndex())
            .setTo(replica.shard().getTo())
            .build();
    replica.log().spread();
    Deadline deadline = lane.deadline(ANSWER_MILLIS);
    Map<String, Promise<R>> calls = new LinkedHashMap<>();
    for (Member voter : replica.log().members()) {
      calls.computeIfAbsent(
          voter.getNode(), node -> rpc.call(node, replica.id(), method, question, deadline));
    }
    if (!(calls.get(rpc.self()) instanceof Promise<R> own)) {
      throw UNAVAILABLE.because("the leader of shard " + replica.id() + " is leaving");
    } else if (own.settle() instanceof Failure failure) {
      throw failure.kind() == CONFLICT ? failure : UNAVAILABLE.because(failure.getMessage());
    } else if (!isGood.test(own.await())) {
      return List.of();
    }
    Predicate<Promise<R>> succeeded =
        call ->
            call != null && call.isDone() && call.failure() == null && isGood.test(call.await());
    Deadline grace = lane.deadline(GRACE_MILLIS);
    while (true) {
      leader.requireLeading();
      List<String> lagging = replica.log().lagging().stream().map(Member::getNode).toList();
      Set<String> awaited = Maps.filterValues(calls, call -> !call.isDone()).keySet();
      if (replica.log().voters().isQuorum(voter -> succeeded.test(calls.get(voter.getNode())))) {
        if (grace.passed() || lagging.containsAll(awaited)) {
          return calls.values().stream().filter(succeeded).map(Promise::await).toList();
        }
      } else if (awaited.isEmpty()) {
        throw UNAVAILABLE.because("no majority of shard " + replica.id() + " has all rows yet");
      }
      lane.sleep(POLL_MILLIS);
    }
  }

  private Replica caughtUp(int shard, LoadQuestion asked) {
    Deadline deadline = lane.deadline(ANSWER_MILLIS);
    for (int tries = 0; replicas.get(shard).appliedIndex() < asked.getIndex(); tries++) {
      deadline.backOff(tries, UNAVAILABLE.because("the replica is behind"));
    }
    Replica replica = replicas.get(shard);
    if (replica.shard().getTo() != asked.getTo()) {
      throw UNAVAILABLE.because("shard " + shard + " has been split");
    }
    return replica;
  }

  private BoolValue complete(Replica replica, LoadQuestion asked) {
    return BoolValue.of(complete(replica, asked.getLayer(), asked.getEpoch()));
  }

  private boolean complete(Replica replica, int layer, long epoch) {
    var repair = new RunRepair(rpc, replica, deposits, copies, layer, epoch);
    Task task = task("repair", replica, layer, epoch);
    // One that was under way may not know of the last runs.
    if (repairs.get(task) instanceof Promise<Boolean> earlier) {
      earlier.settle();
    }
    return once(repairs, task, 0, repair::complete);
  }

  private Tally tally(Replica replica, LoadQuestion asked) {
    ShardLoad load = loadOf(replica, asked.getLayer(), asked.getEpoch());
    if (load.getPhase() != Phase.SEALED) {
      throw CONFLICT.because("the load has ended");
    }
    int restores = replica.restores();
    Shard shard = replica.shard();
    LoadScans scans = new LoadScans(replica.store(), load.getReadableUntil() + 1);
    return once(
        tallies,
        task("tally", replica, asked.getLayer(), asked.getEpoch()),
        TALLY_KEPT_MILLIS,
        () -> {
          Tally tally =
              rpc.pacer().run(lane, () -> scans.tally(LoadRuns.wholeOf(shard, asked.getLayer())));
          replica.requireSameState(restores, shard);
          return tally;
        });
  }

  private static Task task(String name, Replica replica, int layer, long epoch) {
    return new Task(name, replica.id(), layer, epoch, replica.shard().getTo(), replica.restores());
  }

  /** The work may take longer than its caller waits, whose next call then joins it. */
  private <T> T once(Map<Task, Promise<T>> tasks, Task task, long keptMillis, Supplier<T> work) {
    Promise<T> result = tasks.get(task);
    if (result == null) {
      result = lane.spawn(work);
      tasks.put(task, result);
      result.onDone(
          done -> {
            if (done.failure() == null && keptMillis > 0) {
              lane.schedule(keptMillis, () -> tasks.remove(task));
            } else {
              tasks.remove(task);
            }
          });
    }
    return result.await();
  }

  private static ShardLoad loadOf(Replica replica, int layer, long epoch) {
    ShardLoad load = replica.state().layer(layer).getLoad();
    if (!replica.hasState()) {
      throw UNAVAILABLE.because("this replica of shard " + replica.id() + " is catching up");
    } else if (load.getEpoch() != epoch) {
      throw CONFLICT.because("shard " + replica.id() + " does not have this load");
    }
    return load;
  }

  static ShardLoad requireOpen(Replica replica, int layer, long epoch) {
    ShardLoad load = loadOf(replica, layer, epoch);
    if (load.getPhase() != Phase.OPEN) {
      throw CONFLICT.because("the load takes no rows on shard " + replica.id());
    }
    return load;
  }
}
