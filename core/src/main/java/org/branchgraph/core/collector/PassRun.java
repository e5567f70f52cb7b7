package org.branchgraph.core.collector;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.branchgraph.api.Pass;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.collector.fence.Fences;
import org.branchgraph.core.collector.mark.Mark;
import org.branchgraph.core.collector.mark.Suspects;
import org.branchgraph.core.collector.mark.WorkerState;
import org.branchgraph.core.collector.sweep.Sweep;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.Gateway;
import org.jspecify.annotations.Nullable;

/** One pass: a mark, then a sweep of each branch that it has suspects for. */
final class PassRun {
  private static final int ATTEMPTS = 4;
  private static final int SWEEPS_AT_ONCE = 48;

  /** How long a sweep waits for open transactions, until all of a pass's have waited so long. */
  private static final long FENCE_MILLIS = 1500;

  private static final long FENCE_MILLIS_IN_ALL = 30_000;

  final Promise<Done> ended = new Promise<>();

  private final Gateway gateway;
  private final Lane lane;
  private final Fences fences;
  private final Budget budget;
  private final Pass.Builder pass = Pass.newBuilder();
  private long beganNanos;
  private long fenceMillis;
  private long oldestSnapshot = Long.MAX_VALUE;
  private long markBytes;

  PassRun(Gateway gateway, Fences fences, boolean dryRun) {
    this.gateway = gateway;
    this.fences = fences;
    budget = Budget.of(gateway.catalog().view());
    lane = gateway.lane();
    pass.setDryRun(dryRun).setNode(gateway.rpc().self());
  }

  Pass status() {
    if (pass.getPhase() != Pass.Phase.QUEUED && pass.getPhase() != Pass.Phase.DONE) {
      pass.setSeconds(secondsSince(beganNanos));
    }
    return pass.build();
  }

  /** The horizon must stay below what the sweeps are reading. */
  long oldestSnapshot() {
    return oldestSnapshot;
  }

  /** What the mark took on all its workers, or at least would have. */
  long markBytes() {
    return markBytes;
  }

  /** Starts again after a failure; what an earlier attempt removed stays removed. */
  void run(long expectedMarkBytes, Runnable prune) {
    beganNanos = lane.nanos();
    markBytes = expectedMarkBytes;
    pass.setStartedUnixMillis(Stamps.toUnixMillis(gateway.clock().now()));
    Failure failure = lane.start(this::attempt).settle();
    for (int attempts = 1; isWorthRepeating(failure) && attempts < ATTEMPTS; attempts++) {
      lane.sleep(500L * attempts);
      failure = lane.start(this::attempt).settle();
    }
    oldestSnapshot = Long.MAX_VALUE;
    if (failure != null) {
      pass.setProblem(failure.getMessage());
    } else if (!pass.getDryRun()) {
      pass.setPhase(Pass.Phase.PRUNING);
      lane.start(prune).settle();
    }
    pass.setSeconds(secondsSince(beganNanos)).setPhase(Pass.Phase.DONE);
  }

  private static boolean isWorthRepeating(@Nullable Failure failure) {
    return failure != null && failure.kind() != INVALID_ARGUMENT;
  }

  private void attempt() {
    pass.setPhase(Pass.Phase.SCANNING).clearDeferred().clearBranchesSwept().clearGarbage();
    pass.setCollected(pass.getDryRun() ? 0 : pass.getCollected());
    if (!gateway.clock().isAgreed()) {
      throw UNAVAILABLE.because("the nodes have not agreed on the time yet; try again");
    }
    long old = gateway.clock().now() - gateway.catalog().view().retention();
    // A copy that lacks a new fork would not know what that fork keeps.
    gateway.catalog().refresh(lane.deadline(FENCE_MILLIS_IN_ALL / 3));
    while (true) {
      List<String> workers = chooseWorkers();
      try (Mark mark = new Mark(gateway, workers, old)) {
        long began = lane.nanos();
        WorkerState state = mark.run(this::noteProgress);
        pass.setWorkers(workers.size()).setMarkSeconds(secondsSince(began));
        if (!state.getOverflowed()) {
          markBytes = state.getBytes();
          sweepAll(mark, old);
          return;
        }
        markBytes = overflow(workers.size());
      }
    }
  }

  /** As few as will do, since links between workers cost messages: this node, and then any. */
  private List<String> chooseWorkers() {
    long wanted = Math.ceilDiv(markBytes + markBytes / 4 + 1, budget.markBytes());
    List<String> workers = new ArrayList<>(wanted > 1 ? fences.poll().answered() : List.of());
    workers.remove(gateway.rpc().self());
    Collections.shuffle(workers, lane.random());
    workers.addFirst(gateway.rpc().self());
    return workers.subList(0, (int) Math.min(wanted, workers.size()));
  }

  private long overflow(int workers) {
    if (workers >= fences.poll().answered().size()) {
      throw INVALID_ARGUMENT.because(
          "the graph's links do not fit in the memory of the %d nodes that answer; %s"
              .formatted(workers, "add nodes, or give them larger heaps"));
    }
    return workers * budget.markBytes() * 3 / 2;
  }

  private void noteProgress(WorkerState state) {
    pass.setPhase(state.getLoaded() ? Pass.Phase.MARKING : Pass.Phase.SCANNING);
    pass.setEntities(state.getEntities()).setLinks(state.getLinks());
  }

  /** One branch's trouble does not stop the others' sweeps. */
  private void sweepAll(Mark mark, long old) {
    List<Suspects> branches = List.copyOf(mark.suspects());
    pass.setPhase(Pass.Phase.SWEEPING).setBranches(branches.size());
    oldestSnapshot = gateway.clock().now();
    Sweep.Terms terms = new Sweep.Terms(old, budget.sweepRecords(), Gate.oneAtATime(), pass);
    List<Failure> failures = new ArrayList<>();
    Parallel.forEach(
        lane,
        branches,
        SWEEPS_AT_ONCE,
        suspects -> {
          Failure failure = lane.start(() -> sweep(mark, suspects, terms)).settle();
          if (failure != null && liveBranch(suspects.layer()) != null) {
            failures.add(failure);
          }
          pass.setBranchesSwept(pass.getBranchesSwept() + 1);
        });
    if (!failures.isEmpty()) {
      throw UNAVAILABLE.because(
          "%d branches were not swept: %s"
              .formatted(failures.size(), failures.getFirst().getMessage()));
    }
  }

  private void sweep(Mark mark, Suspects suspects, Sweep.Terms terms) {
    Branch branch = liveBranch(suspects.layer());
    if (branch != null) {
      MarkAdvice advice = new MarkAdvice(mark, suspects);
      new Sweep(gateway, branch, advice, stamp -> fence(branch.getId(), stamp), terms).run();
    }
  }

  private @Nullable Branch liveBranch(int id) {
    Branch branch = gateway.catalog().view().branch(id);
    return branch == null || branch.getDeletedAt() != 0 || branch.getMirror() ? null : branch;
  }

  private long fence(int branch, long stamp) {
    long patience = fenceMillis < FENCE_MILLIS_IN_ALL ? FENCE_MILLIS : 0;
    long fenced = fences.fence(branch, stamp, lane.deadline(patience));
    fenceMillis += fenced < stamp ? patience : 0;
    return fenced;
  }

  private double secondsSince(long nanos) {
    return (lane.nanos() - nanos) / 1e9;
  }
}
