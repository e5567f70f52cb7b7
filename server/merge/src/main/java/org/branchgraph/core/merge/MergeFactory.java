package org.branchgraph.core.merge;

import java.util.List;
import java.util.function.Supplier;
import org.branchgraph.api.FindBasesRequest;
import org.branchgraph.api.MergeBases;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.branch.Forks;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.commits.BranchLog;
import org.branchgraph.core.commits.MergeNote;
import org.branchgraph.core.commits.MergeNotes;
import org.branchgraph.core.compare.Selector;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.merge.base.Ancestry;
import org.branchgraph.core.merge.base.BroughtAuthors;
import org.branchgraph.core.merge.base.MergeBase;
import org.branchgraph.core.merge.base.Replay;
import org.branchgraph.core.merge.base.SourcePin;
import org.branchgraph.core.merge.decide.Merge;
import org.branchgraph.core.merge.job.JobLease;
import org.branchgraph.core.merge.land.Landing;
import org.branchgraph.core.merge.land.LargeMerge;
import org.branchgraph.core.merge.land.OutcomeSpool;
import org.branchgraph.core.merge.land.RuleGuard;
import org.branchgraph.core.merge.land.SmallMerge;
import org.branchgraph.core.merge.rebase.Rebase;
import org.branchgraph.core.merge.rules.RuleChecker;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/** Builds the steps of a merge from one lane's parts. */
public final class MergeFactory {
  private final Rpc rpc;
  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final HeapBudget heap;
  private final Transactions transactions;
  private final RuleChecker rules;

  public MergeFactory(
      Rpc rpc,
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      Transactions transactions,
      RuleChecker rules) {
    this.rules = rules;
    this.rpc = rpc;
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    this.reader = reader;
    this.heap = heap;
    this.transactions = transactions;
  }

  /** Null for an ordinary merge. */
  @Nullable Replay replay(MergeRequest request, Branch source, Deadline deadline) {
    BranchLog.Factory logs = new BranchLog.Factory(catalog, clock, router, views, reader, heap);
    return Replay.of(new Snapshots(catalog, views), logs, request, source, deadline);
  }

  /** Of the branch as it was at a stamp that the user has named. */
  SourcePin pinAt(Branch named, long stamp, Branch target, Deadline deadline) {
    int holder = new Snapshots(catalog, views).at(named, stamp, deadline).getBranch();
    Branch then = Snapshots.branch(catalog.view(), holder);
    Branch maker = Retention.makerOf(catalog.view(), then, stamp);
    Branch source = then.getMirror() || maker.getId() == target.getId() ? then : maker;
    return pin(source, () -> Snapshots.of(source.getId(), stamp), target, null, deadline);
  }

  /** The request's message, with a note of what the merge or pick brings. */
  String noted(
      MergeRequest request, String name, SourcePin from, Branch target, Deadline deadline) {
    Ancestry ancestry = new Ancestry(catalog, router, views, reader, () -> deadline);
    Snapshot source = from.snapshot();
    View other =
        from.replay() instanceof Replay pick && pick.base() instanceof Snapshot before
            ? Snapshots.view(catalog.view(), before)
            : views.latest(target, deadline);
    View offered = Snapshots.view(catalog.view(), source);
    MergeNote.Builder note = new BroughtAuthors(ancestry, deadline).of(offered, other);
    note.setPartial(request.hasPick() || !Selector.takesAll(request.getOnly()))
        .getCommitBuilder()
        .setMergedFrom(name + "@" + source.getStamp());
    return MergeNotes.marked(request.getMessage(), note.build());
  }

  MergeBases findBases(FindBasesRequest request, Deadline deadline) {
    Ancestry ancestry = new Ancestry(catalog, router, views, reader, () -> deadline);
    List<View> found =
        new Snapshots(catalog, views)
            .reading(
                List.of(request.getSource(), request.getTarget()),
                deadline,
                view ->
                    MergeBase.between(
                            ancestry,
                            Snapshots.view(view, request.getSource()),
                            Snapshots.view(view, request.getTarget()),
                            deadline)
                        .find(MergeRequest.getDefaultInstance()));
    if (found.size() > 1) {
      ClusterVersion.require(
          ClusterVersion.SINCE_0_6_0, catalog.view(), "differences from several bases");
    }
    MergeBases.Builder bases = MergeBases.newBuilder();
    found.forEach(base -> bases.addBases(Snapshots.of(base.top().id(), base.stamp())));
    return bases.build();
  }

  SourcePin pin(
      Branch source,
      @Nullable Supplier<Snapshot> chosen,
      Branch target,
      @Nullable Replay replay,
      Deadline deadline) {
    Supplier<Snapshot> latest =
        chosen != null
            ? chosen
            : () ->
                new Snapshots(catalog, views)
                    .latest(List.of(source), deadline)
                    .getFirst()
                    .getSnapshot();
    return new SourcePin(
        catalog,
        clock,
        router,
        views,
        reader,
        transactions,
        source,
        latest,
        target,
        replay,
        deadline);
  }

  void settleAbandonedPins(Deadline deadline) {
    SourcePin.settleAbandoned(catalog, clock, router, views, reader, transactions, deadline);
  }

  SmallMerge small(MergeRequest request, SourcePin source, Deadline deadline) {
    return new SmallMerge(
        rpc.lane(),
        catalog,
        heap,
        transactions,
        merges(),
        guard(request),
        request,
        source,
        deadline);
  }

  LargeMerge large(JobLease driver, Caller caller, MergeRequest request, SourcePin source) {
    return new LargeMerge(
        rpc,
        catalog,
        clock,
        router,
        views,
        reader,
        transactions,
        merges(),
        guard(request),
        landing(driver, SmallMerge.recordsMax(request)),
        driver,
        caller,
        request,
        source);
  }

  private RuleGuard guard(MergeRequest request) {
    return new RuleGuard(catalog, views, rules, request);
  }

  private Merge.Factory merges() {
    return (request, source, target, targetRead, checked, deadline) ->
        new Merge(
            catalog,
            clock,
            router,
            views,
            reader,
            heap,
            request,
            source,
            target,
            targetRead,
            checked,
            deadline);
  }

  Landing landing(JobLease driver, int pieceRecords) {
    return new Landing(
        catalog,
        clock,
        router,
        views,
        transactions,
        () -> new OutcomeSpool(rpc, router, reader, heap, driver, pieceRecords),
        driver,
        pieceRecords);
  }

  Forks forks() {
    return new Forks(catalog, clock, router, views, reader);
  }

  Rebase rebase(JobLease driver, Caller caller, MergeRequest request, Rebase.MergeStep merges) {
    return new Rebase(
        catalog,
        clock,
        router,
        views,
        reader,
        heap,
        transactions,
        landing(driver, 0),
        driver,
        caller,
        request,
        merges);
  }
}
