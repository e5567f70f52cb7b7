package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

/**
 * Finds the branch that a user means by a branch and a stamp. A rebase gives a name to a new fork,
 * whose own past is its parent's. So a stamp from before it is read on the branch that had the name
 * then, or is refused.
 */
public final class Rebases {
  private Rebases() {}

  public static Branch holderOf(CatalogView catalog, Branch branch, long stamp) {
    for (int id : branch.getTagHoldersList()) {
      Branch tagged = catalog.branch(id);
      if (tagged != null
          && Pins.tags(catalog, id).values().stream().anyMatch(tag -> tag.getStamp() == stamp)) {
        return tagged;
      }
    }
    if (stamp <= 0) {
      return branch;
    }
    Branch holder = branch;
    while (stamp < holder.getRebasedAt()) {
      holder = replacedBy(catalog, holder, stamp);
    }
    requireOwnPast(catalog, holder, stamp);
    return holder;
  }

  private static Branch replacedBy(CatalogView catalog, Branch heir, long stamp) {
    BranchRef ref = BranchRef.parse(heir.getReplaces());
    Branch replaced = ref == null ? null : ref.in(catalog);
    if (replaced == null || mayBeErased(replaced, catalog)) {
      throw EXPIRED.because(
          "stamp %s is from before '%s' was rebased, and its state of then is no longer kept; choose a later one, or a tag"
              .formatted(stamp, heir.getName()));
    }
    return replaced;
  }

  public static boolean mayBeErased(Branch branch, CatalogView catalog) {
    return branch.getDeletedAt() != 0 && branch.getDeletedAt() < catalog.horizon();
  }

  /** Before it was forked, a branch shows its parent, whose name may have meant another then. */
  private static void requireOwnPast(CatalogView catalog, Branch branch, long stamp) {
    Branch each = branch;
    while (each != null && !Pins.hold(catalog, each.getId(), stamp)) {
      if (stamp < each.getRebasedAt()) {
        throw EXPIRED.because(
            "stamp %s is from before '%s' was rebased, and '%s' was forked later; read '%2$s' at it"
                .formatted(stamp, each.getName(), branch.getName()));
      } else if (stamp > each.getForkedAt() || isPublished(each, stamp)) {
        return;
      } else if (each.getMirror()) {
        throw EXPIRED.because(
            "stamp %s is from before the source of '%s' was forked or rebased; a mirror has only the snapshots that a sync brought"
                .formatted(stamp, each.getName()));
      }
      each = catalog.branch(each.getParent());
    }
  }

  private static boolean isPublished(Branch branch, long stamp) {
    return branch.getPublishedList().stream().anyMatch(each -> each.getStamp() == stamp);
  }
}
