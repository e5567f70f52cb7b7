package org.branchgraph.core.sync.load;

import static java.util.Objects.requireNonNull;
import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.branchgraph.api.LoadRefusal;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Losses;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.compare.Attribution;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.LoadCommand;
import org.branchgraph.core.shard.LoadCommand.Step;
import org.branchgraph.core.shard.LoadRun;
import org.branchgraph.core.shard.load.LoadAnswer;
import org.branchgraph.core.shard.load.LoadCalls;
import org.branchgraph.core.shard.load.Tally;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.shard.state.LoadRuns;
import org.branchgraph.core.view.Views;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes each load's shards to the phase that the catalog asks for. */
public final class LoadDriver {
  private static final Logger LOG = LoggerFactory.getLogger(LoadDriver.class);

  private static final long WATCH_MILLIS = 1000;
  private static final long STEP_MILLIS = 120_000;
  private static final int SHARDS_AT_ONCE = 512;
  private static final int MISSING_IDS_MAX = 100;

  /** For so long, a client that comes back learns how its load has ended. */
  private static final long AFTERLIFE = 7 * 24 * 3600 * Stamps.SECOND;

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final Lane lane;
  private final Set<Integer> driven = new HashSet<>();
  private final LoadLease lease = new LoadLease();

  public LoadDriver(Catalog catalog, Clock clock, Router router, Views views) {
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    lane = router.lane();
  }

  public void register(Duties duties) {
    duties.every(WATCH_MILLIS, this::watch);
  }

  static boolean hasWork(LoadJob job) {
    return LoadJobs.phase(job) != Phase.OPEN && !LoadJobs.hasEnded(job);
  }

  static LoadCommand.Builder command(LoadJob job, Step step) {
    return LoadCommand.newBuilder().setLayer(job.getLayer()).setEpoch(job.getEpoch()).setStep(step);
  }

  private void watch() {
    lease.noteWatched(clock.now());
    StrayLoads.all(catalog.view()).forEach(stray -> startOnce(stray, () -> endStray(stray)));
    catalog
        .view()
        .rows(LoadJobs.TABLE, "")
        .values()
        .forEach(job -> startOnce(job, () -> drive(job)));
  }

  private void startOnce(LoadJob job, Runnable work) {
    if (driven.add(job.getLayer())) {
      lane.start(work)
          .onDone(
              done -> {
                driven.remove(job.getLayer());
                if (done.failure() instanceof Failure failure) {
                  LOG.info(
                      "The load into layer {} waits: {}", job.getLayer(), failure.getMessage());
                }
              });
    }
  }

  private void endStray(LoadJob stray) {
    Deadline deadline = lane.deadline(STEP_MILLIS);
    if (catalog.view().branch(stray.getLayer()) != null) {
      end(stray, deadline);
    }
    catalog.change(deadline, update -> StrayLoads.forget(update, stray));
  }

  private void drive(LoadJob first) {
    LoadJob job = first;
    do {
      advance(job, lane.deadline(STEP_MILLIS));
      job = LoadJobs.on(catalog.view(), job.getLayer());
    } while (job != null && hasWork(job));
  }

  private void advance(LoadJob job, Deadline deadline) {
    Branch branch = LoadJobs.branchOf(catalog.view(), job);
    long silence = clock.now() - job.getTouchedAt();
    if (branch == null || (LoadJobs.hasEnded(job) && silence > AFTERLIFE)) {
      catalog.change(
          deadline,
          update -> {
            if (Objects.equals(job, LoadJobs.on(update, job.getLayer()))) {
              update.remove(LoadJobs.TABLE, Integer.toString(job.getLayer()));
            }
          });
      return;
    } else if (BranchStatus.of(branch).isDeleted() && LoadJobs.isUndecided(job)) {
      refuse(job, LoadJobs.because("its branch has been deleted"), deadline);
      return;
    }
    switch (LoadJobs.phase(job)) {
      case OPENING -> open(job, branch, deadline);
      case OPEN -> {
        // A sender that is shut out can no longer undo its load.
        if (LoadRights.refusal(catalog.view(), job, branch) instanceof LoadRefusal.Builder why) {
          refuse(job, why, deadline);
        } else if (lease.expiry(job) instanceof LoadRefusal.Builder why) {
          refuse(job, why, deadline);
        }
      }
      case CHECKING -> check(job, deadline);
      case COMMITTING, UNDOING -> {
        LoadJob.Builder ended = LoadJobs.in(end(job, deadline), job).setTouchedAt(clock.now());
        move(job, deadline, _ -> ended);
      }
      case COMMITTED, UNDONE, UNSUPPORTED, UNRECOGNIZED -> {}
    }
  }

  /** A shard that has shown the load overrules the catalog, which may have been put back. */
  private Phase end(LoadJob job, Deadline deadline) {
    long stamp =
        LoadJobs.isCommit(job)
            ? job.getState().getStamp()
            : tell(command(job, Step.RECALL), deadline).stream()
                .mapToLong(LoadAnswer::getShownAt)
                .reduce(0, Math::max);
    if (stamp == 0) {
      tell(command(job, Step.UNDO), deadline);
      return Phase.UNDONE;
    }
    LoadCommand.Builder show =
        command(job, Step.SHOW).setAuthor(job.getAuthor()).setMessage(job.getMessage());
    Map<Shard, Long> lacking = new LinkedHashMap<>();
    tell(show, deadline).stream()
        .filter(answer -> answer.getShownAt() == 0)
        .forEach(answer -> lacking.put(answer.getStatus().getShard(), stamp - 1));
    if (!lacking.isEmpty()) {
      LOG.warn("{} shards have lost the load into layer {}", lacking.size(), job.getLayer());
      catalog.change(deadline, update -> quarantine(update, job, lacking));
      // It leaves alone those that have shown it.
      tell(command(job, Step.UNDO), deadline);
    }
    return Phase.COMMITTED;
  }

  /** A shard shows nothing of an erased branch either, which says nothing about its other ones. */
  private void quarantine(Catalog.Update update, LoadJob job, Map<Shard, Long> lacking) {
    Branch branch = LoadJobs.branchOf(update, job);
    if (branch != null && BranchStatus.of(branch).isLive()) {
      Losses.recordFound(update, lacking, clock.now(), router.lane().random());
    } else if (branch != null && !Quarantine.covers(branch)) {
      update.put(branch.toBuilder().setQuarantinedAbove(Collections.min(lacking.values())));
    }
  }

  private void open(LoadJob job, Branch branch, Deadline deadline) {
    // A branch that is in use must not be held, even briefly.
    boolean inUse = false;
    LoadCommand.Builder ask = command(job, Step.ASK);
    for (Branch each = branch; each != null; each = catalog.view().branch(each.getParent())) {
      inUse = inUse || isInUse(ask.setLayer(each.getId()), deadline);
      ask.setReadableUntil(each.getForkedAt());
    }
    if (!inUse && !isInUse(command(job, Step.HOLD), deadline)) {
      long stamp = chooseStamp(job, branch, deadline);
      if (stamp == 0) {
        return;
      } else if (!isInUse(command(job, Step.OPEN).setReadableUntil(stamp - 1), deadline)) {
        LoadJob.Builder opened = LoadJobs.in(Phase.OPEN, job).setChosenStamp(stamp);
        opened.getStateBuilder().setStamp(stamp);
        move(job, deadline, _ -> opened.setTouchedAt(clock.now()));
        return;
      }
    }
    String message =
        "'%s' holds more than root, or is being merged into".formatted(branch.getName());
    refuse(job, LoadJobs.because(message).setBranchInUse(true), deadline);
  }

  /** The catalog has it first, so that two drivers tell the same. 0 if the load has moved on. */
  private long chooseStamp(LoadJob job, Branch branch, Deadline deadline) {
    long latest = views.barrier(List.of(branch), deadline);
    move(
        job,
        deadline,
        now ->
            now.toBuilder()
                .setChosenStamp(now.getChosenStamp() == 0 ? latest : now.getChosenStamp()));
    LoadJob now = LoadJobs.on(catalog.view(), job.getLayer());
    return now != null && isAsFar(now, job) ? now.getChosenStamp() : 0;
  }

  private void check(LoadJob job, Deadline deadline) {
    List<Tally> tallies;
    try {
      tallies = tell(command(job, Step.SEAL), deadline).stream().map(LoadAnswer::getTally).toList();
    } catch (Failure failure) {
      if (failure.kind() != CONFLICT) {
        throw failure;
      }
      tallies = List.of(Tally.newBuilder().setBroken(true).build());
    }
    List<String> missing =
        tallies.stream()
            .flatMap(each -> each.getMissingIdsList().stream())
            .limit(MISSING_IDS_MAX)
            .toList();
    long entities = sum(tallies, Tally::getEntities);
    long links = sum(tallies, Tally::getLinks);
    LoadRefusal.Builder refusal = LoadRefusal.newBuilder();
    if (tallies.stream().anyMatch(Tally::getBroken)) {
      refusal.setMessage("rows were lost, or a row was sent twice with different values");
      refusal.setInterrupted(true);
    } else if (entities != job.getEntities() || links != job.getLinks()) {
      refusal
          .setMiscounted(true)
          .setMessage(
              "%s entities and %s links were sent, but the branch got %s and %s"
                  .formatted(job.getEntities(), job.getLinks(), entities, links));
    } else if (!missing.isEmpty()) {
      refusal.setMessage("a link names '%s', which has no row".formatted(missing.getFirst()));
      refusal.addAllMissingIds(missing);
    } else if (sum(tallies, Tally::getLinkBalance) != 0) {
      refusal.setMessage("some link was not sent alike for both of its ends");
    } else {
      commit(job, deadline);
      return;
    }
    refuse(job, refusal, deadline);
  }

  private void commit(LoadJob job, Deadline deadline) {
    catalog.change(
        deadline,
        update -> {
          if (Objects.equals(job, LoadJobs.on(update, job.getLayer()))
              && LoadJobs.branchOf(update, job) instanceof Branch branch
              && BranchStatus.of(branch).isLive()) {
            if (LoadRights.refusal(update, job, branch) instanceof LoadRefusal.Builder why) {
              LoadJobs.put(update, LoadJobs.refused(job, why));
              return;
            }
            Attribution.record(update, job.getLayer(), job.getState().getStamp(), job.getAuthor());
            LoadJobs.put(update, LoadJobs.in(Phase.COMMITTING, job));
            update.put(
                Snapshots.branch(update, job.getLayer()).toBuilder().setLoadedAt(clock.now()));
          }
        });
  }

  private static long sum(List<Tally> tallies, ToLongFunction<Tally> figure) {
    return tallies.stream().mapToLong(figure).sum();
  }

  private void refuse(LoadJob job, LoadRefusal.Builder refusal, Deadline deadline) {
    LOG.info("Undoing the load into layer {}: {}", job.getLayer(), refusal.getMessage());
    move(job, deadline, now -> LoadJobs.refused(now, refusal));
  }

  /** Does nothing if the load has moved on meanwhile. */
  private void move(LoadJob job, Deadline deadline, Function<LoadJob, LoadJob.Builder> change) {
    catalog.change(
        deadline,
        update -> {
          if (LoadJobs.on(update, job.getLayer()) instanceof LoadJob now && isAsFar(now, job)) {
            LoadJobs.put(update, change.apply(now));
          }
        });
  }

  private static boolean isAsFar(LoadJob one, LoadJob other) {
    return one.getEpoch() == other.getEpoch() && LoadJobs.phase(one) == LoadJobs.phase(other);
  }

  private boolean isInUse(LoadCommand.Builder command, Deadline deadline) {
    return tell(command, deadline).stream().anyMatch(LoadAnswer::getInUse);
  }

  private List<LoadAnswer> tell(LoadCommand.Builder builder, Deadline deadline) {
    LoadCommand command = builder.build();
    // A layer that is being filled splits all the time, and a round must not begin anew for each.
    Map<LoadRun, LoadAnswer> answers = new HashMap<>();
    Function<Shard, LoadAnswer> ask =
        shard -> {
          LoadRun range = LoadRuns.wholeOf(shard, command.getLayer());
          if (!answers.containsKey(range)) {
            answers.put(range, tell(shard, command, deadline));
          }
          return requireNonNull(answers.get(range));
        };
    return router.routed(
        deadline, map -> Parallel.map(lane, map.shardsOf(command.getLayer()), SHARDS_AT_ONCE, ask));
  }

  private LoadAnswer tell(Shard shard, LoadCommand command, Deadline deadline) {
    int layer = command.getLayer();
    LoadAnswer answer = router.slowLeaderCall(shard.getId(), LoadCalls.STEP, command, deadline);
    Shard answered = router.requireUnsplit(layer, shard, answer.getStatus()).getShard();
    if (!LoadRuns.wholeOf(answered, layer).equals(LoadRuns.wholeOf(shard, layer))) {
      throw WRONG_SHARD.because("the leader of shard " + shard.getId() + " is out of date");
    }
    return answer;
  }
}
