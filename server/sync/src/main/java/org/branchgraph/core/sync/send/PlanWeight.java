package org.branchgraph.core.sync.send;

import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchLabels;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.MergeRules;

/** What planning a sync or a backup takes of the heap, which is drawn before it begins. */
final class PlanWeight {
  /** For its goal, its run, its entry in the manifest, and its pins on their way to the catalog. */
  private static final int BYTES_PER_BRANCH = 5 << 10;

  /** The plan has each name thrice, and is there as objects and as bytes. */
  private static final int ROW_COPIES = 6;

  /** It is listed several times, and one in three is moved or removed. */
  private static final int BYTES_PER_PIN = 400;

  private PlanWeight() {}

  /** What ending a plan takes. */
  static long ofRelease(CatalogView catalog) {
    return (long) BYTES_PER_PIN * catalog.keys(CatalogTable.PINS).size();
  }

  static long of(CatalogView catalog, List<Branch> branches) {
    long weight = 0;
    for (Branch branch : branches) {
      weight +=
          BYTES_PER_BRANCH
              + (long) ROW_COPIES * branch.getName().length()
              + branch.getSerializedSize()
              + BranchLabels.footprint(catalog, branch.getId()) / 4 * 5
              + MergeRules.of(catalog, branch.getId()).stream()
                  .mapToLong(rule -> rule.getSerializedSize())
                  .sum();
    }
    return weight;
  }
}
