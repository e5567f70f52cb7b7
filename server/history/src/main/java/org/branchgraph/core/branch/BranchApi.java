package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchList;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.LabelSet;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.api.SetLabelsRequest;
import org.branchgraph.api.UsageList;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchLabels;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** The public calls on branches and tags. */
public final class BranchApi {
  private static final int PAGE = 2000;

  /** A page ends once its labels take so much of the heap. */
  private static final int PAGE_LABEL_BYTES = 4 << 20;

  /** Of the heap, for a branch in a reply. */
  private static final int BYTES_PER_BRANCH = 768;

  /** For a new fork's rows, on their way to the catalog and back. */
  private static final int BYTES_PER_FORK = 3 << 10;

  private static final long REFRESH_MILLIS = 1000;

  /** Tells a new tag about the import that it may end. */
  public interface ImportEnds {
    /** The pin's field of that name. */
    long otherCommit(Branch branch, long stamp, Deadline deadline);
  }

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final Forks forks;
  private final Lifecycle lifecycle;

  public BranchApi(Catalog catalog, Clock clock, Router router, Views views, ViewReader reader) {
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    lifecycle = new Lifecycle(catalog, clock, router);
    forks = new Forks(catalog, clock, router, views, reader);
  }

  public void register(Api api, ImportEnds imports) {
    Caller.Role reader = Caller.Role.READER;
    Caller.Role writer = Caller.Role.WRITER;
    Tags tags = new Tags(catalog, clock, router, views, forks, imports);
    api.serve(BranchesGrpc.getGetBranchMethod(), reader, this::get);
    api.serve(BranchesGrpc.getListBranchesMethod(), reader, this::list);
    api.serve(BranchesGrpc.getListUsageMethod(), reader, this::usage);
    api.serve(BranchesGrpc.getForkMethod(), writer, this::fork);
    api.serve(BranchesGrpc.getForkWithLabelsMethod(), writer, this::fork);
    api.serve(BranchesGrpc.getGetLabelsMethod(), reader, this::labels);
    api.serve(BranchesGrpc.getSetLabelsMethod(), writer, describing(this::setLabels));
    api.serve(BranchesGrpc.getDeleteBranchMethod(), writer, describing(lifecycle::delete));
    api.serve(
        BranchesGrpc.getDeleteBranchesMethod(),
        writer,
        (caller, request, deadline) ->
            new BulkDeletion(catalog, clock, router, caller, request).run(deadline));
    api.serve(BranchesGrpc.getUndeleteBranchMethod(), writer, describing(lifecycle::undelete));
    api.serve(BranchesGrpc.getPurgeBranchMethod(), Caller.Role.ADMIN, describing(lifecycle::purge));
    api.serve(BranchesGrpc.getAlterBranchMethod(), writer, describing(lifecycle::alter));
    api.serve(BranchesGrpc.getCreateTagMethod(), writer, tags::create);
    api.serve(BranchesGrpc.getDeleteTagMethod(), writer, tags::delete);
    api.serve(
        BranchesGrpc.getListTagsMethod(),
        reader,
        (caller, request, deadline) -> tags.list(request.getName(), deadline));
    api.serve(
        BranchesGrpc.getFindStampMethod(),
        reader,
        (caller, request, deadline) -> tags.find(request, deadline));
  }

  private <Q> Api.Handler<Q, BranchInfo> describing(Api.Handler<Q, Receipt> change) {
    return (caller, request, deadline) ->
        describe(change.handle(caller, request, deadline)).getBranches(0);
  }

  private BranchInfo get(Caller caller, BranchName request, Deadline deadline) {
    if (BranchRef.parse(request.getName()) == null) {
      BranchNames.check("branch", request.getName());
    }
    Branch branch;
    try {
      branch = views.branch(request.getName(), deadline);
    } catch (Failure failure) {
      lifecycle.tellOfExpiries(request.getName()::equals, deadline);
      throw failure;
    }
    return describe(branch).toBuilder().setUnconfirmed(views.isInDoubt(branch, deadline)).build();
  }

  private BranchList list(Caller caller, ListBranchesRequest request, Deadline deadline) {
    CatalogView view = catalog.refresh(deadline);
    List<Branch> page = page(view, request);
    lifecycle.tellOfExpiries(_ -> true, deadline);
    int count = 0;
    long labelBytes = 0;
    for (; count < page.size() && labelBytes < PAGE_LABEL_BYTES; count++) {
      labelBytes +=
          request.getWithLabels() ? BranchLabels.footprint(view, page.get(count).getId()) : 0;
    }
    deadline.account().reserve(labelBytes + (long) count * BYTES_PER_BRANCH, deadline);
    BranchList.Builder list =
        BranchList.newBuilder()
            .setCursor(count < page.size() ? page.get(count - 1).getName() : cursorAfter(page));
    for (Branch branch : page.subList(0, count)) {
      BranchInfo info = describe(branch);
      list.addBranches(
          request.getWithLabels()
              ? info.toBuilder().putAllLabels(BranchLabels.of(view, branch.getId())).build()
              : info);
    }
    return list.build();
  }

  private LabelSet labels(Caller caller, BranchName request, Deadline deadline) {
    CatalogView view = catalog.refresh(deadline);
    int branch = BranchNames.require(view, request.getName()).getId();
    return LabelSet.newBuilder().putAllLabels(BranchLabels.of(view, branch)).build();
  }

  private Receipt setLabels(Caller caller, SetLabelsRequest request, Deadline deadline) {
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    return change.make(
        update -> {
          Branch branch =
              change.requireUnchanged(update, BranchNames.require(update, request.getBranch()));
          if (branch.getMirror()) {
            throw INVALID_ARGUMENT.because("a mirror has the labels of its source; set them there");
          }
          caller.requireOwnerOf(branch);
          change.requireUnchanged(update, BranchLabels.TABLE, Integer.toString(branch.getId()));
          Map<String, String> labels = new HashMap<>(BranchLabels.of(update, branch.getId()));
          request.getRemoveList().forEach(labels::remove);
          labels.putAll(request.getSetMap());
          BranchLabels.put(update, branch.getId(), labels);
          return Receipt.newBuilder().addBranches(branch.getId());
        });
  }

  private UsageList usage(Caller caller, ListBranchesRequest request, Deadline deadline) {
    // Like `status`, it is needed most when nodes are down.
    List<Branch> page =
        page(catalog.refreshIfReachable(deadline.halfWithin(REFRESH_MILLIS)), request);
    return UsageList.newBuilder()
        .addAllBranches(new Usage(catalog, router).of(page, deadline))
        .setCursor(cursorAfter(page))
        .build();
  }

  private static List<Branch> page(CatalogView view, ListBranchesRequest request) {
    return view.branchesAfter(request.getCursor())
        .filter(branch -> branch.getLoading() || !request.getOnlyLoading())
        .limit(PAGE)
        .toList();
  }

  private static String cursorAfter(List<Branch> page) {
    return page.size() == PAGE ? page.getLast().getName() : "";
  }

  private BranchList fork(Caller caller, ForkRequest request, Deadline deadline) {
    deadline.account().reserve((long) request.getNamesCount() * BYTES_PER_FORK, deadline);
    return describe(forks.fork(caller, request, deadline));
  }

  private BranchList describe(Receipt receipt) {
    BranchList.Builder list = BranchList.newBuilder();
    for (int id : receipt.getBranchesList()) {
      Branch branch = catalog.view().branch(id);
      if (branch == null || branch.getCreatedIn() > receipt.getMadeIn()) {
        throw NOT_FOUND.because("the change was made, and the branch has been deleted since");
      }
      list.addBranches(describe(branch));
    }
    return list.build();
  }

  private BranchInfo describe(Branch branch) {
    CatalogView view = catalog.view();
    int id = branch.getId();
    Branch parent =
        Rebases.liveParent(view, branch) instanceof Branch live
            ? live
            : view.branch(branch.getParent());
    List<Shard> shards = view.shardsOf(id);
    List<String> nodes =
        shards.size() > 1
            ? List.of()
            : shards.getFirst().getMembersList().stream()
                .map(member -> Objects.requireNonNullElse(view.clientAddress(member.getNode()), ""))
                .toList();
    long expiry = Ages.now(catalog, clock).expiry(branch);
    return BranchInfo.newBuilder()
        .setId(id)
        .setGeneration(BranchRef.of(branch).generation())
        .setRef(BranchRef.of(branch).text())
        .setName(branch.getName())
        .setOwner(branch.getOwner())
        .setParent(parent == null ? "" : parent.getName())
        .setParentId(parent == null ? branch.getParent() : parent.getId())
        .setForkedAt(branch.getForkedAt())
        .setMirror(branch.getMirror())
        .setLoading(branch.getLoading())
        .setRetentionMillis(Retention.own(view, id) / Stamps.MILLISECOND)
        .setBestNode(nodes.isEmpty() ? "" : nodes.getFirst())
        .addAllPartners(nodes.stream().skip(1).filter(node -> !node.isEmpty()).toList())
        .addAllWriters(branch.getWritersList())
        .setExpiresUnixMillis(expiry == 0 ? 0 : new WallTimes(view).toUnixMillis(expiry))
        .build();
  }
}
