package org.branchgraph.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.core.catalog.CatalogRoom.Claimant;
import org.junit.jupiter.api.Test;

class CatalogRoomTest {
  private static final long LARGE_HEAP = 64L << 30;
  private static final ByteString MIB = ByteString.copyFrom(new byte[1 << 20]);

  @Test
  void noHeapAllowsMoreRulesThanOneManifestCanList() {
    CatalogRoom before = CatalogRoom.EMPTY;
    for (int branch = 0; branch < 63; branch++) {
      before = before.with("rules/" + branch, null, MIB);
    }
    CatalogRoom nearlyFull = before;
    CatalogRoom overfull = nearlyFull.with("rules/63", null, MIB);

    nearlyFull.requireAllowed(CatalogRoom.EMPTY, Claimant.USER, LARGE_HEAP);
    assertThatThrownBy(() -> overfull.requireAllowed(nearlyFull, Claimant.USER, LARGE_HEAP))
        .hasMessageContaining("may have 64 MiB");
  }

  @Test
  void aRowOfAnyTableCountsUntilItIsRemoved() {
    for (String path :
        List.of("labels/1", "name/a", "pin/1/tag/a", "pin/1/sync/a", "unheard-of/")) {
      CatalogRoom room = CatalogRoom.EMPTY.with(path, null, MIB);

      assertThat(room.stored()).as(path).isGreaterThan(MIB.size());
      assertThat(room.with(path, MIB, null)).as(path).isEqualTo(CatalogRoom.EMPTY);
    }
  }
}
