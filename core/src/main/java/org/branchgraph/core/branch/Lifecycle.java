package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;

import java.time.Duration;
import java.util.Comparator;
import java.util.function.Function;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BranchName;
import org.branchgraph.core.access.TokenApi;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.LayerStates;
import org.branchgraph.core.transaction.Gateway;

/**
 * Deletes, restores and alters branches. The catalog decides, and the branch's shards are told
 * afterwards, since a gateway with an old copy would go on committing. Until they surely have been,
 * a row in {@link #UNTOLD} reminds the {@link Janitor}.
 */
public record Lifecycle(Gateway gateway) {
  /** Keyed by the branch's decimal id. */
  static final Table<LayerState> UNTOLD = new Table<>("untold", LayerState.parser());

  private static final long TTL_MILLIS_MAX = Duration.ofDays(3650).toMillis();

  /** As a difference of stamps. */
  static long ttl(long ttlMillis) {
    if (ttlMillis < 0 || ttlMillis > TTL_MILLIS_MAX) {
      throw INVALID_ARGUMENT.because("a time to live must be positive, and at most ten years");
    }
    return ttlMillis * Stamps.MILLISECOND;
  }

  /** Returns the branch's id, as do the other changes. */
  int delete(Caller caller, BranchName request, Deadline deadline) {
    return changeLife(
        request,
        deadline,
        update -> {
          Branch branch = Names.require(update, request.getName());
          caller.requireWriterOf(branch);
          requireMortal(branch);
          return markDeleted(update, branch);
        });
  }

  int undelete(Caller caller, BranchName request, Deadline deadline) {
    Names.check("branch", request.getName());
    gateway.catalog().refresh(deadline);
    return changeLife(
        request,
        deadline,
        update -> {
          Names.requireFree(update, request.getName());
          Branch branch = lastDeleted(update, request.getName());
          caller.requireWriterOf(branch);
          Branch.Builder restored = branch.toBuilder().clearDeletedAt().clearExpiresAt();
          return setLife(update, restored, LayerState.Life.LIVE);
        });
  }

  private Branch lastDeleted(Catalog.Update update, String name) {
    long oldest = Math.max(update.horizon(), gateway.ages().ago(update.retention()));
    return update
        .unguarded()
        .branches()
        .filter(branch -> branch.getName().equals(name) && branch.getDeletedAt() > oldest)
        .max(Comparator.comparingLong(Branch::getDeletedAt))
        .orElseThrow(
            () -> NOT_FOUND.because("no branch '" + name + "' was deleted within retention"));
  }

  int alter(Caller caller, AlterBranchRequest request, Deadline deadline) {
    if (request.hasWriters()) {
      caller.require(Caller.Role.ADMIN);
      request.getWriters().getUsersList().forEach(TokenApi::checkUser);
    }
    long ttl = ttl(request.getTtlMillis());
    return gateway
        .catalog()
        .update(
            deadline,
            update -> {
              Branch branch = Names.require(update, request.getName());
              Branch.Builder altered = branch.toBuilder();
              if (request.hasTtlMillis()) {
                caller.requireWriterOf(branch);
                requireMortal(branch);
                gateway.ages().expireIn(ttl, altered);
              }
              if (request.hasWriters()) {
                altered.clearWriters().addAllWriters(request.getWriters().getUsersList());
              }
              update.put(altered);
              return branch.getId();
            });
  }

  private static void requireMortal(Branch branch) {
    if (branch.getName().equals(Charter.MAIN)) {
      throw INVALID_ARGUMENT.because("the branch 'main' cannot be deleted");
    }
  }

  public LayerState markDeleted(Catalog.Update update, Branch branch) {
    Branch.Builder deleted = branch.toBuilder().setDeletedAt(gateway.clock().now());
    return setLife(update, deleted, LayerState.Life.RETIRED);
  }

  private LayerState setLife(Catalog.Update update, Branch.Builder branch, LayerState.Life life) {
    long epoch = Math.max(branch.getEpoch() + 1, gateway.clock().now());
    update.put(branch.setEpoch(epoch));
    LayerState state =
        LayerState.newBuilder().setLayer(branch.getId()).setLife(life).setEpoch(epoch).build();
    update.put(UNTOLD, Integer.toString(branch.getId()), state);
    return state;
  }

  private int changeLife(
      BranchName request, Deadline deadline, Function<Catalog.Update, LayerState> change) {
    int id =
        Receipts.once(
                gateway,
                request.getRequestId(),
                deadline,
                update -> Receipt.newBuilder().addBranches(change.apply(update).getLayer()))
            .getBranches(0);
    LayerState untold = gateway.catalog().view().get(UNTOLD, Integer.toString(id));
    if (untold != null && gateway.lane().start(() -> tell(untold, deadline)).settle() != null) {
      throw OUTCOME_UNKNOWN.because(
          "the change to '%s' is recorded, and takes full effect once its shards have a majority"
              .formatted(request.getName()));
    }
    return id;
  }

  void tell(LayerState state, Deadline deadline) {
    if (gateway.catalog().view().branch(state.getLayer()) != null) {
      LayerStates.tell(gateway.router(), state, deadline);
    }
  }
}
