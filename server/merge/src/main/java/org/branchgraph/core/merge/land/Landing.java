package org.branchgraph.core.merge.land;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.api.MergeResult;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.branch.Lifecycle;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.Revoked;
import org.branchgraph.core.compare.Attribution;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.Ending;
import org.branchgraph.core.merge.Job;
import org.branchgraph.core.merge.base.SourcePin;
import org.branchgraph.core.merge.job.Endings;
import org.branchgraph.core.merge.job.JobLease;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.LayerHold;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.Rewrite;
import org.branchgraph.core.shard.route.LayerStates;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.receive.LayerWriter;
import org.branchgraph.core.transaction.StagedCommit;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/**
 * Takes a job's spool into its target as one commit, or leaves the target as it was. The catalog
 * has the decision, and every step after it can be repeated by another driver.
 */
public final class Landing {
  private final JobLease driver;
  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final Transactions transactions;
  private final Supplier<OutcomeSpool> spools;
  private final int target;
  private final int pieceRecords;
  private float shareCopied;
  private @Nullable StagedCommit staged;

  public Landing(
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      Transactions transactions,
      Supplier<OutcomeSpool> spools,
      JobLease driver,
      int pieceRecords) {
    this.driver = driver;
    this.pieceRecords = pieceRecords;
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    this.transactions = transactions;
    this.spools = spools;
    target = driver.job().getTarget();
  }

  /** The one that the job has now. */
  OutcomeSpool openSpool() {
    return spools.get();
  }

  /** A stamp at or above all of the target's commits, and above any that this gave before. */
  public long latest() {
    Branch branch = Snapshots.branch(catalog.view(), target);
    return views.barrier(List.of(branch), driver.step());
  }

  /** Stops the target's commits. */
  public void freeze() {
    if (driver.job().getEpoch() == 0) {
      long epoch = latest();
      driver.change(
          (update, job) -> {
            job.setEpoch(epoch);
            if (job.getDraft() != 0) {
              Rebases.beginHandover(update, target, epoch);
            }
          });
      tell(LayerHold.Phase.FROZEN);
    }
  }

  void thaw() {
    if (driver.job().getEpoch() != 0) {
      tell(LayerHold.Phase.RELEASED);
      driver.change((update, job) -> job.clearEpoch());
    }
  }

  /**
   * Gives the target's shards the spool while they still take commits, so that the freeze need not
   * last for a copy. If they lose it, the spool is copied after all.
   *
   * @param last the key of a record that may still change, which is left for {@link #stageLast}
   */
  void stage(OutcomeSpool spool, ByteString last) {
    StagedCommit commit = transactions.stage(target, false);
    staged = commit;
    copy(
        spool,
        records ->
            records.stream().filter(each -> !each.getKey().equals(last)).forEach(commit::write));
    commit.flush();
  }

  boolean isStaged() {
    return staged != null;
  }

  void restage(List<Version> records) {
    if (staged != null) {
      staged.replace(records);
    }
  }

  void stageLast(Version record) {
    if (staged != null) {
      staged.write(record);
      staged.flush();
    }
  }

  /** Discards what was staged, unless it is part of the target by now. */
  void unstage() {
    if (staged != null) {
      staged.close();
      staged = null;
    }
  }

  /** Stops reads of the frozen target at later stamps too. */
  public void seal() {
    tell(LayerHold.Phase.SEALED);
  }

  /** Commits the spool to the frozen target, at a stamp that no reader has reached. */
  void commit(
      Caller caller, SourcePin source, RuleGuard rules, MergeResult result, long settledAt) {
    seal();
    long stamp = latest();
    driver.change(
        (update, job) -> {
          Branch branch = Snapshots.branch(update, target);
          if (BranchStatus.of(branch).isDeleted()) {
            throw NoBranch.anyMore();
          }
          source.requireNoRevival(update);
          rules.requireUnchanged(update, target);
          Revoked.guardAgainst(update, caller.token());
          caller.requireWriterOf(branch);
          update.put(branch.toBuilder().setReadableUntil(stamp - 1));
          Attribution.record(update, target, stamp, job.getAuthor());
          job.setSettledAt(settledAt)
              .getEndingBuilder()
              .setResult(result.toBuilder().setStamp(stamp));
          job.setCopied(false).setStage(staged == null ? 0 : staged.id());
        });
  }

  /** Does whatever the job has left to do, be it committed or not. */
  public void finish() {
    long stamp = driver.job().getEnding().getResult().getStamp();
    if (stamp != 0 && !driver.job().getCopied()) {
      copy(stamp);
    }
    Lifecycle lifecycle = new Lifecycle(catalog, clock, router);
    if (!driver.job().getEnding().getResult().getRebased().isEmpty()) {
      // Before the thaw, or a node with an old catalog could commit to the branch that is replaced.
      Branch replaced = catalog.view().branch(target);
      lifecycle.awaitShards(
          replaced == null ? Set.of() : Set.of(replaced.getName()), driver.step());
    }
    if (driver.job().getEpoch() != 0) {
      tell(LayerHold.Phase.RELEASED);
    }
    Job job = driver.job();
    driver.finish(
        update -> {
          OutcomeSpool.discard(update, job.getSpool());
          Rebases.endHandover(update, target);
          if (job.getDraft() != 0 && update.branch(job.getDraft()) instanceof Branch draft) {
            lifecycle.dropDraft(update, draft, target);
          }
          if (job.hasEnding()) {
            Ending ending = job.getEnding().toBuilder().setAt(clock.now()).build();
            Endings.put(update, job.getRequestId(), ending);
          }
        });
  }

  private void copy(long stamp) {
    driver.lease(() -> transactions.lease(stamp - 1));
    // A target that was deleted meanwhile is finished too, since it may have forks or come back.
    if (catalog.view().branch(target) != null) {
      announce(catalog, router, driver.job(), driver.step());
      Rewrite shell =
          Rewrite.newBuilder()
              .setLayer(target)
              .setEpoch(driver.job().getEpoch())
              .setPieceOf(stamp)
              .setAuthor(driver.job().getAuthor())
              .setMessage(driver.job().getMessage())
              .build();
      LayerWriter pieces = new LayerWriter(router, shell);
      long stage = driver.job().getStage();
      if (stage == 0 || !pieces.adopt(stage, driver.step())) {
        copy(openSpool(), records -> pieces.put(records, driver.step()));
      }
    }
    // Before the release, or weak reads could stay behind later commits.
    driver.change(
        (update, job) -> {
          job.setCopied(true);
          Branch branch = update.branch(target);
          if (branch != null) {
            update.put(branch.toBuilder().clearReadableUntil());
          }
        });
  }

  private void copy(OutcomeSpool spool, Consumer<List<Version>> into) {
    shareCopied = 0;
    driver.report(MergeProgress.Phase.WRITING, () -> shareCopied);
    spool.copyTo(into, share -> shareCopied += (float) share);
  }

  /** Lets the target's shards serve the stamp before a decided merge. Anybody may tell them. */
  public static void announce(Catalog catalog, Router router, Job job, Deadline deadline) {
    long stamp = job.getEnding().getResult().getStamp();
    if (stamp != 0 && !job.getCopied()) {
      tell(catalog, router, job, LayerHold.Phase.DECIDED, stamp - 1, deadline);
    }
  }

  /** For a hold that no job has. */
  public static void release(
      Catalog catalog, Router router, int target, long epoch, Deadline deadline) {
    Job ended = Job.newBuilder().setTarget(target).setEpoch(epoch).build();
    tell(catalog, router, ended, LayerHold.Phase.RELEASED, 0, deadline);
  }

  private void tell(LayerHold.Phase phase) {
    tell(catalog, router, driver.job(), phase, 0, driver.step());
  }

  private static void tell(
      Catalog catalog,
      Router router,
      Job job,
      LayerHold.Phase phase,
      long readableUntil,
      Deadline deadline) {
    if (catalog.view().branch(job.getTarget()) != null) {
      LayerState.Builder state = LayerState.newBuilder().setLayer(job.getTarget());
      state
          .getHoldBuilder()
          .setEpoch(job.getEpoch())
          .setPhase(phase)
          .setReadableUntil(readableUntil);
      LayerStates.tell(router, state.build(), deadline);
    }
  }
}
