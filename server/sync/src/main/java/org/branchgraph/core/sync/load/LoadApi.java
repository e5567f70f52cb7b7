package org.branchgraph.core.sync.load;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.ByteString;
import java.util.function.UnaryOperator;
import org.branchgraph.api.AddRowsRequest;
import org.branchgraph.api.BeginLoadRequest;
import org.branchgraph.api.EndLoadRequest;
import org.branchgraph.api.LoadName;
import org.branchgraph.api.LoadRefusal;
import org.branchgraph.api.LoadState;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.api.LoadsGrpc;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.catalog.Revoked;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.chunk.Retries;
import org.branchgraph.core.usage.Quotas;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/** Serves the public calls of loads on one lane. */
public final class LoadApi {
  private static final long POLL_MILLIS = 20;
  private static final long WAIT_MILLIS = 2000;

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final HeapBudget heap;
  private final RunSender sender;

  public LoadApi(Catalog catalog, Clock clock, Router router, Views views, HeapBudget heap) {
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    this.heap = heap;
    sender = new RunSender(router);
  }

  public void register(Api api) {
    sender.serve();
    api.serve(LoadsGrpc.getBeginLoadMethod(), Caller.Role.WRITER, this::begin);
    api.serve(LoadsGrpc.getAddRowsMethod(), Caller.Role.WRITER, this::add);
    api.serve(LoadsGrpc.getEndLoadMethod(), Caller.Role.WRITER, this::end);
  }

  private LoadState begin(Caller caller, BeginLoadRequest request, Deadline deadline) {
    if (!ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, catalog.refresh(deadline))) {
      return LoadState.newBuilder().setPhase(Phase.UNSUPPORTED).build();
    }
    LoadName name = request.getName();
    Limits.checkName("job", name.getJob());
    Branch branch = writable(caller, name, deadline);
    if (name.getStamp() != 0) {
      return awaitDriver(change(branch, name, deadline, same -> same), deadline);
    }
    views.requireWhole(branch, Long.MAX_VALUE, deadline);
    clock.requireAgreed();
    LoadJob.Builder fresh =
        LoadJob.newBuilder()
            .setLayer(branch.getId())
            .setCreatedIn(branch.getCreatedIn())
            .setJob(name.getJob())
            .setAuthor((int) caller.token())
            .addSenders(LoadRights.senderOf(caller))
            .setShortLease(
                request.getShortLease()
                    && ClusterVersion.isInForce(ClusterVersion.SINCE_0_7_0, catalog.view()))
            .setMessage(Limits.checkMessage(request.getMessage()));
    LoadJob job =
        Retries.update(
            catalog,
            deadline,
            update -> {
              LoadJob last = LoadJobs.on(update, branch.getId());
              if (last != null
                  && isNamed(last, branch, name)
                  && !(request.getAnew() && LoadJobs.hasEnded(last))) {
                return last;
              } else if (last != null && !LoadJobs.hasEnded(last)) {
                throw ALREADY_EXISTS.because(
                    "another import is loading '%s'; wait for its end, or undo it with `branchgraph import --abandon`"
                        .formatted(branch.getName()));
              }
              Quotas.requireRoom(update.unguarded(), branch.getOwner());
              long now = clock.now();
              fresh.setEpoch(Math.max(now, last == null ? 0 : last.getEpoch() + 1));
              fresh.setEarlierCommit(last == null ? 0 : LoadJobs.lastCommit(last));
              return LoadJobs.put(update, fresh.setTouchedAt(now));
            });
    return awaitDriver(job, deadline);
  }

  private LoadState add(Caller caller, AddRowsRequest request, Deadline deadline) {
    LoadName name = request.getName();
    Branch branch = writable(caller, name, deadline);
    views.quotas().requireRoom(branch, deadline);
    LoadJob job = find(catalog.view(), branch, name);
    if (job == null || LoadJobs.phase(job) != Phase.OPEN) {
      return requireOpenedBefore(change(branch, name, deadline, same -> same));
    } else if (LoadLease.isDue(job, clock.now()) || !LoadRights.knows(job, caller)) {
      change(
          branch,
          attemptOf(job, name),
          deadline,
          now ->
              now.getState().getPhase() == Phase.OPEN
                  ? LoadRights.joinedBy(caller, now).setTouchedAt(clock.now())
                  : now);
    }
    try {
      return store(job, request.getRows(), deadline) instanceof LoadRefusal refusal
          ? undo(branch, attemptOf(job, name), refusal.toBuilder(), deadline).getState()
          : job.getState();
    } catch (Failure failure) {
      throw failure.kind() == CONFLICT ? UNAVAILABLE.because(failure.getMessage()) : failure;
    }
  }

  /** Returns what is wrong with the rows, or null once they are stored. */
  private @Nullable LoadRefusal store(LoadJob job, ByteString rows, Deadline deadline) {
    if (rows.isEmpty()) {
      return null;
    }
    try (Account account = heap.open()) {
      if (!account.tryTake(rows.size())) {
        throw heap.shortage();
      }
      for (RowBatch batch : router.inBackground(() -> RowBatch.cut(rows, heap.heapBytes()))) {
        account.cover(batch.heapBytes(), deadline);
        RunEncoder.Run run = router.inBackground(() -> RunEncoder.encode(job, batch.rows()));
        if (run.refusal() != null) {
          return run.refusal();
        }
        sender.send(job, run.rows(), deadline);
      }
      return null;
    } catch (Failure failure) {
      if (failure.kind() != INVALID_ARGUMENT) {
        throw failure;
      }
      return LoadJobs.because(failure.getMessage()).build();
    }
  }

  private static LoadName attemptOf(LoadJob job, LoadName name) {
    return name.toBuilder().setStamp(job.getState().getStamp()).build();
  }

  /** An answer of OPEN would say that the rows are stored. */
  private static LoadState requireOpenedBefore(LoadJob job) {
    if (LoadJobs.phase(job) == Phase.OPEN || LoadJobs.phase(job) == Phase.OPENING) {
      throw UNAVAILABLE.because("the load is only just opening; try again");
    }
    return job.getState();
  }

  private LoadState end(Caller caller, EndLoadRequest request, Deadline deadline) {
    Branch branch = writable(caller, request.getName(), deadline);
    LoadName name =
        request.getUndo() ? orLast(request.getName(), branch, deadline) : request.getName();
    if (request.getUndo()) {
      LoadRefusal.Builder why = LoadJobs.because("it was given up").setGivenUp(true);
      return awaitDriver(undo(branch, name, why.setInterrupted(true), deadline), deadline);
    }
    LoadJob job =
        Retries.update(
            catalog,
            deadline,
            update -> {
              LoadJob found = require(update, branch, name);
              if (LoadJobs.phase(found) != Phase.OPEN) {
                return found;
              }
              // A driver of 0.6.0 does not check them when it commits.
              Revoked.guardAgainst(update, caller.token());
              caller.requireWriterOf(Snapshots.branch(update, branch.getId()));
              LoadJob.Builder checking =
                  LoadRights.joinedBy(caller, LoadJobs.in(Phase.CHECKING, found));
              return LoadJobs.put(
                  update, checking.setEntities(request.getEntities()).setLinks(request.getLinks()));
            });
    return awaitDriver(job, deadline);
  }

  private LoadName orLast(LoadName name, Branch branch, Deadline deadline) {
    return name.getJob().isEmpty()
            && LoadJobs.on(catalog.refresh(deadline), branch.getId()) instanceof LoadJob last
        ? name.toBuilder().setJob(last.getJob()).build()
        : name;
  }

  private LoadJob undo(Branch branch, LoadName name, LoadRefusal.Builder why, Deadline deadline) {
    return change(
        branch,
        name,
        deadline,
        job -> LoadJobs.isUndecided(job.build()) ? LoadJobs.refused(job.build(), why) : job);
  }

  private LoadJob change(
      Branch branch, LoadName name, Deadline deadline, UnaryOperator<LoadJob.Builder> change) {
    return Retries.update(
        catalog,
        deadline,
        update -> {
          LoadJob job = require(update, branch, name);
          LoadJob.Builder changed = change.apply(job.toBuilder());
          return changed.build().equals(job) ? job : LoadJobs.put(update, changed);
        });
  }

  private LoadState awaitDriver(LoadJob job, Deadline deadline) {
    Deadline patience = deadline.halfWithin(WAIT_MILLIS);
    LoadJob last = job;
    while (LoadDriver.hasWork(last) && !patience.passed()) {
      router.lane().sleep(POLL_MILLIS);
      if (LoadJobs.on(catalog.view(), job.getLayer()) instanceof LoadJob now
          && now.getEpoch() == job.getEpoch()) {
        last = now;
      }
    }
    return last.getState();
  }

  private Branch writable(Caller caller, LoadName name, Deadline deadline) {
    Branch branch = catalog.view().branchNamed(name.getBranch());
    if (branch == null || BranchRef.parse(name.getBranch()) == null) {
      catalog.refresh(deadline);
      branch = catalog.view().branchNamed(name.getBranch());
    }
    if (branch == null) {
      throw NoBranch.named(name.getBranch());
    } else if (branch.getMirror()) {
      throw INVALID_ARGUMENT.because("'" + branch.getName() + "' is a mirror, and read-only");
    }
    views.requireWriter(caller, BranchRef.of(branch), deadline);
    return branch;
  }

  /** An attempt that has lost its row to a later one has ended, and that row tells how. */
  private static LoadJob require(CatalogView catalog, Branch branch, LoadName name) {
    if (find(catalog, branch, name) instanceof LoadJob job) {
      return job;
    } else if (name.getStamp() == 0) {
      throw NOT_FOUND.because("'" + branch.getName() + "' has no such load");
    }
    LoadState.Builder ending = LoadState.newBuilder().setStamp(name.getStamp());
    if (LoadJobs.on(catalog, branch.getId()) instanceof LoadJob later
        && later.getEarlierCommit() == name.getStamp()) {
      ending.setPhase(Phase.COMMITTED);
    } else {
      // Whoever has begun another load is not to be pushed aside in turn.
      ending
          .setPhase(Phase.UNDONE)
          .setRefusal(
              LoadJobs.because("it was given up for another load")
                  .setInterrupted(true)
                  .setGivenUp(true));
    }
    return LoadJob.newBuilder().setState(ending).build();
  }

  private static @Nullable LoadJob find(CatalogView catalog, Branch branch, LoadName name) {
    LoadJob job = LoadJobs.on(catalog, branch.getId());
    return job != null && isNamed(job, branch, name) ? job : null;
  }

  private static boolean isNamed(LoadJob job, Branch branch, LoadName name) {
    return job.getCreatedIn() == branch.getCreatedIn()
        && job.getJob().equals(name.getJob())
        && (name.getStamp() == 0 || name.getStamp() == job.getState().getStamp());
  }
}
