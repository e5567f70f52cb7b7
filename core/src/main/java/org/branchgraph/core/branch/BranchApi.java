package org.branchgraph.core.branch;

import java.util.List;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchList;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.Gateway;

/** The public calls on branches and tags. */
public final class BranchApi {
  private static final int PAGE = 2000;
  private static final long REFRESH_MILLIS = 1000;

  private final Gateway gateway;
  private final Catalog catalog;

  public BranchApi(Gateway gateway) {
    this.gateway = gateway;
    catalog = gateway.catalog();
  }

  public void register(Api api) {
    Caller.Role reader = Caller.Role.READER;
    Caller.Role writer = Caller.Role.WRITER;
    Lifecycle lifecycle = new Lifecycle(gateway);
    Tags tags = new Tags(gateway);
    api.serve(BranchesGrpc.getGetBranchMethod(), reader, this::get);
    api.serve(BranchesGrpc.getListBranchesMethod(), reader, this::list);
    api.serve(BranchesGrpc.getForkMethod(), writer, this::fork);
    api.serve(BranchesGrpc.getDeleteBranchMethod(), writer, describing(lifecycle::delete));
    api.serve(BranchesGrpc.getUndeleteBranchMethod(), writer, describing(lifecycle::undelete));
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

  private <Q> Api.Handler<Q, BranchInfo> describing(Api.Handler<Q, Integer> change) {
    return (caller, request, deadline) -> describe(change.handle(caller, request, deadline));
  }

  private BranchInfo get(Caller caller, BranchName request, Deadline deadline) {
    if (BranchRef.parse(request.getName()) == null) {
      Names.check("branch", request.getName());
    }
    return describe(gateway.views().branch(request.getName(), deadline).getId());
  }

  /** From this node's copy if the catalog is out of reach. */
  private BranchList list(Caller caller, ListBranchesRequest request, Deadline deadline) {
    Deadline patience = deadline.within(Math.min(REFRESH_MILLIS, deadline.millisLeft() / 2));
    catalog.refreshIfReachable(patience);
    List<Branch> page = catalog.view().branchesAfter(request.getCursor()).limit(PAGE).toList();
    BranchList.Builder list = BranchList.newBuilder();
    page.forEach(branch -> list.addBranches(describe(branch.getId())));
    return list.setCursor(page.size() == PAGE ? page.getLast().getName() : "").build();
  }

  private BranchList fork(Caller caller, ForkRequest request, Deadline deadline) {
    BranchList.Builder list = BranchList.newBuilder();
    new Forks(gateway).fork(request, deadline).forEach(id -> list.addBranches(describe(id)));
    return list.build();
  }

  private BranchInfo describe(int id) {
    CatalogView view = catalog.view();
    Branch branch = view.branch(id);
    if (branch == null) {
      return BranchInfo.newBuilder().setId(id).build();
    }
    Branch parent = view.branch(branch.getParent());
    List<Shard> shards = view.shardsOf(id);
    String best =
        shards.size() == 1 ? view.clientAddress(shards.getFirst().getMembers(0).getNode()) : null;
    long expiry = gateway.ages().expiry(branch);
    return BranchInfo.newBuilder()
        .setId(id)
        .setGeneration(BranchRef.of(branch).generation())
        .setRef(BranchRef.of(branch).text())
        .setName(branch.getName())
        .setParent(parent == null ? "" : parent.getName())
        .setParentId(branch.getParent())
        .setForkedAt(branch.getForkedAt())
        .setMirror(branch.getMirror())
        .setBestNode(best == null ? "" : best)
        .addAllWriters(branch.getWritersList())
        .setExpiresUnixMillis(expiry == 0 ? 0 : new WallTimes(view).toUnixMillis(expiry))
        .build();
  }
}
