package org.branchgraph.core.sync.send;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.branchgraph.api.PlanRequest;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchLabels;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.MergeRules;
import org.branchgraph.core.sync.backup.BackupLog;
import org.branchgraph.core.sync.lineage.Runs;

/** What planning a sync or a backup takes of the heap, which is drawn before it begins. */
final class PlanWeight {
  /** For its goal, its run, its entry in the manifest, and its pins on their way to the catalog. */
  private static final int BYTES_PER_BRANCH = 5 << 10;

  /** It gets no run, but is listed with its descendants and looked up. */
  private static final int BYTES_PER_SENT_ANCESTOR = 1 << 10;

  /** The plan has each name thrice, and is there as objects and as bytes. */
  private static final int ROW_COPIES = 6;

  /** It is listed several times, and one in three is moved or removed. */
  private static final int BYTES_PER_PIN = 400;

  private PlanWeight() {}

  /** What ending a plan takes. */
  static long ofRelease(CatalogView catalog) {
    return (long) BYTES_PER_PIN * catalog.keys(CatalogTable.PINS).size();
  }

  static long of(CatalogView catalog, List<Branch> branches, PlanRequest request) {
    long weight = ofAncestors(catalog, branches, request);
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

  /** Those that are not asked for travel too, deleted or not, as do the holders of tags. */
  private static long ofAncestors(CatalogView catalog, List<Branch> branches, PlanRequest request) {
    Predicate<Branch> isSent = sentBefore(catalog, request);
    Set<Integer> seen = new HashSet<>();
    Deque<Integer> due = new ArrayDeque<>();
    for (Branch branch : branches) {
      seen.add(branch.getId());
      due.add(branch.getParent());
      if (request.getBackup()) {
        due.addAll(branch.getTagHoldersList());
      }
    }
    long weight = 0;
    while (!due.isEmpty()) {
      int id = due.remove();
      if (id != 0 && seen.add(id) && catalog.branch(id) instanceof Branch ancestor) {
        weight += isSent.test(ancestor) ? BYTES_PER_SENT_ANCESTOR : BYTES_PER_BRANCH;
        due.add(ancestor.getParent());
      }
    }
    return weight;
  }

  private static Predicate<Branch> sentBefore(CatalogView catalog, PlanRequest request) {
    if (!request.getBackup() && !request.hasHoldings()) {
      return branch -> request.getSince() != 0 && branch.getForkedAt() <= request.getSince();
    }
    var sent =
        request.getBackup()
            ? BackupLog.at(catalog, request.getSince()).getChainsList().stream()
                .map(chain -> chain.getBranch())
            : request.getHoldings().getBranchesList().stream().map(held -> held.getBranch());
    long cluster = Runs.cluster(catalog);
    var identities = sent.collect(Collectors.toSet());
    return branch -> identities.contains(Runs.identity(cluster, branch));
  }
}
