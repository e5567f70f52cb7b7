package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.LabelSet;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchLabels;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.ReadableStamps;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.usage.Quotas;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** Makes forks. A fork is a row that points at a stamp which its parent's shards have closed. */
public record Forks(Catalog catalog, Clock clock, Router router, Views views, ViewReader reader) {
  private static final int FORKS_MAX = 20_000;

  /** An erased branch keeps its id for five minutes. The fifth is for clocks that differ. */
  private static final long ID_FREE_MIN = 4 * 60 * Stamps.SECOND;

  private static final int QUICK_FORKS_MAX = 1000;

  Receipt fork(Caller caller, ForkRequest request, Deadline deadline) {
    Receipt receipt =
        ClientChange.of(caller.token(), request, catalog, clock, deadline)
            .prepareAndMake(
                () -> {
                  check(request);
                  ClientChange.Body fork = prepare(caller, request, Branch.newBuilder(), deadline);
                  return update -> label(update, request, fork.apply(update));
                });
    return new Lifecycle(catalog, clock, router).awaitShards(receipt, deadline);
  }

  private static Receipt.Builder label(
      Catalog.Update update, ForkRequest request, Receipt.Builder forks) {
    for (int i = 0; i < request.getNamesCount(); i++) {
      if (request.getLabelsMap().get(request.getNames(i)) instanceof LabelSet given) {
        BranchLabels.copy(update, forks.getBranches(i), given.getLabelsMap());
      }
    }
    return forks;
  }

  /** Returns what adds a fork without a name to the catalog, and gives its id. */
  public ToIntFunction<Catalog.Update> prepareDraft(
      Caller caller, Branch old, Branch parent, long at, Deadline deadline) {
    ForkRequest request =
        ForkRequest.newBuilder()
            .setParent(parent.getId())
            .setParentGeneration(BranchRef.of(parent).generation())
            .setAt(at != 0 || parent.getMirror() ? at : views.unusedStamp(parent, deadline))
            .addNames("")
            .build();
    Branch.Builder draft =
        Branch.newBuilder().addAllWriters(old.getWritersList()).setForkPointIsOwn(at == 0);
    ClientChange.Body fork = prepare(caller, request, draft, deadline);
    return update -> fork.apply(update).getBranches(0);
  }

  /** Deletes a draft, and returns the id of an empty one with the same fork point. */
  public int replaceDraft(Catalog.Update update, Branch draft, int original) {
    new Lifecycle(catalog, clock, router).dropDraft(update, draft, original);
    Branch empty = draft.toBuilder().setIdFreeSince(idFreeSince(draft.getForkedAt())).build();
    return add(update, empty, List.of(""), 0).getBranches(0);
  }

  private long idFreeSince(long forkedAt) {
    long since = Ages.now(catalog, clock).ago(ID_FREE_MIN);
    return since > forkedAt ? since : 0;
  }

  private ClientChange.Body prepare(
      Caller caller, ForkRequest request, Branch.Builder row, Deadline deadline) {
    long ttl = Lifecycle.ttl(request.getTtlMillis());
    Branch asked =
        views.branch(
            BranchRef.requested(request.getParent(), request.getParentGeneration()), deadline);
    Branch parent = Rebases.holderOf(catalog.view(), asked, request.getAt());
    Layer point = closedAt(parent, request.getAt(), deadline);
    views.checkMirrors(parent, point.stamp(), deadline);
    if (parent.getMirror()) {
      overtake(caller, request, parent, point.stamp(), deadline);
    }
    Branch fork =
        row.setIdFreeSince(idFreeSince(point.stamp()))
            .setOwner(caller.user())
            .setParent(parent.getId())
            .setForkedAt(point.stamp())
            .setSettledAt(parent.getMirror() ? Math.max(1, point.settledAt()) : point.stamp())
            .build();
    AtomicInteger tries = new AtomicInteger();
    return update -> {
      if (request.getAt() == 0 && !parent.getMirror() && point.stamp() < update.horizon()) {
        throw UNAVAILABLE.because("the fork took longer than retention; try again");
      }

      Branch mortal =
          ttl == 0 ? fork : ages(update, request).expireIn(ttl, fork.toBuilder()).build();
      requireKept(update, asked.getId(), parent.getId(), point.stamp());
      Quotas.takeBranches(
          update, caller.user(), request.getNamesList().contains("") ? 0 : request.getNamesCount());
      Receipt.Builder forks = add(update, mortal, request.getNamesList(), tries.getAndIncrement());
      // Last, since whoever joins others' work learns from a name that is taken.
      requireBelowLoad(update, parent.getId(), point.stamp());
      return forks;
    };
  }

  /** Nobody could read such a fork or tag, or know what it has, until the load is decided. */
  static void requireBelowLoad(Catalog.Update update, int parent, long stamp) {
    if (update.branch(parent) instanceof Branch row
        && row.getLoading()
        && stamp > Math.max(row.getReadableUntil(), row.getForkedAt())) {
      throw UNAVAILABLE.because(
          "an import is loading '%s'; wait for its end, or name an earlier stamp"
              .formatted(row.getName()));
    }
  }

  private void overtake(
      Caller caller, ForkRequest request, Branch mirror, long stamp, Deadline deadline) {
    if (request.getAllowClockLeap()) {
      caller.require(Caller.Role.ADMIN);
    } else if (ForeignStamps.needsLeap(clock, stamp)) {
      throw INVALID_ARGUMENT.because(
          ("'%s' is %s ahead of this cluster's clock, and a fork must commit after it; wait, or have"
                  + " an admin run `branch fork` with --allow-clock-leap, which moves the stamps of"
                  + " all branches ahead for good")
              .formatted(mirror.getName(), ForeignStamps.lead(clock, stamp)));
    }
    ForeignStamps.overtake(catalog, clock, stamp, deadline);
  }

  /**
   * An update that rests on the heartbeat runs again if it is held up, and so counts a time to live
   * from when it is made. But one that takes about as long as a beat would never get through.
   */
  private Ages ages(Catalog.Update update, ForkRequest request) {
    long now = clock.now();
    return request.getNamesCount() <= QUICK_FORKS_MAX
        ? Ages.at(update, now)
        : Ages.confirmedBy(update, now);
  }

  private static void check(ForkRequest request) {
    if (request.getNamesCount() > FORKS_MAX) {
      throw INVALID_ARGUMENT.because("one call may make 20,000 forks; make them in several");
    }
    Set<String> seen = new HashSet<>();
    for (String name : request.getNamesList()) {
      BranchNames.check("branch", name);
      if (!seen.add(name)) {
        throw ALREADY_EXISTS.because("the name '" + name + "' is given twice");
      }
    }
    if (!seen.containsAll(request.getLabelsMap().keySet())) {
      throw INVALID_ARGUMENT.because("labels are given for a name that is not among the forks");
    }
  }

  /**
   * The branch's own layer at a stamp, 0 for now, at or below which nothing can commit any more.
   */
  Layer closedAt(Branch branch, long stamp, Deadline deadline) {
    if (stamp == 0) {
      return views.latestToFork(branch, deadline).top();
    }
    View asked = views.at(branch, stamp, deadline);
    if (!branch.getMirror() && stamp > views.latestToFork(branch, deadline).stamp()) {
      throw INVALID_ARGUMENT.because("stamp " + stamp + " lies in the future");
    }
    List<Span> root = List.of(Spans.of(Keys.header(Keys.ROOT)));
    if (!Messages.exists(reader.read(asked, root, 0, false, deadline).getFirst())) {
      throw EXPIRED.because(
          "stamp " + stamp + " is from before the cluster was founded; choose a later one");
    }
    return asked.top();
  }

  private Receipt.Builder add(
      Catalog.Update update, Branch fork, List<String> names, int conflicts) {
    List<Integer> ids =
        new Packing(update, router.rpc(), clock.now())
            .choose(fork.getParent(), names.size(), conflicts);
    for (int i = 0; i < ids.size(); i++) {
      BranchNames.requireFree(update, names.get(i));
      update.put(fork.toBuilder().setId(ids.get(i)).setName(names.get(i)));
    }
    return Receipt.newBuilder().addAllBranches(ids).setStamp(fork.getForkedAt());
  }

  /**
   * Guards that the branch lives, and that nothing it showed at the stamp can have been pruned. For
   * the holder, see {@link Rebases#holderOf}.
   */
  static void requireKept(Catalog.Update update, int id, int holder, long stamp) {
    Branch asked = update.branch(id);
    Branch branch = update.branch(holder);
    if (asked == null || branch == null || asked.getDeletedAt() != 0) {
      throw NoBranch.anyMore();
    }
    if (Rebases.mayBeErased(branch, update) && !asked.getTagHoldersList().contains(holder)) {
      throw EXPIRED.because("stamp " + stamp + " is from before a rebase, and no longer kept");
    }
    if (Rebases.isInDoubt(update, holder, stamp)) {
      throw Rebases.inDoubt(branch);
    }
    Quarantine.requireWhole(branch, stamp);
    boolean kept =
        branch.getMirror()
            ? branch.getPublishedList().stream().anyMatch(each -> each.getStamp() == stamp)
            : ReadableStamps.isSpared(update, branch, stamp)
                || Rebases.showsForkPoint(update, branch, stamp);
    if (!kept && stamp != branch.getForkedAt()) {
      throw EXPIRED.because("stamp " + stamp + " is past retention; choose a later one");
    }
  }
}
