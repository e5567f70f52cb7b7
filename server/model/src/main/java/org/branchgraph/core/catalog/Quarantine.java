package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps users from building on what a revival has left of a branch. A commit that moved 100 from
 * one shard to another may be left on only one of them, and later commits may rest on that half.
 * Only an admin can choose between those commits and a whole state. Until then the branch is
 * quarantined: it can be read and forked up to the stamp at which it has lost nothing, and takes no
 * commits.
 */
public final class Quarantine {
  /** For a branch that has no whole snapshot left. */
  static final long NO_STAMP = 1;

  private static final long NO_LOSS = Long.MAX_VALUE;
  private static final String PIN = "/revival/kept";

  private Quarantine() {}

  /**
   * Takes the revived shards, each with the stamp up to which it has lost nothing. Mirrors have
   * other stamps, and are left to {@link RevivedMirrors}.
   */
  public static void impose(Catalog.Update update, Map<Shard, Long> kept) {
    RevivedMirrors shards = new RevivedMirrors(update.unguarded(), kept);
    Map<Integer, Long> known = new HashMap<>();
    boolean spoolIsHit =
        update.branches().anyMatch(each -> isSpool(each) && shards.keptOf(each.getId()) != NO_LOSS);
    for (Branch branch : update.branches().filter(each -> !each.getMirror()).toList()) {
      long stamp = wholeUntil(update.unguarded(), shards, branch, known);
      if (spoolIsHit && branch.getReadableUntil() != 0) {
        // A large merge into it is committed, and may still have to be copied from that spool.
        stamp = Math.min(stamp, branch.getReadableUntil());
      }
      if (stamp != NO_LOSS && (!covers(branch) || stamp < branch.getQuarantinedAbove())) {
        update.put(branch.toBuilder().setQuarantinedAbove(stamp));
        if (branch.getDeletedAt() == 0 && stamp != NO_STAMP && stamp >= update.horizon()) {
          update.put(CatalogTable.PINS, branch.getId() + PIN, Pins.of(branch.getId(), stamp));
        }
      }
    }
  }

  /** As {@link #impose}, for only the branches that inherit a mirror's damaged snapshot. */
  public static void imposeBelowMirrors(Catalog.Update update, Map<Shard, Long> kept) {
    RevivedMirrors shards = new RevivedMirrors(update.unguarded(), kept);
    List<Branch> writable = update.branches().filter(each -> !each.getMirror()).toList();
    ListMultimap<Integer, Branch> forks = Multimaps.index(writable, Branch::getParent);
    Deque<Branch> damaged = new ArrayDeque<>(writable);
    damaged.removeIf(each -> !isForkOfDamaged(update.unguarded(), shards, each));
    while (damaged.poll() instanceof Branch branch) {
      update.put(branch.toBuilder().setQuarantinedAbove(NO_STAMP));
      damaged.addAll(forks.get(branch.getId()));
    }
  }

  private static boolean isForkOfDamaged(CatalogView catalog, RevivedMirrors shards, Branch fork) {
    return catalog.branch(fork.getParent()) instanceof Branch parent
        && parent.getMirror()
        && shards.mayLack(parent, fork.getSettledAt());
  }

  private static boolean isSpool(Branch layer) {
    return layer.getMirror() && layer.getEpoch() == 0 && layer.getDeletedAt() == 0;
  }

  /** Works from the oldest ancestor down, since forks can be thousands deep. */
  private static long wholeUntil(
      CatalogView catalog, RevivedMirrors shards, Branch branch, Map<Integer, Long> known) {
    Deque<Branch> line = new ArrayDeque<>();
    for (Branch each = branch;
        each != null && !each.getMirror() && !known.containsKey(each.getId());
        each = catalog.branch(each.getParent())) {
      line.push(each);
    }
    for (Branch each : line) {
      long own = shards.keptOf(each.getId());
      long inherited = known.getOrDefault(each.getParent(), NO_LOSS);
      boolean copyIsPartial =
          (each.getRestoredAt() != 0 && own < each.getSettledAt())
              || isForkOfDamaged(catalog, shards, each);
      long stamp = inherited < each.getForkedAt() ? inherited : Math.max(own, each.getForkedAt());
      known.put(each.getId(), copyIsPartial ? NO_STAMP : Math.max(NO_STAMP, stamp));
    }
    return known.getOrDefault(branch.getId(), NO_LOSS);
  }

  public static void accept(Catalog.Update update, Branch branch) {
    update.put(branch.toBuilder().clearQuarantinedAbove());
    update.remove(CatalogTable.PINS, branch.getId() + PIN);
  }

  /** A mirror that a sync has replaced cannot be accepted itself, but its forks still need it. */
  public static boolean isAcceptedWithFork(CatalogView catalog, Branch mirror, long stamp) {
    return covers(mirror)
        && mirror.getMirror()
        && mirror.getDeletedAt() != 0
        && catalog
            .branches()
            .filter(fork -> fork.getParent() == mirror.getId() && fork.getForkedAt() == stamp)
            .anyMatch(fork -> !fork.getMirror() && !covers(fork));
  }

  public static boolean covers(Branch branch) {
    return branch.getQuarantinedAbove() != 0;
  }

  /** The live ones, in order of name. */
  public static List<Branch> branches(CatalogView catalog) {
    return catalog.branchesAfter("").filter(Quarantine::covers).toList();
  }

  /** 0 if the branch has no whole snapshot left. */
  public static long keptStamp(Branch branch) {
    return branch.getQuarantinedAbove() == NO_STAMP ? 0 : branch.getQuarantinedAbove();
  }

  /** For a commit, or a read of the present. */
  public static void requireInUse(Branch branch) {
    requireWhole(branch, Long.MAX_VALUE);
  }

  public static void requireWhole(Branch branch, long stamp) {
    if (covers(branch) && stamp > branch.getQuarantinedAbove()) {
      long kept = keptStamp(branch);
      throw INVALID_ARGUMENT.because(
          "branch '%s' is quarantined, since a revival may have lost %s; %san admin can take it as it is with `branchgraph revive --accept-branch %s`"
              .formatted(
                  branch.getName(),
                  kept == 0 ? "some of its records" : "all or part of its last commits",
                  kept == 0 ? "" : "read or fork it at stamp " + kept + ", or ",
                  branch.getName()));
    }
  }
}
