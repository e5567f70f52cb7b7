package org.branchgraph.core.merge.rebase;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.branch.Forks;
import org.branchgraph.core.branch.Lifecycle;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.Revoked;
import org.branchgraph.core.commits.LayerLog;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.merge.Ending;
import org.branchgraph.core.merge.Job;
import org.branchgraph.core.merge.base.Ancestry;
import org.branchgraph.core.merge.base.MergeBase;
import org.branchgraph.core.merge.job.Endings;
import org.branchgraph.core.merge.job.JobLease;
import org.branchgraph.core.merge.land.Landing;
import org.branchgraph.core.merge.land.SmallMerge;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.LaterSteps;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.shard.CommitsQuery;
import org.branchgraph.core.shard.IndexedCommits;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/**
 * Moves a fork onto a later snapshot of its parent. What a branch inherits never changes, so this
 * makes a <em>draft</em>, a fork without a name, merges the old branch into it, and swaps the two.
 *
 * <p>It is a {@link Job} on the old branch, which it freezes for the swap as a large merge does. If
 * commits came in before the freeze, it merges anew into an empty draft. A large branch would be
 * frozen too long for that, so its late commits are merged on top, where {@link ParentChanges}
 * allows. The shards hear of the deletion before they thaw, so no commit follows. If the node dies,
 * the janitor thaws them and drops the draft.
 */
public final class Rebase {
  private static final int SMALL_CHANGES_MAX = 2000;

  /** One step of a merge, as a client's call would make it, but from the snapshot supplied. */
  public interface MergeStep {
    MergeResult advance(MergeRequest request, Supplier<Snapshot> source, Deadline deadline);
  }

  private final JobLease driver;
  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final Caller caller;
  private final MergeRequest request;
  private final Landing landing;

  private final ViewReader reader;
  private final Transactions transactions;
  private final MergeStep merges;
  private final LaterSteps steps;

  /** The stamp of the old branch that was merged last. */
  private long merged;

  private long lastMergeId;

  /** Since each base of the merge. */
  private @Nullable List<ParentChanges> parentChanges;

  public Rebase(
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      Transactions transactions,
      Landing landing,
      JobLease driver,
      Caller caller,
      MergeRequest request,
      MergeStep merges) {
    this.driver = driver;
    this.caller = caller;
    this.request = request;
    this.merges = merges;
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    this.reader = reader;
    this.transactions = transactions;
    this.landing = landing;
    steps = new LaterSteps(heap, driver::step);
  }

  /** Returns what adds the draft to the catalog, and gives its id. */
  public static ToIntFunction<Catalog.Update> prepare(
      Catalog catalog, Forks forks, Caller caller, Branch old, long at, Deadline deadline) {
    if (old.getParent() == 0) {
      throw INVALID_ARGUMENT.because(
          "'" + old.getName() + "' is no fork, so it has no parent to be rebased onto");
    } else if (at != 0 && at < old.getForkedAt()) {
      throw INVALID_ARGUMENT.because(
          "'%s' was forked after stamp %s; fork that, and cherry-pick into it"
              .formatted(old.getName(), at));
    }
    Lifecycle.requireMayDelete(caller, old);
    return forks.prepareDraft(caller, old, parent(catalog.refresh(deadline), old), at, deadline);
  }

  /** If that has been rebased itself, the branch that has taken its place. */
  private static Branch parent(CatalogView catalog, Branch child) {
    Branch named = Rebases.liveParent(catalog, child);
    if (named == null) {
      throw NOT_FOUND.because(
          "the parent of '%s' has been deleted; fork another branch, and merge into that"
              .formatted(child.getName()));
    }
    return named;
  }

  public void run() {
    try {
      try {
        decide();
      } catch (Failure failure) {
        Ending ending = endingAfter(failure);
        // Without an ending, the request will begin anew.
        driver.change((update, job) -> Endings.propose(job, ending));
      }
      landing.finish();
    } finally {
      driver.stop();
    }
  }

  private @Nullable Ending endingAfter(Failure failure) {
    return Endings.of(catalog.view(), lastMergeId) instanceof Ending ofMerge
            && ofMerge.hasLackingBytes()
            && failure.isTransient()
        ? Endings.withoutRoom(request, failure, ofMerge.getLackingBytes())
        : Endings.ifLasting(failure);
  }

  private void decide() {
    driver.report(MergeProgress.Phase.COMPARING, () -> 0f);
    long revivals = CatalogScalar.REVIVALS.in(catalog.view());
    MergeResult first = merge();
    MergeResult result = first.getStamp() == 0 ? first : freezeAndComplete(first);
    long mergedAt = result.getStamp();
    MergeResult.Builder ending = result.toBuilder().setStamp(mergedAt == 0 ? 0 : handOver());
    driver.change(
        (update, job) -> {
          if (CatalogScalar.REVIVALS.in(update) != revivals) {
            throw UNAVAILABLE.because("a shard was revived during the rebase; try again");
          } else if (ending.getStamp() != 0) {
            ending.setRebased(swap(update, job, mergedAt, ending.getStamp()));
            job.clearDraft();
          }
          job.setCopied(true).getEndingBuilder().setResult(ending);
        });
  }

  private MergeResult freezeAndComplete(MergeResult first) {
    MergeResult result = caughtUp(first);
    if (result == null) {
      // The commit that has spoilt it may be the only one of its kind.
      MergeResult second = mergeAnew();
      if (second.getStamp() == 0) {
        return second;
      }
      result = caughtUp(second);
    }
    landing.freeze();
    return result != null && withLateCommits(result) instanceof MergeResult complete
        ? complete
        : mergeAnew();
  }

  /** Leaves the freeze little to do. Null if the branch has to be merged anew. */
  private @Nullable MergeResult caughtUp(MergeResult whole) {
    return isLarge(whole) ? withLateCommits(whole) : whole;
  }

  private MergeResult mergeAnew() {
    // A late merge may have moved the base.
    parentChanges = null;
    Forks forks = new Forks(catalog, clock, router, views, reader);
    driver.change(
        (update, job) ->
            job.setDraft(
                forks.replaceDraft(
                    update, Snapshots.branch(update, job.getDraft()), job.getTarget())));
    return merge();
  }

  private boolean isLarge(MergeResult result) {
    return result.getEntities() + result.getLinks()
        > Math.min(SMALL_CHANGES_MAX, SmallMerge.recordsMax(request));
  }

  /** Null if the branch has to be merged anew. */
  private @Nullable MergeResult withLateCommits(MergeResult sofar) {
    long earlier = merged;
    if (!mayHaveCommitsAbove(earlier)) {
      return sofar;
    } else if (!isLarge(sofar)) {
      return null;
    }
    driver.lease(() -> transactions.lease(sofar.getStamp()));
    MergeResult late = merge();
    return late.getStamp() == 0
        ? null
        : steps.<@Nullable MergeResult>count(() -> recounted(sofar, late, earlier));
  }

  private @Nullable MergeResult recounted(MergeResult sofar, MergeResult late, long since) {
    MergeResult.Builder all = combined(sofar, late, since);
    if (all == null) {
      return null;
    }
    CatalogView catalogView = catalog.view();
    Branch draft = Snapshots.branch(catalogView, driver.job().getDraft());
    new Recount(router, reader, Snapshots.inherited(catalogView, draft), steps)
        .update(
            all,
            Snapshots.view(catalogView, draft, sofar.getStamp()),
            Snapshots.view(catalogView, draft, all.getStamp()));
    // Pruning must not have taken anything from under these comparisons.
    return catalog.refresh(driver.step()).horizon() <= sofar.getStamp() ? all.build() : null;
  }

  /** The stamp and the conflicts of the two merges as one; null if they do not make one. */
  private MergeResult.@Nullable Builder combined(MergeResult sofar, MergeResult late, long since) {
    CatalogView catalogView = catalog.view();
    Branch old = Snapshots.branch(catalogView, driver.job().getTarget());
    Branch draft = Snapshots.branch(catalogView, driver.job().getDraft());
    View earlier = Snapshots.view(catalogView, old, since);
    View later = Snapshots.view(catalogView, old, merged);
    if (parentChanges == null) {
      parentChanges = parentChanges(earlier, Snapshots.inherited(catalogView, draft));
    }
    MergeResult.Builder all = sofar.toBuilder().setStamp(late.getStamp());
    Conflicts conflicts = Conflicts.of(sofar);
    LateBranchProps props =
        new LateBranchProps(
            parentChanges.getFirst().statesWith(earlier, later),
            MergeSide.of(reader, Snapshots.view(catalogView, draft, late.getStamp()), steps),
            request.getPrefer() == MergeRequest.Side.SOURCE,
            conflicts);
    Predicate<List<ByteString>> settles = parentChanges.size() == 1 ? props::settle : _ -> false;
    boolean spoilt =
        parentChanges.stream()
                .anyMatch(each -> each.bearOn(earlier, later, conflicts.any(), settles))
            || late.getConflictCount() != props.conflictsOfLateMerge()
            || (conflicts.any() && request.getPrefer() == MergeRequest.Side.NEITHER)
            || !new Retained(catalog.refresh(driver.step())).holds(old, since);
    return spoilt
        ? null
        : all.clearConflicts().clearConflictCount().mergeFrom(conflicts.result().build());
  }

  private List<ParentChanges> parentChanges(View branch, View parent) {
    Ancestry ancestry = new Ancestry(catalog, router, views, reader, steps);
    List<View> bases =
        MergeBase.between(
                ancestry,
                branch,
                parent,
                MergeSide.of(reader, parent, steps),
                () -> catalog.refresh(driver.step()))
            .find(request);
    return bases.stream()
        .map(base -> new ParentChanges(router, reader, base, parent, steps))
        .toList();
  }

  /** Any other job's snapshot would wait for the outcome of this one. */
  private Snapshot snapshotToMerge() {
    merged = landing.latest();
    return Snapshots.of(driver.job().getTarget(), merged);
  }

  /** A stamp above every snapshot of the old branch, and below every later commit of the new. */
  private long handOver() {
    landing.seal();
    CatalogView catalogView = catalog.view();
    List<Branch> both =
        List.of(
            Snapshots.branch(catalogView, driver.job().getTarget()),
            Snapshots.branch(catalogView, driver.job().getDraft()));
    return views.barrier(both, driver.step());
  }

  private MergeResult merge() {
    CatalogView catalogView = catalog.view();
    Branch old = Snapshots.branch(catalogView, driver.job().getTarget());
    lastMergeId = router.lane().random().nextLong();
    MergeRequest merge =
        request.toBuilder()
            .clearKind()
            .setBegunIn(catalogView.version())
            .clearTakesRefusal()
            .setSource(BranchRef.of(old).text())
            .setTarget(BranchRef.of(Snapshots.branch(catalogView, driver.job().getDraft())).text())
            .setMessage(
                request.getMessage().isEmpty() ? "Rebase " + old.getName() : request.getMessage())
            .setRequestId(lastMergeId)
            .build();
    while (true) {
      MergeResult result = merges.advance(merge, this::snapshotToMerge, driver.step());
      if (!result.hasProgress()) {
        return result;
      }
      driver.report(result.getProgress().getPhase(), result.getProgress()::getShare);
    }
  }

  private boolean mayHaveCommitsAbove(long stamp) {
    CommitsQuery query =
        CommitsQuery.newBuilder()
            .setLayer(driver.job().getTarget())
            .setSince(stamp)
            .setUntil(landing.latest())
            .setLimit(1)
            .build();
    IndexedCommits found = new LayerLog(router).read(query, driver.step());
    return found.getCommitsCount() > 0
        || Math.max(found.getReached(), found.getForgottenUntil()) > stamp;
  }

  /** Returns the ref of the branch that has the name from now on. */
  private String swap(Catalog.Update update, Job.Builder job, long mergedAt, long handedOverAt) {
    Branch old = Snapshots.branch(update, job.getTarget());
    Branch draft = Snapshots.branch(update, job.getDraft());
    if (BranchStatus.of(old).isDeleted() || BranchStatus.of(draft).isDeleted()) {
      throw NoBranch.anyMore();
    }
    Revoked.guardAgainst(update, caller.token());
    Lifecycle.requireMayDelete(caller, old);
    Branch.Builder heir =
        draft.toBuilder()
            .setRebasedAt(handedOverAt)
            .setRebaseMergedAt(mergedAt)
            .setRebaseKeptOwnValues(
                Rebases.knowsOwnValues(old)
                    && ClusterVersion.isInForce(ClusterVersion.SINCE_0_7_0, catalog.view()))
            .setReplaces(BranchRef.of(old).text())
            .setRebasedFrom(Rebases.firstOfLine(old));
    Rebases.passName(update, old, heir);
    if (!Pins.tags(update, old.getId()).isEmpty()) {
      heir.addTagHolders(old.getId());
    }
    Lifecycle lifecycle = new Lifecycle(catalog, clock, router);
    lifecycle.markDeleted(update, old);
    Rebases.endHandover(update, old.getId());
    if (old.getWritersCount() > 0) {
      lifecycle.setLife(update, heir, LayerState.Life.LIVE);
    } else {
      update.put(heir);
    }
    return BranchRef.of(draft).text();
  }
}
