package org.branchgraph.core.collector;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.api.Removal;
import org.branchgraph.core.catalog.Branch;

/** What one pass has removed from each branch. */
final class Removals {
  private static final int IDS_PER_BRANCH = 100;
  private static final int BRANCHES_MAX = 50;
  private static final int ID_BYTES_MAX = 16 << 10;

  private final Map<Integer, Removal.Builder> byBranch = new TreeMap<>();

  /** The branch still had the entities at the stamp. */
  void add(Branch branch, long stamp, List<String> ids) {
    if (ids.isEmpty()) {
      return;
    }
    Removal.Builder removal =
        byBranch.computeIfAbsent(
            branch.getId(),
            unused -> Removal.newBuilder().setBranch(branch.getName()).setStampBefore(stamp));
    removal.setEntities(removal.getEntities() + ids.size());
    ids.stream().limit(IDS_PER_BRANCH - removal.getIdsCount()).forEach(removal::addIds);
  }

  /** The branches that lost most, in few enough bytes for a row of the catalog. */
  List<Removal> largest() {
    List<Removal> largest = new ArrayList<>();
    long bytes = 0;
    for (Removal.Builder removal :
        byBranch.values().stream()
            .sorted(comparingLong(Removal.Builder::getEntities).reversed())
            .limit(BRANCHES_MAX)
            .toList()) {
      Removal.Builder cut = removal.clone().clearIds();
      for (int i = 0; i < removal.getIdsCount() && bytes < ID_BYTES_MAX; i++) {
        cut.addIds(removal.getIds(i));
        bytes += removal.getIdsBytes(i).size();
      }
      largest.add(cut.build());
    }
    return largest;
  }
}
