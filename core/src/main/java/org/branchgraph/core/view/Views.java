package org.branchgraph.core.view;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.List;
import java.util.function.Function;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Router;
import org.jspecify.annotations.Nullable;

/** Finds branches, and the views of them that callers ask for. */
public final class Views {
  /** A new leader's stamps run up to half of this ahead of the clock. */
  private static final long FUTURE_MAX = 3 * Stamps.SECOND;

  /** A stamp this near may be a real one, from before the nodes' clocks came to agree. */
  private static final long SOON = 8 * Stamps.SECOND;

  private static final long NAME_REFRESH_MILLIS = 1000;

  private final Rpc rpc;
  private final Catalog catalog;
  private final Clock clock;
  private final Barriers barriers;

  public Views(Rpc rpc, Router router, Catalog catalog, Clock clock) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.clock = clock;
    barriers = new Barriers(router, catalog, clock);
  }

  /** The live branch that has this id now. */
  public Branch branch(int id, Deadline deadline) {
    return branch(new BranchRef(id, 0), deadline);
  }

  /** The branch, if it lives. Asks the catalog only if this node's copy says that it does not. */
  public Branch branch(BranchRef ref, Deadline deadline) {
    Branch branch = ref.in(catalog.view());
    if (branch == null || branch.getDeletedAt() != 0) {
      branch = ref.in(catalog.refresh(deadline));
    }
    if (branch == null || branch.getDeletedAt() != 0) {
      String name = branch == null ? "the branch" : "branch '" + branch.getName() + "'";
      throw NOT_FOUND.because(name + " has been deleted");
    }
    return branch;
  }

  /** The live branch with this name; from this node's copy if the catalog is out of reach. */
  public Branch branch(String name, Deadline deadline) {
    Branch branch = lookUp(view -> view.branchNamed(name), deadline);
    if (branch == null) {
      throw NoBranch.named(name);
    }
    return branch;
  }

  private @Nullable Branch lookUp(Function<CatalogView, @Nullable Branch> find, Deadline deadline) {
    if (find.apply(catalog.view()) == null) {
      return find.apply(catalog.refresh(deadline));
    }
    // A catalog that is only slow is waited for: the name may have passed to another branch.
    Deadline patience = deadline.within(deadline.millisLeft() / 2);
    while (true) {
      try {
        return find.apply(catalog.refresh(patience.within(NAME_REFRESH_MILLIS)));
      } catch (Failure failure) {
        if (isCutOffFromCatalog() || patience.millisLeft() <= Deadline.LONGEST_PAUSE_MILLIS) {
          return find.apply(catalog.view());
        }
      }
    }
  }

  private boolean isCutOffFromCatalog() {
    Shard group = catalog.view().get(Table.CATALOG_GROUP, "0");
    return group == null
        || 2 * group.getMembersList().stream().filter(each -> rpc.reaches(each.getNode())).count()
            <= group.getMembersCount();
  }

  /** Holds every commit acknowledged before this call, and no commit can join it later. */
  public View latest(Branch branch, Deadline deadline) {
    if (branch.getMirror()) {
      catalog.refresh(deadline);
      Branch current = branch(BranchRef.of(branch), deadline);
      return current.getMirror() ? published(current) : latest(current, deadline);
    }
    clock.requireAgreed();
    return View.of(catalog.view(), branch, barriers.pass(branch, deadline));
  }

  /**
   * As {@link #latest}, one stamp for many branches. It is above their fork points, and a replica
   * that has closed it has applied all that their shards had logged.
   */
  public long barrier(List<Branch> branches, Deadline deadline) {
    clock.requireAgreed();
    return barriers.close(branches, 1, deadline);
  }

  /** A mirror at the newest stamp that the given row has. */
  public View published(Branch mirror) {
    if (mirror.getPublishedCount() == 0) {
      throw NOT_FOUND.because("the first sync of '" + mirror.getName() + "' has not finished");
    }
    return View.of(catalog.view(), mirror, mirror.getPublishedList().getLast().getStamp());
  }

  /** The branch at a stamp that a user gave. */
  public View at(Branch branch, long stamp, Deadline deadline) {
    if (branch.getMirror()) {
      if (!isPublished(branch, stamp)) {
        catalog.refresh(deadline);
      }
      return View.of(catalog.view(), branch(BranchRef.of(branch), deadline), stamp);
    }
    requirePast(stamp);
    boolean pinned =
        stamp == branch.getForkedAt() || Pins.hold(catalog.view(), branch.getId(), stamp);
    boolean beforeRestore = stamp < branch.getRestoredAt();
    if (!pinned && (beforeRestore || stamp < clock.now() - catalog.view().retention())) {
      CatalogView current = catalog.refresh(deadline);
      pinned = Pins.hold(current, branch.getId(), stamp);
      if (!pinned
          && (beforeRestore || stamp < Ages.at(current, clock.now()).ago(current.retention()))) {
        throw EXPIRED.because(
            "stamp " + stamp + " is past retention; a tag keeps a stamp for longer");
      }
    }
    return View.of(catalog.view(), branch, stamp, pinned);
  }

  /**
   * For the stamp of an earlier commit. Reading at a stamp moves a shard's clock there, so one that
   * is well ahead of this node's clock counts only if the branch's shards have come that far.
   */
  public void requireIssued(Branch branch, long stamp, Deadline deadline) {
    if (stamp < 0
        || (stamp > clock.now() + FUTURE_MAX && stamp > latest(branch, deadline).stamp())) {
      requirePast(stamp);
    }
  }

  public void requirePast(long stamp) {
    if (stamp > clock.now() + FUTURE_MAX) {
      clock.requireAgreed();
      if (stamp <= clock.now() + SOON) {
        throw UNAVAILABLE.because("stamp " + stamp + " is ahead of this node's clock; try again");
      }
    }
    if (stamp <= 0 || stamp > clock.now() + FUTURE_MAX) {
      throw INVALID_ARGUMENT.because(
          stamp
              + " is no stamp of this cluster: it "
              + (stamp <= 0 ? "is not positive" : "lies in the future"));
    }
  }

  /** Makes sure that what was just read through the view had not lost its pin and been pruned. */
  public void requireStillKept(Branch branch, View view) {
    CatalogView now = catalog.view();
    long stamp = view.stamp();
    if (branch.getMirror()
        && stamp > branch.getForkedAt()
        && !isPublished(now.branch(branch.getId()), stamp)) {
      throw UNAVAILABLE.because("the mirror has moved on from stamp " + stamp + "; read it again");
    }
    if (view.top().pinned()
        && !branch.getMirror()
        && stamp < now.horizon()
        && stamp != branch.getForkedAt()
        && !Pins.hold(now, branch.getId(), stamp)) {
      throw EXPIRED.because("stamp " + stamp + " is past retention, and its tag is gone");
    }
  }

  private static boolean isPublished(@Nullable Branch mirror, long stamp) {
    return mirror != null
        && mirror.getPublishedList().stream().anyMatch(each -> each.getStamp() == stamp);
  }
}
