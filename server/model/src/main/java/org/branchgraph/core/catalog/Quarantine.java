package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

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

  private Quarantine() {}

  static boolean isForkOfDamaged(CatalogView catalog, RevivedMirrors shards, Branch fork) {
    return catalog.branch(fork.getParent()) instanceof Branch parent
        && parent.getMirror()
        && shards.mayLack(parent, fork.getSettledAt());
  }

  /** Frees the branches, with their past from before their rebases. */
  public static void accept(Catalog.Update update, List<Branch> branches, long now) {
    for (Branch seen : Rebases.lines(update.unguarded(), branches)) {
      if (update.get(CatalogTable.PINS, seen.getId() + Pins.REVIVAL) != null) {
        update.remove(CatalogTable.PINS, seen.getId() + Pins.REVIVAL);
      }
      if (covers(seen) && update.branch(seen.getId()) instanceof Branch branch) {
        DamagedStretches.note(update, branch, now);
        List<Integer> tagged =
            branch.getTagHoldersList().stream()
                .filter(id -> !Pins.tags(update, id).isEmpty())
                .toList();
        update.put(
            branch.toBuilder().clearQuarantinedAbove().clearTagHolders().addAllTagHolders(tagged));
      }
    }
  }

  /**
   * A deleted branch or a replaced mirror cannot be accepted itself, but its forks still need it.
   */
  public static boolean isAcceptedWithFork(CatalogView catalog, Branch parent, long stamp) {
    if (!covers(parent) || BranchStatus.of(parent).isLive()) {
      return false;
    }
    ListMultimap<Integer, Branch> forks =
        Multimaps.index(
            catalog.branches().filter(each -> !each.getMirror()).toList(), Branch::getParent);
    Deque<Branch> heirs = new ArrayDeque<>(forks.get(parent.getId()));
    heirs.removeIf(fork -> fork.getForkedAt() != stamp);
    while (heirs.poll() instanceof Branch heir) {
      if (!covers(heir)) {
        return true;
      } else if (BranchStatus.of(heir).isDeleted()) {
        heirs.addAll(forks.get(heir.getId()));
      }
    }
    return false;
  }

  public static boolean covers(BranchOrBuilder branch) {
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
