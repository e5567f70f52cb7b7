package org.branchgraph.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NeededAncestorsTest {
  private static final int IDS = 30;

  @Test
  void itCountsWhatAWalkFromEachListedBranchFinds() {
    Random random = new Random(1);
    Map<Integer, Branch> rows = new HashMap<>();
    NeededAncestors ancestry = NeededAncestors.EMPTY;
    for (int step = 0; step < 20_000; step++) {
      int id = 1 + random.nextInt(IDS);
      if (random.nextInt(5) == 0) {
        rows.remove(id);
      } else {
        Branch.Builder row = Branch.newBuilder().setId(id).setParent(random.nextInt(id));
        rows.put(id, row.setName("b" + id).setDeletedAt(random.nextInt(3)).build());
      }
      ancestry = ancestry.with(id, rows.get(id));

      assertThat(ancestry.unlisted()).as("step %s", step).isEqualTo(unlistedAncestors(rows));
    }
    for (int id = 1; id <= IDS; id++) {
      ancestry = ancestry.with(id, null);
    }
    assertThat(ancestry).isEqualTo(NeededAncestors.EMPTY);
  }

  private static int unlistedAncestors(Map<Integer, Branch> rows) {
    Set<Integer> listed = new HashSet<>();
    Set<Integer> ancestors = new HashSet<>();
    for (Branch row : rows.values()) {
      if (row.getDeletedAt() == 0) {
        listed.add(row.getId());
        for (Branch at = row; at != null && at.getParent() != 0; at = rows.get(at.getParent())) {
          ancestors.add(at.getParent());
        }
      }
    }
    ancestors.removeAll(listed);
    return ancestors.size();
  }
}
