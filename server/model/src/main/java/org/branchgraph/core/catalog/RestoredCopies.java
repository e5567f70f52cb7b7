package org.branchgraph.core.catalog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.Origins;

/**
 * A branch that was restored alone is a fork of a deleted mirror. That and its parents hold the
 * records, and no list shows them.
 */
final class RestoredCopies {
  private RestoredCopies() {}

  /** Those that no branch needs once these have gone. */
  static List<Branch> onlyUnder(CatalogView catalog, List<Branch> going) {
    List<Branch> copies =
        going.stream()
            .flatMap(each -> ancestors(catalog, each).dropWhile(parent -> !isRestored(parent)))
            .distinct()
            .toList();
    if (copies.isEmpty()) {
      return copies;
    }
    Set<Integer> idle =
        Stream.concat(going.stream(), copies.stream())
            .map(Branch::getId)
            .collect(Collectors.toSet());
    Set<Integer> needed = new HashSet<>();
    catalog
        .branches()
        .filter(each -> !Purges.covers(each) && !idle.contains(each.getId()))
        .flatMap(each -> ancestors(catalog, each))
        .forEach(parent -> needed.add(parent.getId()));
    return copies.stream()
        .filter(copy -> isUnlisted(copy) && !needed.contains(copy.getId()))
        .toList();
  }

  private static boolean isRestored(Branch branch) {
    return isUnlisted(branch) && Origins.isRestoring(branch.getName().split("/", 2)[0]);
  }

  private static boolean isUnlisted(Branch branch) {
    return branch.getMirror() && !BranchStatus.of(branch).isListed();
  }

  private static Stream<Branch> ancestors(CatalogView catalog, Branch branch) {
    List<Branch> line = new ArrayList<>();
    for (Branch each = catalog.branch(branch.getParent());
        each != null;
        each = catalog.branch(each.getParent())) {
      line.add(each);
    }
    return line.stream();
  }
}
