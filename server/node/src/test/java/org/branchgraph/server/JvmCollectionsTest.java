package org.branchgraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JvmCollectionsTest {
  private static final int LATE_BYTES = 256 << 20;

  private final JvmCollections collections = new JvmCollections();
  private final List<byte[]> held = new ArrayList<>();

  @Test
  void whatIsAllocatedAfterTheCollectionDoesNotCountAsLive() {
    long before = collections.liveBytesAfter(System::gc);

    long live =
        collections.liveBytesAfter(
            () -> {
              System.gc();
              held.add(new byte[LATE_BYTES]);
            });

    assertThat(live).isPositive().isLessThan(before + LATE_BYTES / 2);
    assertThat(collections.liveBytesAfter(System::gc)).isGreaterThan(LATE_BYTES);
    assertThat(held).hasSize(1);
  }
}
