package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Int64Value;
import org.branchgraph.core.runtime.Failure;

/**
 * Finds the branch that a user means by a branch and a stamp. A rebase gives a name to a new fork,
 * whose own past is its parent's. So a stamp from before it is read on the branch that had the name
 * then, or is refused.
 */
public final class Rebases {
  /** By the id of a branch that a rebase has frozen: a stamp up to which it keeps its name. */
  private static final CatalogTable<Int64Value> HANDOVERS =
      new CatalogTable<>("handover", Int64Value.parser());

  private Rebases() {}

  /** Must be stored before the stamp of the handover is chosen, which must lie above this one. */
  public static void beginHandover(Catalog.Update update, int branch, long stamp) {
    update.put(HANDOVERS, Integer.toString(branch), Int64Value.of(stamp));
  }

  public static void endHandover(Catalog.Update update, int branch) {
    if (update.get(HANDOVERS, Integer.toString(branch)) != null) {
      update.remove(HANDOVERS, Integer.toString(branch));
    }
  }

  /** Whether a rebase may yet give the branch's name to another, as of this stamp. */
  public static boolean isInDoubt(CatalogView catalog, int branch, long stamp) {
    return catalog.get(HANDOVERS, Integer.toString(branch)) instanceof Int64Value kept
        && stamp > kept.getValue();
  }

  public static Failure inDoubt(Branch branch) {
    return UNAVAILABLE.because("'" + branch.getName() + "' is being rebased; try again shortly");
  }

  /** The branch itself, unless a rebase had given its name to another by that stamp. */
  public static Branch successorAt(CatalogView catalog, Branch branch, long stamp) {
    Branch holder = catalog.branchNamed(branch.getName());
    if (holder == null
        || holder.getId() == branch.getId()
        || !firstOfLine(holder).equals(firstOfLine(branch))) {
      return branch;
    }
    while (stamp < holder.getRebasedAt() && holder.getId() != branch.getId()) {
      holder = replacedBy(catalog, holder, stamp);
    }
    return holder.getRebasedAt() > branch.getRebasedAt() ? holder : branch;
  }

  /** The same for a branch and all that rebases have put in its place. */
  public static String firstOfLine(Branch branch) {
    return branch.getRebasedFrom().isEmpty()
        ? BranchRef.of(branch).text()
        : branch.getRebasedFrom();
  }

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
