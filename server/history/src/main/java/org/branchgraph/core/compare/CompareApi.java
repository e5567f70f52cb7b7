package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.DigestPage;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.PageRequest;
import org.branchgraph.api.Range;
import org.branchgraph.api.Revisions;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SnapshotList;
import org.branchgraph.api.SnapshotsRequest;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.JobGate;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** Serves the Compare calls on one lane. */
public final class CompareApi {

  private static final int LIMIT_DEFAULT = 10_000;
  private static final int LIMIT_MAX = 50_000;
  private static final int RETURNING_MAX = 1000;

  /** Answers one page, given the two views and the branch of the second. */
  @FunctionalInterface
  private interface Pager<R> {
    R page(View from, View to, Branch branch, PageRequest request, Deadline deadline);
  }

  private final Api api;
  private final Rpc rpc;
  private final Catalog catalog;
  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final HeapBudget heap;
  private final Transactions transactions;
  private final Snapshots snapshots;
  private final JobGate gate;
  private final Reviewer reviewer;

  private CompareApi(
      Api api,
      Rpc rpc,
      Catalog catalog,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      Transactions transactions,
      JobGate gate,
      Reviewer reviewer) {
    this.reviewer = reviewer;
    this.api = api;
    this.rpc = rpc;
    this.catalog = catalog;
    this.router = router;
    this.views = views;
    this.reader = reader;
    this.heap = heap;
    this.transactions = transactions;
    this.gate = gate;
    snapshots = new Snapshots(catalog, views).onlyToRead(router);
  }

  /** The gate bounds the lane's long jobs. */
  public static void register(
      Api api,
      Rpc rpc,
      Catalog catalog,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      Transactions transactions,
      JobGate gate,
      Reviewer reviewer) {
    new CompareApi(api, rpc, catalog, router, views, reader, heap, transactions, gate, reviewer)
        .register();
  }

  private void register() {
    api.serve(CompareGrpc.getSnapshotsMethod(), Caller.Role.READER, this::snapshots);
    api.serve(
        CompareGrpc.getHistoryMethod(),
        Caller.Role.READER,
        (caller, request, deadline) ->
            gate.pass(request, deadline, () -> metered(deadline, paid -> history(request, paid))));
    CrossBranchTable table = new CrossBranchTable(reader, heap, snapshots);
    api.serve(
        CompareGrpc.getTableMethod(),
        Caller.Role.READER,
        (caller, request, deadline) ->
            gate.pass(request, deadline, () -> table.page(request, deadline)));
    servePages(
        CompareGrpc.getDiffMethod(),
        (from, to, branch, request, deadline) -> diff(from, to, request, deadline));
    servePages(
        CompareGrpc.getDigestMethod(),
        (from, to, branch, request, deadline) ->
            digest(slice(from, to, request, deadline), request));
    servePages(
        CompareGrpc.getCheckGraphMethod(),
        (from, to, branch, request, deadline) ->
            new GraphCheck(router, reader, from, to, branch)
                .page(request.getRange(), limit(request), request.getFilesList(), deadline));
    servePages(
        CompareGrpc.getCheckReplicasMethod(),
        (from, to, branch, request, deadline) ->
            new ReplicaCheck(rpc, router, snapshots, to.layers().getFirst(), branch)
                .page(request.getRange(), deadline));
  }

  private <R> void servePages(MethodDescriptor<PageRequest, R> method, Pager<R> pager) {
    api.serve(
        method,
        Caller.Role.READER,
        (caller, request, deadline) ->
            gate.pass(
                List.of(method, request.getFrom().getBranch(), request.getTo().getBranch()),
                deadline,
                () -> metered(deadline, paid -> page(pager, request, paid))));
  }

  /** The call's reads draw on the heap's budget, so that few at once hold large records. */
  private <R> R metered(Deadline deadline, Function<Deadline, R> call) {
    try (Account account = heap.open()) {
      return call.apply(deadline.chargedTo(account));
    }
  }

  private <R> R page(Pager<R> pager, PageRequest request, Deadline deadline) {
    int carried = request.getRange().getCarry().size();
    if (carried != 0 && carried != Sum.BYTES) {
      throw INVALID_ARGUMENT.because("pass a page's rest on unchanged");
    }
    List<Snapshot> read =
        new ArrayList<>(request.hasFrom() ? List.of(request.getFrom()) : List.of());
    read.add(request.getTo());
    read.addAll(request.getAlsoFromList());
    if (request.hasInto()) {
      read.add(request.getInto());
    }
    // A mirror's stamps are another cluster's, and are kept as long as they are published.
    read.stream().filter(snapshot -> !isOfMirror(snapshot)).forEach(each -> lease(each.getStamp()));
    lease(request.getKeep());
    return snapshots.reading(
        read,
        deadline,
        catalog ->
            pager.page(
                request.hasFrom() ? Snapshots.view(catalog, request.getFrom()) : ViewDiff.NOTHING,
                Snapshots.view(catalog, request.getTo()),
                Snapshots.branch(catalog, request.getTo().getBranch()),
                request,
                deadline));
  }

  /** Each page keeps its snapshots from pruning until the next, so a job may outlast retention. */
  private void lease(long stamp) {
    if (stamp > 0 && stamp >= catalog.view().horizon()) {
      transactions.lease(stamp);
    }
  }

  private boolean isOfMirror(Snapshot snapshot) {
    Branch branch = catalog.view().branch(snapshot.getBranch());
    return branch != null && branch.getMirror();
  }

  private SnapshotList snapshots(Caller caller, SnapshotsRequest request, Deadline deadline) {
    List<Branch> branches = snapshots.match(request.getBranchesList(), true, deadline);
    List<NamedSnapshot> found =
        request.getAt() == 0
            ? snapshots.latest(branches, deadline)
            : snapshots.at(branches, request.getAt(), deadline);
    if (request.getAt() == 0
        && request.getBeforeLoads()
        && branches.stream().anyMatch(Branch::getLoading)) {
      found = Snapshots.beforeLoads(catalog.refresh(deadline), found);
    }
    return SnapshotList.newBuilder().addAllSnapshots(snapshots.withAncestors(found)).build();
  }

  private Revisions history(HistoryRequest request, Deadline deadline) {
    RevisionPage history = new RevisionPage(catalog, router, reader, request);
    List<Branch> branch = List.of(views.branch(request.getBranch(), deadline));
    Snapshot now = snapshots.latest(branch, deadline).getFirst().getSnapshot();
    // The name may have come from an old copy of the catalog, which is current by now.
    views.branch(now.getBranch(), deadline);
    return snapshots.reading(
        List.of(now), deadline, catalog -> history.of(Snapshots.view(catalog, now), deadline));
  }

  private Difference.Slice slice(View from, View to, PageRequest request, Deadline deadline) {
    Span span = ApiRanges.span(request.getRange());
    return new Difference(router, reader, from, to).page(span, limit(request), deadline);
  }

  private DiffPage diff(View from, View to, PageRequest request, Deadline deadline) {
    // A node of an earlier release would answer a request for returning entities with all changes.
    boolean hasTarget =
        request.hasInto() && ClusterVersion.isInForce(ClusterVersion.SINCE_0_7_0, catalog.view());
    if (hasTarget || request.getAlsoFromCount() > 0) {
      return review(from, to, hasTarget, request, deadline);
    }
    Difference.Slice stored = slice(from, to, request, deadline);
    Difference.Slice summed = new ChunkSummaries(router, reader, from, to, deadline).of(stored);
    Difference.Slice selected = selected(summed, from, to, request, deadline);
    DiffPage.Builder page = selected.toPage().setHidesChunks(!summed.equals(stored));
    rest(selected, request).ifPresent(page::setRest);
    return page.build();
  }

  private DiffPage review(
      View from, View to, boolean hasTarget, PageRequest request, Deadline deadline) {
    if (!request.hasFrom()) {
      throw INVALID_ARGUMENT.because("give the first base as the start of the difference");
    } else if (request.getReturningCount() > RETURNING_MAX) {
      throw INVALID_ARGUMENT.because("ask for at most 1,000 returning entities at once");
    }
    request.getReturningList().forEach(Limits::checkId);
    List<View> bases = new ArrayList<>(List.of(from));
    request.getAlsoFromList().forEach(base -> bases.add(Snapshots.view(catalog.view(), base)));
    View target = hasTarget ? Snapshots.view(catalog.view(), request.getInto()) : null;
    Span span = ApiRanges.span(request.getRange());
    DiffPage.Builder page =
        reviewer.page(bases, to, target, request, span, limit(request), deadline);
    if (page.hasRest()) {
      page.setRest(request.getRange().toBuilder().setFrom(page.getRest().getFrom()));
    }
    return page.build();
  }

  private Difference.Slice selected(
      Difference.Slice slice, View from, View to, PageRequest request, Deadline deadline) {
    Lookups lookups = new Lookups(reader);
    return new Selector(
            request.getOnly(),
            List.of(lookups.source(from, deadline), lookups.source(to, deadline)))
        .pick(slice);
  }

  private static DigestPage digest(Difference.Slice slice, PageRequest request) {
    DigestPage.Builder page = Digests.of(slice);
    rest(slice, request).ifPresent(page::setRest);
    return page.build();
  }

  private static Optional<Range> rest(Difference.Slice slice, PageRequest request) {
    return slice.resume().isEmpty()
        ? Optional.empty()
        : Optional.of(request.getRange().toBuilder().setFrom(slice.resume()).build());
  }

  private static int limit(PageRequest request) {
    long limit = Integer.toUnsignedLong(request.getLimit());
    return limit == 0 ? LIMIT_DEFAULT : (int) Math.min(limit, LIMIT_MAX);
  }
}
