package org.branchgraph.core.catalog;

import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * Counts the branches that no name finds, but that a listed one descends from. A backup has a run
 * for each. Rows may be given in any order, so a parent can be known before its own row is.
 *
 * @param unlisted how many such ancestors there are
 */
record NeededAncestors(PMap<Integer, Member> members, int unlisted) {
  static final NeededAncestors EMPTY = new NeededAncestors(TreePMap.empty(), 0);

  /** A branch is needed if it is listed, or if one of its forks is needed. */
  record Member(int parent, boolean isListed, int neededForks) {
    static final Member UNKNOWN = new Member(0, false, 0);

    /** The parent that is needed for this branch's sake, or 0. */
    int neededParent() {
      return isListed || neededForks > 0 ? parent : 0;
    }

    int countAsUnlisted() {
      return !isListed && neededForks > 0 ? 1 : 0;
    }
  }

  /** After one branch's row has changed. Null stands for no row. */
  NeededAncestors with(int id, @Nullable Branch row) {
    Member before = member(id);
    Member after =
        row == null
            ? new Member(0, false, before.neededForks)
            : new Member(row.getParent(), BranchStatus.of(row).isListed(), before.neededForks);
    NeededAncestors changed = before.equals(after) ? this : set(id, after);
    return before.neededParent() == after.neededParent()
        ? changed
        : changed.addForks(before.neededParent(), -1).addForks(after.neededParent(), 1);
  }

  /** Goes up the line for as long as that changes whether a branch is needed. */
  private NeededAncestors addForks(int parent, int more) {
    NeededAncestors changed = this;
    for (int id = parent; id != 0; ) {
      Member before = changed.member(id);
      Member after = new Member(before.parent, before.isListed, before.neededForks + more);
      changed = changed.set(id, after);
      id = before.neededParent() == after.neededParent() ? 0 : before.parent;
    }
    return changed;
  }

  private Member member(int id) {
    return members.getOrDefault(id, Member.UNKNOWN);
  }

  private NeededAncestors set(int id, Member member) {
    return new NeededAncestors(
        member.equals(Member.UNKNOWN) ? members.minus(id) : members.plus(id, member),
        unlisted + member.countAsUnlisted() - member(id).countAsUnlisted());
  }
}
