package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BranchName;
import org.branchgraph.core.access.TokenApi;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.Purges;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.LayerStates;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.usage.Quotas;
import org.branchgraph.core.view.Liveness;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes, restores and alters branches. The catalog decides, and the branch's shards are told
 * afterwards, since a gateway with an old copy would go on committing. Until they surely have been,
 * a row in {@link LayerStates#UNTOLD} reminds the {@link Janitor}.
 */
public record Lifecycle(Catalog catalog, Clock clock, Router router) {
  private static final Logger LOG = LoggerFactory.getLogger(Lifecycle.class);

  private static final long TTL_MILLIS_MAX = Duration.ofDays(3650).toMillis();
  private static final long CLOCK_ERROR_MILLIS = 100;
  private static final int LAYERS_AT_ONCE = 1000;
  private static final long EXPIRY_PATIENCE_MILLIS = 1000;

  /** A shard that the janitor has not reached by then is down, and must not slow every listing. */
  private static final long EXPIRY_TOLD_WITHIN = 10 * Stamps.SECOND;

  /** As a difference of stamps. */
  static long ttl(long ttlMillis) {
    if (ttlMillis < 0 || ttlMillis > TTL_MILLIS_MAX) {
      throw INVALID_ARGUMENT.because("a time to live must be positive, and at most ten years");
    }
    return ttlMillis * Stamps.MILLISECOND;
  }

  Receipt delete(Caller caller, BranchName request, Deadline deadline) {
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    Receipt receipt =
        change.make(
            update -> {
              Branch branch =
                  change.requireUnchanged(update, BranchNames.require(update, request.getName()));
              requireMortal(branch);
              requireMayDelete(caller, branch);
              markDeleted(update, branch);

              return Receipt.newBuilder().addBranches(branch.getId());
            });
    log(caller, "deleted", receipt);
    return awaitShards(receipt, deadline);
  }

  Receipt undelete(Caller caller, BranchName request, Deadline deadline) {
    BranchNames.check("branch", request.getName());
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    Receipt receipt =
        change.make(
            update -> {
              BranchNames.requireFree(update, request.getName());
              Branch branch =
                  change.requireUnchanged(update, lastDeleted(update, request.getName()));
              requireMayDelete(caller, branch);
              Quotas.takeBranches(update, branch.getOwner(), 1);
              setLife(
                  update,
                  branch.toBuilder().clearDeletedAt().clearExpiresAt(),
                  LayerState.Life.LIVE);
              return Receipt.newBuilder().addBranches(branch.getId());
            });
    log(caller, "undeleted", receipt);
    return awaitShards(receipt, deadline);
  }

  /** Makes a deletion as old as can be, so that all that waits for retention to pass it goes on. */
  Receipt purge(Caller caller, BranchName request, Deadline deadline) {
    BranchNames.check("branch", request.getName());
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    Receipt receipt =
        change.make(
            update -> {
              Branch branch =
                  change.requireUnchanged(update, lastDeleted(update, request.getName()));
              Purges.purge(update, branch);
              return Receipt.newBuilder().addBranches(branch.getId());
            });
    log(caller, "purged", receipt);
    return receipt;
  }

  private void log(Caller caller, String deed, Receipt receipt) {
    Branch branch = catalog.view().branch(receipt.getBranches(0));
    if (branch != null) {
      LOG.info("User '{}' {} branch '{}'", caller.user(), deed, branch.getName());
    }
  }

  private Branch lastDeleted(Catalog.Update update, String name) {
    long oldest = Math.max(update.horizon(), Ages.now(catalog, clock).ago(update.retention()));
    return update
        .unguarded()
        .branches()
        .filter(branch -> branch.getName().equals(name) && branch.getDeletedAt() > oldest)
        .filter(Rebases.lastOfTheirLines(update.unguarded()))
        .max(Comparator.comparingLong(Branch::getDeletedAt))
        .orElseThrow(
            () -> NOT_FOUND.because("no branch '" + name + "' was deleted within retention"));
  }

  Receipt alter(Caller caller, AlterBranchRequest request, Deadline deadline) {
    request.getWriters().getUsersList().forEach(TokenApi::checkUser);
    long ttl = ttl(request.getTtlMillis());
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    Receipt receipt =
        change.make(
            update -> {
              Branch branch =
                  change.requireUnchanged(update, BranchNames.require(update, request.getName()));
              Branch.Builder altered = branch.toBuilder();
              if (request.hasTtlMillis()) {
                requireMortal(branch);
                requireMayDelete(caller, branch);
                Ages.at(update, clock.now()).expireIn(ttl, altered);
              }
              if (request.hasWriters()) {
                requireMayProtect(caller, branch);
                altered.clearWriters().addAllWriters(request.getWriters().getUsersList());
              }
              // Nothing commits on a mirror, and its epoch belongs to its syncs.
              if (request.hasWriters() && !branch.getMirror()) {
                setLife(update, altered, LayerState.Life.LIVE);
              } else {
                update.put(altered);
              }
              return Receipt.newBuilder().addBranches(branch.getId());
            });
    return request.hasWriters() ? awaitShards(receipt, deadline) : receipt;
  }

  /** An owner who could lift any protection would be bound by none. */
  private static void requireMayProtect(Caller caller, Branch branch) {
    caller.requireOwnerOf(branch);
    if (caller.role() != Caller.Role.ADMIN) {
      caller.requireAdmittedBy(branch);
    }
  }

  /** A mirror may be the only copy of lost commits. Its partner deletes it by pruning. */
  public static void requireMayDelete(Caller caller, Branch branch) {
    caller.requireWriterOf(branch);
    if (branch.getMirror() || !branch.getOwner().isEmpty()) {
      caller.requireOwnerOf(branch);
    }
  }

  static void requireMortal(Branch branch) {
    if (branch.getName().equals(Charter.MAIN)) {
      throw INVALID_ARGUMENT.because("the branch 'main' cannot be deleted");
    }
  }

  public void markDeleted(Catalog.Update update, Branch branch) {
    Branch.Builder deleted = branch.toBuilder().setDeletedAt(clock.now());
    setLife(update, deleted, LayerState.Life.RETIRED);
  }

  /** The draft joins the line of the branch that it copies, so that a purge takes it too. */
  public void dropDraft(Catalog.Update update, Branch draft, int original) {
    String line = update.branch(original) instanceof Branch row ? Rebases.firstOfLine(row) : "";
    markDeleted(update, draft.toBuilder().setRebasedFrom(line).build());
  }

  public void setLife(Catalog.Update update, Branch.Builder branch, LayerState.Life life) {
    LayerStates.setLife(update, branch, life, clock.now());
  }

  Receipt awaitShards(Receipt receipt, Deadline deadline) {
    awaitShards(namesIn(receipt), deadline);
    return receipt;
  }

  Set<String> namesIn(Receipt receipt) {
    return receipt.getBranchesList().stream()
        .map(catalog.view()::branch)
        .filter(Objects::nonNull)
        .map(Branch::getName)
        .collect(Collectors.toSet());
  }

  /**
   * A change to these names is complete only once the shards of all their holders, former ones too,
   * know whether they live. {@link Liveness} relies on that. Returns what it has told them.
   */
  public List<LayerState> awaitShards(Set<String> names, Deadline deadline) {
    List<LayerState> untold = untold(catalog.view(), branch -> names.contains(branch.getName()));
    if (router.lane().start(() -> tell(untold, deadline)).settle() != null) {
      throw OUTCOME_UNKNOWN.because(
          "the change is recorded, and takes full effect once the shards of the branch that has or had the name have heard of it");
    }
    return untold;
  }

  /**
   * An expiry has no caller who would wait for the shards. So whoever reports the branch as gone
   * tells them first, or a node with an old catalog could still commit. It does not wait long.
   */
  void tellOfExpiries(Predicate<String> names, Deadline deadline) {
    CatalogView view = catalog.view();
    long recent = clock.now() - EXPIRY_TOLD_WITHIN;
    List<LayerState> untold =
        untold(
            view,
            branch ->
                branch.getExpiresAt() != 0
                    && branch.getDeletedAt() > recent
                    && names.test(branch.getName()));
    if (!untold.isEmpty()) {
      Deadline patience = deadline.halfWithin(EXPIRY_PATIENCE_MILLIS);
      router
          .lane()
          .start(
              () ->
                  Parallel.forEach(
                      router.lane(), untold, LAYERS_AT_ONCE, state -> tellLeaders(state, patience)))
          .settle();
    }
  }

  private static List<LayerState> untold(CatalogView view, Predicate<Branch> wanted) {
    return view.rows(LayerStates.UNTOLD, "").values().stream()
        .filter(
            each -> view.branch(each.getLayer()) instanceof Branch branch && wanted.test(branch))
        .toList();
  }

  /** Spares the janitor from telling the shards again. */
  static void noteTold(Catalog.Update update, LayerState state) {
    String key = Integer.toString(state.getLayer());
    if (Objects.equals(state, update.get(LayerStates.UNTOLD, key))) {
      update.remove(LayerStates.UNTOLD, key);
    }
  }

  void tell(List<LayerState> states, Deadline deadline) {
    Map<Integer, ReplicaStatus> leaders = new TreeMap<>();
    BinaryOperator<ReplicaStatus> later =
        BinaryOperator.maxBy(Comparator.comparingLong(ReplicaStatus::getAppliedIndex));
    Parallel.forEach(
        router.lane(),
        states,
        LAYERS_AT_ONCE,
        state ->
            tellLeaders(state, deadline)
                .forEach(leader -> leaders.merge(leader.getShard().getId(), leader, later)));
    List<Promise<Done>> replicas = new ArrayList<>();
    for (ReplicaStatus leader : leaders.values()) {
      CatalogView map = catalog.view();
      Shard shard = map.shard(leader.getShard().getId());
      if (shard != null) {
        for (String node : GroupChanges.hosts(map, shard)) {
          replicas.add(router.lane().start(() -> awaitReplica(node, leader, deadline)));
        }
        Deadline former = leaseFrom(Math.min(leader.getClock(), shard.getVacatedAt()));
        if (!former.passed()) {
          replicas.add(router.lane().start(() -> awaitFormerReplicas(former, deadline)));
        }
      }
    }
    Promise.awaitAll(replicas);
  }

  private List<ReplicaStatus> tellLeaders(LayerState state, Deadline deadline) {
    CatalogView view = catalog.view();
    if (view.branch(state.getLayer()) == null) {
      return List.of();
    }
    // Any row may have taken the place of one that told of new writers.
    long version = view.versionOf(LayerStates.UNTOLD, Integer.toString(state.getLayer()));
    LayerState news = state.toBuilder().setWritersChangedIn(version).build();
    return LayerStates.tell(router, news, deadline);
  }

  /** Waits until the replica has come as far as its leader, or is too old to serve weak reads. */
  private void awaitReplica(String node, ReplicaStatus leader, Deadline deadline) {
    // However long the node has been silent to others, its leader may have fed it until now.
    Deadline lease = leaseFrom(leader.getClock());
    int shard = leader.getShard().getId();
    StatusRequest request = StatusRequest.getDefaultInstance();
    for (int tries = 0; !lease.passed(); tries++) {
      Deadline oneTry = deadline.within(lease.millisLeft());
      Promise<ReplicaStatus> reply = router.send(node, shard, ShardCalls.STATUS, request, oneTry);
      if (reply.settle() == null && reply.await().getAppliedIndex() >= leader.getAppliedIndex()) {
        return;
      }
      deadline.backOff(tries, UNAVAILABLE.because("a replica on " + node + " is behind"));
    }
  }

  private static void awaitFormerReplicas(Deadline lease, Deadline deadline) {
    for (int tries = 0; !lease.passed(); tries++) {
      deadline.backOff(tries, UNAVAILABLE.because("a replica that has left may still serve reads"));
    }
  }

  private Deadline leaseFrom(long heard) {
    long millis = (heard + Liveness.LEASE - clock.now()) / Stamps.MILLISECOND;
    return router.lane().deadline(Math.max(0, millis + CLOCK_ERROR_MILLIS));
  }
}
