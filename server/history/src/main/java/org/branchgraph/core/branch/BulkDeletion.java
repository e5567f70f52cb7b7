package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.DeleteBranchesRequest;
import org.branchgraph.api.DeletedBranches;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes many branches in one change of the catalog. */
record BulkDeletion(
    Catalog catalog, Clock clock, Router router, Caller caller, DeleteBranchesRequest request) {
  private static final Logger LOG = LoggerFactory.getLogger(BulkDeletion.class);
  private static final int BRANCHES_MAX = 20_000;
  private static final int REMINDERS_PER_UPDATE = 2000;

  /** For its guards and rows, which the call holds while it waits for the catalog. */
  private static final int BYTES_PER_NAME = 1 << 10;

  DeletedBranches run(Deadline deadline) {
    if (request.getNamesCount() > BRANCHES_MAX) {
      throw INVALID_ARGUMENT.because("one call may delete 20,000 branches; use several");
    }
    deadline.account().reserve((long) request.getNamesCount() * BYTES_PER_NAME, deadline);
    Lifecycle lifecycle = new Lifecycle(catalog, clock, router);
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    Receipt receipt =
        change.make(
            update -> {
              Receipt.Builder deleted = Receipt.newBuilder();
              for (Branch branch : named(update)) {
                Failure refusal = refusal(branch);
                if (refusal == null) {
                  lifecycle.markDeleted(update, change.requireUnchanged(update, branch));
                  deleted.addBranches(branch.getId());
                } else if (!request.getSkipRefused()) {
                  throw refusal;
                }
              }
              return deleted;
            });
    Set<String> names = lifecycle.namesIn(receipt);
    LOG.info("User '{}' deleted the branches {}", caller.user(), names);
    List<LayerState> told = lifecycle.awaitShards(names, deadline);
    // Until the reminders are gone, every fork goes through them. The janitor begins at the other
    // end.
    router
        .lane()
        .start(
            () ->
                Lists.partition(told, REMINDERS_PER_UPDATE)
                    .reversed()
                    .forEach(
                        some ->
                            catalog.change(
                                deadline,
                                update ->
                                    some.forEach(state -> Lifecycle.noteTold(update, state)))));

    DeletedBranches.Builder reply =
        DeletedBranches.newBuilder().setCount(receipt.getBranchesCount());
    for (Branch left : named(catalog.view())) {
      if (refusal(left) instanceof Failure refusal) {
        reply.putRefused(left.getName(), refusal.getMessage());
      }
    }
    return reply.build();
  }

  private Collection<Branch> named(CatalogView catalog) {
    Map<Integer, Branch> byId = new LinkedHashMap<>();
    for (String name : request.getNamesList()) {
      Limits.checkName("branch name", name);
      if (catalog.branchNamed(name) instanceof Branch branch) {
        byId.put(branch.getId(), branch);
      }
    }
    return byId.values();
  }

  private @Nullable Failure refusal(Branch branch) {
    try {
      Lifecycle.requireMortal(branch);
      Lifecycle.requireMayDelete(caller, branch);
      return null;
    } catch (Failure refusal) {
      return refusal;
    }
  }
}
