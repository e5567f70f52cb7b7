package org.branchgraph.core.collector.mark;

import java.util.Objects;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.CatalogView;
import org.jspecify.annotations.Nullable;

/**
 * A mark's finding that everything was reachable. A commit that cuts an entity off also makes it
 * young, so for one retention only a change of the branches can make garbage.
 *
 * @param catalog the branches that were marked
 * @param stamp the mark saw all commits up to it
 * @param keptByForks whether the deletion of a fork may leave garbage in another branch
 */
public record AllClear(CatalogView catalog, long stamp, boolean keptByForks) {
  /** Whether a mark with these branches, in which all above {@code old} is young, would agree. */
  public boolean stands(CatalogView now, long old) {
    return old <= stamp && now.branches().allMatch(each -> isHarmless(marked(each), each));
  }

  private @Nullable Branch marked(Branch branch) {
    Branch before = catalog.branch(branch.getId());
    return before != null && before.getCreatedIn() == branch.getCreatedIn() ? before : null;
  }

  /** A sync or a restore brings records that are old already. */
  private boolean isHarmless(@Nullable Branch before, Branch after) {
    if (Objects.equals(after, before)) {
      return true;
    } else if (after.getParent() == 0 || after.getMirror() || after.hasDescent()) {
      return false;
    }
    return BranchStatus.of(after).isLive() ? before == null : !keptByForks;
  }
}
