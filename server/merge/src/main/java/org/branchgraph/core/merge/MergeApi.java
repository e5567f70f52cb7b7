package org.branchgraph.core.merge;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.cluster.hosting.RoomCheck;
import org.branchgraph.core.compare.Selector;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.merge.base.Replay;
import org.branchgraph.core.merge.base.SourcePin;
import org.branchgraph.core.merge.job.Endings;
import org.branchgraph.core.merge.job.JobLease;
import org.branchgraph.core.merge.job.JobTask;
import org.branchgraph.core.merge.land.SmallMerge;
import org.branchgraph.core.merge.rebase.Rebase;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.JobGate;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.usage.Tabs;
import org.branchgraph.core.usage.Task;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves merges: a small one within the call, and a large one as a job that any node reports on.
 */
public final class MergeApi {
  private static final Logger LOG = LoggerFactory.getLogger(MergeApi.class);
  private static final int WAITING_MAX = 64;
  private static final int REBASES_AT_ONCE = 4;
  private static final long POLL_MILLIS = 25;
  private static final long REPORT_MILLIS = 1000;

  /** Every node holds the row, and thousands of merges may be stopped within its lifetime. */
  private static final int CONFLICTS_RECORDED_MAX = 100;

  private final Rpc rpc;
  private final Catalog catalog;
  private final Clock clock;
  private final Views views;
  private final MergeFactory factory;
  private final Tabs tabs;

  private final JobGate smallMerges;
  private final JobGate largeMerges;

  /** A rebase queues here only, before it holds any writer. Its own merges pass no gate. */
  private final JobGate rebases;

  public MergeApi(
      Rpc rpc,
      Catalog catalog,
      Clock clock,
      Views views,
      HeapBudget heap,
      MergeFactory factory,
      Tabs tabs) {
    this.tabs = tabs;
    this.rpc = rpc;
    this.catalog = catalog;
    this.clock = clock;
    this.views = views;
    this.factory = factory;
    smallMerges = new JobGate(rpc.lane(), heap, 1, WAITING_MAX);
    largeMerges = new JobGate(rpc.lane(), heap, 1);
    rebases = new JobGate(rpc.lane(), heap, REBASES_AT_ONCE);
  }

  public void register(Api api) {
    api.serve(MergesGrpc.getMergeMethod(), Caller.Role.WRITER, this::mergeAndLog);
    api.serve(
        MergesGrpc.getFindBasesMethod(),
        Caller.Role.READER,
        (caller, request, deadline) -> factory.findBases(request, deadline));
  }

  private MergeResult mergeAndLog(Caller caller, MergeRequest request, Deadline deadline) {
    MergeResult result = merge(caller, request, deadline);
    if (result.getStamp() != 0) {
      CatalogView catalogView = catalog.view();
      LOG.info(
          "User '{}' {} '{}' into '{}' at {}: {} entities and {} links",
          caller.user(),
          switch (request.getKindCase()) {
            case KIND_NOT_SET -> "merged";
            case PICK -> "picked commits of";
            case REVERT -> "reverted commits of";
            case RESET_TO -> "reset";
            case REBASE_AT -> "rebased";
          },
          catalogView.nameOf(MergeSource.of(request).branch()),
          catalogView.nameOf(request.getTarget()),
          result.getStamp(),
          result.getEntities(),
          result.getLinks());
    }
    return result;
  }

  private MergeResult merge(Caller caller, MergeRequest request, Deadline deadline) {
    if (request.getRequestId() != 0) {
      return advance(caller, request, null, deadline);
    }
    // A caller that gives no id cannot ask again, so it is kept waiting.
    MergeRequest named =
        request.toBuilder()
            .setRequestId(rpc.lane().random().nextLong())
            .setBegunIn(catalog.view().version())
            .build();
    MergeResult result = advance(caller, named, null, deadline);
    while (result.hasProgress()) {
      if (deadline.millisLeft() < REPORT_MILLIS) {
        throw OUTCOME_UNKNOWN.because("the merge is still under way; run it again to wait for it");
      }
      result = advance(caller, named, null, deadline);
    }
    return result;
  }

  /** A rebase supplies the snapshot of the source that it has chosen. */
  private MergeResult advance(
      Caller caller, MergeRequest request, @Nullable Supplier<Snapshot> chosen, Deadline deadline) {
    Branch target;
    try {
      target = views.branch(request.getTarget(), deadline);
    } catch (Failure failure) {
      if (failure.kind() != NOT_FOUND || !hasBegun(request.getRequestId())) {
        throw failure;
      }
      // It may have committed before the deletion, and forks of the target then hold it.
      return follow(request, deadline.within(REPORT_MILLIS));
    }
    forgetPastLackOfRoom(request.getRequestId(), target, deadline);
    CatalogView catalogView = catalog.view();
    Job job = JobLease.jobOn(catalogView, target.getId());
    boolean begun = jobOf(catalogView, request.getRequestId()).isPresent();
    // A held target could not take a small merge either.
    boolean held = job != null && job.getEpoch() != 0;
    boolean ended = !begun && Endings.include(catalogView, request);
    // A job answers for itself, since it may have committed before the right was taken away.
    if (!begun && !ended) {
      caller.requireWriterOf(target);
    }
    if (!begun && !held && !ended) {
      Limits.checkMessage(request.getMessage());
      Branch source = views.branch(MergeSource.of(request).branch(), deadline);
      check(request, source, target);
      if (!request.getDryRun()) {
        views.quotas().requireRoom(target, deadline);
      }
      Supplier<Optional<MergeResult>> merge =
          () -> begin(caller, request, source, chosen, target, deadline);
      Optional<MergeResult> result =
          request.hasRebaseAt()
              ? beginRebase(caller, request, target, deadline)
              : chosen != null
                  ? merge.get()
                  : smallMerges.pass(List.of(source.getId(), target.getId()), deadline, merge);
      if (result.isPresent()) {
        return result.get();
      }
    } else if (!ended && !catalog.isInReach()) {
      // Never from the call that began the job, whose caller must learn that it is under way.
      throw UNAVAILABLE.because("this node is cut off; the merge may go on without it");
    }
    return follow(request, deadline.within(REPORT_MILLIS));
  }

  private boolean hasBegun(long requestId) {
    CatalogView catalogView = catalog.view();
    return Endings.of(catalogView, requestId) != null || jobOf(catalogView, requestId).isPresent();
  }

  private static Optional<Job> jobOf(CatalogView catalog, long requestId) {
    return catalog.rows(JobLease.JOBS, "").values().stream()
        .filter(job -> job.getRequestId() == requestId)
        .findAny();
  }

  private void forgetPastLackOfRoom(long requestId, Branch target, Deadline deadline) {
    CatalogView catalogView = catalog.view();
    Ending ending = Endings.of(catalogView, requestId);
    if (ending != null
        && ending.hasLackingBytes()
        && RoomCheck.refusal(rpc, catalogView, target.getId(), ending.getLackingBytes()) == null) {
      catalog.change(
          deadline,
          update -> {
            if (Objects.equals(ending, Endings.of(update, requestId))) {
              Endings.retract(update, requestId);
            }
          });
    }
  }

  private static void check(MergeRequest request, Branch source, Branch target) {
    boolean plain = request.getKindCase() == MergeRequest.KindCase.KIND_NOT_SET;
    if (request.getPrefer() == MergeRequest.Side.UNRECOGNIZED) {
      throw INVALID_ARGUMENT.because("prefer the source, the target or neither");
    } else if (!plain && (request.getFromForkPoint() || request.getAllowUnrelated())) {
      throw INVALID_ARGUMENT.because("only a plain merge can be given another base");
    } else if (!plain && MergeSource.of(request).at() != 0) {
      throw INVALID_ARGUMENT.because("only a plain merge takes its source at a stamp");
    } else if (!plain && !request.hasPick() && source.getId() != target.getId()) {
      throw INVALID_ARGUMENT.because("give the branch as the source and as the target");
    } else if ((request.hasResetTo() || request.hasRebaseAt())
        && !Selector.takesAll(request.getOnly())) {
      throw INVALID_ARGUMENT.because(
          "a reset or a rebase cannot be limited to some types or props");
    } else if (plain && source.getId() == target.getId()) {
      throw INVALID_ARGUMENT.because("a branch cannot be merged into itself");
    } else if (target.getMirror()) {
      throw INVALID_ARGUMENT.because(
          "'" + target.getName() + "' is a read-only mirror; fork it, and merge into the fork");
    }
    Quarantine.requireInUse(target);
  }

  /** Empty if the merge is large and has been begun, or if it has to wait for another. */
  private Optional<MergeResult> begin(
      Caller caller,
      MergeRequest asked,
      Branch source,
      @Nullable Supplier<Snapshot> chosen,
      Branch target,
      Deadline deadline) {
    Replay replay = factory.replay(asked, source, deadline);
    String message = replay == null ? "Merge " + source.getName() : replay.message();
    MergeRequest titled =
        asked.getMessage().isEmpty() ? asked.toBuilder().setMessage(message).build() : asked;
    long at = MergeSource.of(asked).at();
    SourcePin from =
        at == 0
            ? factory.pin(source, chosen, target, replay, deadline)
            : factory.pinAt(source, at, target, deadline);
    boolean isNoted =
        chosen == null
            && (replay == null || asked.hasPick())
            && !asked.getDryRun()
            && ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, catalog.view());
    MergeRequest request =
        isNoted
            ? titled.toBuilder()
                .setMessage(factory.noted(titled, source.getName(), from, target, deadline))
                .build()
            : titled;
    // The caller may have had its answer from another node, and changed the source since.
    if (deadline.abandoned().getAsBoolean()) {
      throw UNAVAILABLE.because("the caller left before the merge began");
    }
    if (replay == null && !request.getDryRun() && !from.pin(deadline)) {
      return Optional.empty();
    }
    if (request.hasPick() && !request.getDryRun()) {
      from.notePick(deadline);
    }
    // A reset depends on all of its target, which only a large merge can hold still.
    Optional<SmallMerge> small =
        request.hasResetTo()
            ? Optional.empty()
            : Optional.of(factory.small(request, from, deadline));
    Optional<MergeResult> result = small.flatMap(merge -> merge.into(target.getId(), caller));
    if (result.isEmpty()) {
      JobLease.claim(
              rpc.lane(),
              catalog,
              clock,
              deadline,
              update -> newJob(update, caller, request, target).filter(job -> from.stands(update)))
          .ifPresentOrElse(
              driver -> {
                Runnable merge = factory.large(driver, caller, request, from)::run;
                show(
                    driver,
                    caller,
                    "merge",
                    chosen == null ? start(largeMerges, target, merge) : rpc.lane().start(merge));
              },
              () -> from.release(0, deadline));
    }
    // A rebase sends no copies of its requests.
    boolean wasEmpty = chosen == null && small.filter(SmallMerge::wasEmpty).isPresent();
    return result.filter(
        each ->
            !(wasEmpty || isStopped(request, each))
                || recordEnding(request, target, each, deadline));
  }

  /** It is a job however small, so there is no result yet. */
  private Optional<MergeResult> beginRebase(
      Caller caller, MergeRequest request, Branch old, Deadline deadline) {
    ToIntFunction<Catalog.Update> draft =
        Rebase.prepare(catalog, factory.forks(), caller, old, request.getRebaseAt(), deadline);
    JobLease.claim(
            rpc.lane(),
            catalog,
            clock,
            deadline,
            update ->
                newJob(update, caller, request, old)
                    .map(job -> job.setDraft(draft.applyAsInt(update))))
        .ifPresent(
            driver -> {
              Rebase rebase =
                  factory.rebase(
                      driver,
                      caller,
                      request,
                      (merge, chosen, step) -> advance(caller, merge, chosen, step));
              show(driver, caller, "rebase", start(rebases, old, rebase::run));
            });
    return Optional.empty();
  }

  private static boolean isStopped(MergeRequest request, MergeResult result) {
    return !request.getDryRun() && result.getStamp() == 0 && result.getConflictCount() > 0;
  }

  /**
   * Keeps another copy of the request, as on a node that is frozen, from merging once the conflicts
   * are gone or the source has more. False if such a copy has got further, and so has the say.
   */
  private boolean recordEnding(
      MergeRequest request, Branch target, MergeResult result, Deadline deadline) {
    MergeResult.Builder brief =
        result.toBuilder()
            .clearConflicts()
            .addAllConflicts(Iterables.limit(result.getConflictsList(), CONFLICTS_RECORDED_MAX));
    Ending ending = Ending.newBuilder().setResult(brief).setAt(clock.now()).build();
    long id = request.getRequestId();
    return catalog.update(
        deadline,
        update -> {
          Job job = JobLease.jobOn(update, target.getId());
          boolean first =
              Endings.of(update, id) == null && (job == null || job.getRequestId() != id);
          if (first) {
            Endings.put(update, id, ending);
          }
          return first;
        });
  }

  private static Optional<Job.Builder> newJob(
      CatalogView catalog, Caller caller, MergeRequest request, Branch target) {
    return JobLease.jobOn(catalog, target.getId()) == null && !Endings.include(catalog, request)
        ? Optional.of(
            Job.newBuilder()
                .setTarget(target.getId())
                .setRequestId(request.getRequestId())
                .setMessage(request.getMessage())
                .setAuthor((int) caller.token()))
        : Optional.empty();
  }

  private Promise<Done> start(JobGate gate, Branch target, Runnable job) {
    return rpc.lane().spawn(() -> gate.pass(target.getId(), () -> rpc.lane().start(job).await()));
  }

  /** How the request's job has ended, or else by the deadline how far it is. */
  private MergeResult follow(MergeRequest request, Deadline deadline) {
    long requestId = request.getRequestId();
    while (true) {
      CatalogView catalogView = catalog.view();
      Ending ending = Endings.of(catalogView, requestId);
      if (ending != null && ending.hasResult()) {
        return ending.getResult();
      } else if (ending != null && request.getTakesRefusal() && Endings.isFinalRefusal(ending)) {
        return MergeResult.newBuilder().setRefusal(ending.getReason()).build();
      } else if (ending != null) {
        throw Failure.Kind.valueOf(ending.getFailure()).because(ending.getReason());
      } else if (deadline.millisLeft() < 2 * POLL_MILLIS) {
        return MergeResult.newBuilder()
            .setProgress(
                jobOf(catalogView, requestId)
                    .map(Job::getProgress)
                    .orElse(MergeProgress.getDefaultInstance()))
            .build();
      }
      rpc.lane().sleep(POLL_MILLIS);
    }
  }

  private void show(JobLease driver, Caller caller, String operation, Promise<?> work) {
    Task.Label label = new Task.Label(caller.user(), rpc.lane().nanos());
    tabs.show(new JobTask(rpc.lane(), catalog, driver, operation, label), work);
  }
}
