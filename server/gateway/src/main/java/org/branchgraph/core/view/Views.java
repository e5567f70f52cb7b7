package org.branchgraph.core.view;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.shard.witness.MarkReader;
import org.branchgraph.core.usage.QuotaCheck;
import org.jspecify.annotations.Nullable;

/** Finds branches, and the views of them that callers ask for. */
public final class Views {
  /** A stamp up to this far ahead of the clock is waited for. */
  private static final long FUTURE_MAX = 3 * Stamps.SECOND;

  /** A stamp this near may be a real one, from before the nodes' clocks came to agree. */
  private static final long SOON = 8 * Stamps.SECOND;

  private static final long QUARANTINE_REFRESH_MILLIS = 1000;

  private final Catalog catalog;
  private final QuotaCheck quotas;
  private final Clock clock;
  private final Barriers barriers;
  private final ForkRounds forkRounds;
  private final Liveness liveness;
  private final MirrorChecks mirrors;
  private final MarkReader witnesses;

  public Views(
      Router router,
      Catalog catalog,
      Clock clock,
      Liveness liveness,
      MirrorChecks mirrors,
      MarkReader witnesses) {
    this.witnesses = witnesses;
    this.mirrors = mirrors;
    this.liveness = liveness;
    this.catalog = catalog;
    quotas = new QuotaCheck(catalog);
    this.clock = clock;
    barriers = new Barriers(router, catalog, clock);
    forkRounds = new ForkRounds(router, clock);
  }

  /** The live branch that has this id now. */
  public Branch branch(int id, Deadline deadline) {
    return branch(new BranchRef(id, 0), deadline);
  }

  /** The branch, if it lives. Asks the catalog only if this node's copy says that it does not. */
  public Branch branch(BranchRef ref, Deadline deadline) {
    Branch branch = ref.in(catalog.view());
    if (branch == null || BranchStatus.of(branch).isDeleted()) {
      branch = ref.in(catalog.refresh(deadline));
    }
    if (branch == null || BranchStatus.of(branch).isDeleted()) {
      String name = branch == null ? "the branch" : "branch '" + branch.getName() + "'";
      throw NOT_FOUND.because(name + " has been deleted");
    }
    return branch;
  }

  public QuotaCheck quotas() {
    return quotas;
  }

  /** Asks the catalog only if this node's copy says no. The shards see to a yes that is too old. */
  public void requireWriter(Caller caller, BranchRef ref, Deadline deadline) {
    caller.require(Caller.Role.WRITER);
    if (!caller.isAdmittedBy(branch(ref, deadline))) {
      catalog.refresh(deadline);
      caller.requireAdmittedBy(branch(ref, deadline));
    }
  }

  /** For a read at an old stamp, which a replica serves whether or not it knows of a deletion. */
  public void requireLive(Branch branch, Deadline deadline) {
    // A large merge keeps the shards from serving the recent stamp that a witness needs, and a
    // sync can replace a mirror without telling them.
    if (branch.getReadableUntil() != 0 || branch.getMirror()) {
      liveness.current(deadline);
    } else {
      liveness.cheaplyAbout(branch, deadline);
    }
    branch(BranchRef.of(branch), deadline);
  }

  /**
   * For a reader that took the branch for live, and has heard from a replica that its layer has
   * ended. Such a layer still answers for every stamp, also where the name means another branch.
   * Only the catalog can tell that from a freeze for a restore, or an end that was undone.
   */
  public void requireLiveAfterAll(Branch branch, Deadline deadline) {
    catalog.refresh(deadline);
    branch(BranchRef.of(branch), deadline);
  }

  /**
   * As {@link #requireLiveAfterAll}, for a reader whose answers do not say whether the layer has
   * ended. Any one shard can vouch, since each is sealed below the stamp of a handover.
   *
   * @param entity the id of one on a shard that the reader needs anyway
   */
  public void requireLiveAt(Branch branch, long stamp, String entity, Deadline deadline) {
    if (!branch.getMirror() && liveness.isRetired(branch, stamp, entity, deadline)) {
      requireLiveAfterAll(branch, deadline);
    }
  }

  /** The live branch with this name; from this node's copy if the node is cut off. */
  public Branch branch(String name, Deadline deadline) {
    Branch known = catalog.view().branchNamed(name);
    // A sync can hand a mirror's name on without telling the shards.
    CatalogView current =
        known == null
            ? catalog.refresh(deadline)
            : liveness.currentAbout(known.getMirror() ? null : known, deadline);
    Branch branch = current.branchNamed(name);
    if (branch == null) {
      throw NoBranch.named(name);
    }
    return branch;
  }

  /** See {@link Quarantine}. Asks the catalog only if this node's copy says no. */
  public void requireWhole(Branch branch, long stamp, Deadline deadline) {
    Branch row = branch;
    if (mirrors.isDue(branch)) {
      mirrors.check(branch, stamp, false, deadline);
      // This check, or another at the same time, may have quarantined it.
      row = Objects.requireNonNullElse(BranchRef.of(branch).in(catalog.view()), branch);
    }
    if (Quarantine.covers(row) && stamp > row.getQuarantinedAbove()) {
      catalog.refreshIfReachable(deadline.within(QUARANTINE_REFRESH_MILLIS));
      // One that a rebase has replaced is deleted, and read all the same.
      Branch current =
          BranchStatus.of(branch).isLive()
              ? branch(BranchRef.of(branch), deadline)
              : BranchRef.of(branch).in(catalog.view());
      Quarantine.requireWhole(Objects.requireNonNullElse(current, row), stamp);
    }
  }

  /** For work that rests on all shards of the branch's mirrors. See {@link MirrorChecks}. */
  public void checkMirrors(Branch branch, long stamp, Deadline deadline) {
    if (mirrors.isDue(branch) && !mirrors.check(branch, stamp, true, deadline)) {
      if (BranchRef.of(branch).in(catalog.view()) instanceof Branch row) {
        Quarantine.requireWhole(row, stamp);
      }
      throw MirrorChecks.wentBack();
    }
  }

  /** See {@link Liveness#isInDoubt}. */
  public boolean isInDoubt(Branch branch, Deadline deadline) {
    return liveness.isInDoubt(branch, deadline);
  }

  /** See {@link Liveness#catchUp}. */
  public long catchUp(boolean freshOnly, Deadline deadline) {
    return liveness.catchUp(freshOnly, deadline);
  }

  /** Holds every commit acknowledged before this call, and no commit can join it later. */
  public View latest(Branch branch, Deadline deadline) {
    if (branch.getMirror()) {
      catalog.refresh(deadline);
      Branch current = branch(BranchRef.of(branch), deadline);
      return current.getMirror() ? published(current) : latest(current, deadline);
    }
    clock.requireAgreed();
    return View.of(catalog.view(), branch, barriers.pass(branch, false, deadline));
  }

  /** How many tries all of this lane's barriers have taken. */
  public long barrierTries() {
    return barriers.tries();
  }

  /** At or above every commit acknowledged before this call. Later ones may still fall below it. */
  public long aboveAcknowledged(Branch branch, Deadline deadline) {
    return witnesses
        .read(branch.getId(), deadline)
        .orElseGet(() -> latest(branch, deadline).stamp());
  }

  /** As {@link #latest}, but gives way to the branch's commits when many ask. */
  public View latestToFork(Branch branch, Deadline deadline) {
    if (branch.getMirror()) {
      return latest(branch, deadline);
    }
    clock.requireAgreed();
    long shared = forkRounds.close(branch, deadline);
    long stamp = shared != 0 ? shared : barriers.pass(branch, true, deadline);
    return View.of(catalog.view(), branch, stamp);
  }

  /**
   * As {@link #latest}, one stamp for many branches. It is above their fork points, and a replica
   * that has closed it has applied all that their shards had logged.
   */
  public long barrier(List<Branch> branches, Deadline deadline) {
    clock.requireAgreed();
    return barriers.close(branches, 1, false, deadline);
  }

  /**
   * As {@link #latestToFork}, a stamp that no commit or other snapshot has. Those bear the bits of
   * a shard or of a clock, or lie just beside such a stamp.
   */
  public long unusedStamp(Branch branch, Deadline deadline) {
    clock.requireAgreed();
    long closed = barriers.close(List.of(branch), Stamps.ISSUERS, true, deadline);
    NavigableSet<Integer> issuers = new TreeSet<>(List.of(Stamps.ISSUERS));
    catalog.view().shards().forEach(shard -> issuers.add(Stamps.issuerOf(shard.getId())));
    ToIntFunction<Integer> gapBelow =
        issuer -> issuer - Objects.requireNonNullElse(issuers.lower(issuer), 0);
    int end = Collections.max(issuers, Comparator.comparingInt(gapBelow));
    int bits = end - gapBelow.applyAsInt(end) / 2;
    return closed - Math.floorMod(closed - bits, Stamps.ISSUERS);
  }

  /** A mirror at the newest stamp that the given row has. */
  public View published(Branch mirror) {
    if (mirror.getPublishedCount() == 0) {
      throw NOT_FOUND.because("the first sync of '" + mirror.getName() + "' has not finished");
    }
    return View.of(catalog.view(), mirror, mirror.getPublishedList().getLast().getStamp());
  }

  /** Shards refuse this view once they have pruned past its stamp. */
  public View leased(Branch branch, long stamp) {
    return View.of(catalog.view(), branch, stamp);
  }

  /** The branch at a stamp that a user gave. */
  public View at(Branch branch, long stamp, Deadline deadline) {
    requireWhole(branch, stamp, deadline);
    if (branch.getMirror()) {
      if (!isPublished(branch, stamp)) {
        catalog.refresh(deadline);
      }
      return View.of(catalog.view(), branch(BranchRef.of(branch), deadline), stamp);
    }
    awaitPast(stamp, deadline);
    boolean pinned =
        stamp == branch.getForkedAt() || Pins.hold(catalog.view(), branch.getId(), stamp);
    boolean beforeRestore = isLostInRestore(catalog.view(), branch, stamp);
    long recent = Math.max(clock.now() - catalog.view().retention(), catalog.view().horizon());
    if (!pinned && (beforeRestore || stamp < recent)) {
      CatalogView current = catalog.refresh(deadline);
      pinned =
          Pins.hold(current, branch.getId(), stamp)
              || Rebases.showsForkPoint(current, branch, stamp);
      Branch maker = Retention.makerOf(current, branch, stamp);
      long keptSince = Retention.keptSince(current, maker.getId(), Ages.at(current, clock.now()));
      if (!pinned && (isLostInRestore(current, branch, stamp) || stamp < keptSince)) {
        throw EXPIRED.because(
            "stamp " + stamp + " is past retention; a tag keeps a stamp for longer");
      }
      pinned |= Retention.holds(current, branch, stamp);
    }
    return View.of(catalog.view(), branch, stamp, pinned);
  }

  /** A restore brings only the pinned stamps of the past, and a fork's past is its parent's. */
  private static boolean isLostInRestore(CatalogView catalog, Branch branch, long stamp) {
    Branch each = branch;
    while (each != null
        && stamp != each.getForkedAt()
        && !Pins.hold(catalog, each.getId(), stamp)) {
      if (stamp < each.getRestoredAt()) {
        return true;
      }
      each = stamp < each.getForkedAt() ? catalog.branch(each.getParent()) : null;
    }
    return false;
  }

  /**
   * For the stamp of an earlier commit. Reading at a stamp moves a shard's clock there, so one that
   * is well ahead of this node's clock counts only if the branch's shards have come that far.
   */
  public void requireIssued(Branch branch, long stamp, Deadline deadline) {
    if (stamp != 0
        && (stamp <= clock.now() + FUTURE_MAX || stamp > latest(branch, deadline).stamp())) {
      awaitPast(stamp, deadline);
    }
  }

  /** For a client's stamp, which must not take a shard ahead of the clock. */
  public void awaitPast(long stamp, Deadline deadline) {
    requirePast(stamp);
    for (int tries = 0; stamp > clock.now() + Stamps.MILLISECOND; tries++) {
      deadline.backOff(tries, aheadOfClock(stamp));
    }
  }

  private static Failure aheadOfClock(long stamp) {
    return UNAVAILABLE.because("stamp " + stamp + " is ahead of this node's clock; try again");
  }

  public void requirePast(long stamp) {
    if (stamp > 0 && stamp <= clock.now() + FUTURE_MAX) {
      return;
    } else if (stamp > 0) {
      clock.requireAgreed();
      // A clock that was set back knows how far only once the catalog has answered.
      long known = Math.max(clock.now(), Ages.lastHeartbeat(catalog.view()));
      if (stamp <= known + SOON || !catalog.isInReach()) {
        throw aheadOfClock(stamp);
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
        && !Pins.hold(now, branch.getId(), stamp)
        && !Retention.holds(now, branch, stamp)
        && !Pins.linger(now, branch.getId(), stamp)
        && !Rebases.showsForkPoint(now, branch, stamp)) {
      throw EXPIRED.because("stamp " + stamp + " is past retention, and its tag is gone");
    }
  }

  private static boolean isPublished(@Nullable Branch mirror, long stamp) {
    return mirror != null
        && mirror.getPublishedList().stream().anyMatch(each -> each.getStamp() == stamp);
  }
}
