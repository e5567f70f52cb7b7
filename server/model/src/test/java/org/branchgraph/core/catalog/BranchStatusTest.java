package org.branchgraph.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BranchStatusTest {
  @Test
  void everyKindInEveryStateAgreesWithItsRow() {
    List<Branch.Builder> kinds =
        List.of(
            Branch.newBuilder().setName("wet"),
            Branch.newBuilder(),
            Branch.newBuilder().setName("lab/wet").setMirror(true).setEpoch(5),
            Branch.newBuilder().setMirror(true).setEpoch(5),
            Branch.newBuilder().setMirror(true));
    assertThat(kinds)
        .extracting(row -> BranchStatus.of(row.build()).kind())
        .containsExactly(BranchStatus.Kind.values());
    for (Branch.Builder kind : kinds) {
      List<Branch> rows =
          List.of(
              kind.build(),
              kind.setQuarantinedAbove(7).build(),
              kind.setDeletedAt(9).build(),
              kind.setDeletedAt(1).build());
      assertThat(rows)
          .extracting(row -> BranchStatus.of(row).state())
          .containsExactly(BranchStatus.State.values());
      rows.forEach(BranchStatusTest::assertAgrees);
    }
  }

  private static void assertAgrees(Branch row) {
    BranchStatus status = BranchStatus.of(row);
    boolean live = row.getDeletedAt() == 0;
    assertThat(status.isLive()).isEqualTo(live);
    assertThat(status.isListed()).isEqualTo(live && !row.getName().isEmpty());
    assertThat(status.isWritable()).isEqualTo(live && !row.getMirror());
    assertThat(status.isSwept())
        .isEqualTo(live && !row.getMirror() && row.getQuarantinedAbove() == 0);
  }
}
