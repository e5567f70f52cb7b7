package org.branchgraph.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RevivalLogTest {
  @Test
  void aRevivalByAnEarlierReleaseStaysFirstAndBarsNoFolder() {
    Delta earlier =
        Draft.first(
            update ->
                update.put(
                    CatalogTable.CATALOG_GROUP, "0", Shard.newBuilder().setRevival(5000).build()));
    RevivalRecord first = RevivalRecord.newBuilder().setId(5000).build();
    RevivalRecord next = RevivalRecord.newBuilder().setId(-3).addDisks(7).build();

    Delta later = Draft.after(earlier, 2, update -> RevivalLog.add(update, next));

    assertThat(RevivalLog.all(Draft.viewOf(earlier))).containsExactly(first);
    assertThat(RevivalLog.all(Draft.viewOf(later))).containsExactly(first, next);
  }
}
