package org.branchgraph.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.List;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.Store;
import org.junit.jupiter.api.Test;

class LayerSizesTest {
  private static final long PRUNED_BYTES = 4_000_000;

  private final LayerSizes sizes = new LayerSizes();

  @Test
  void prunedRecordsDoNotCountThoughTheFilesStillHoldThem() {
    assertThat(bytesAt(/* commitsPerSecond= */ 0)).isZero();
    assertThat(bytesAt(/* commitsPerSecond= */ 5)).as("once writes have resumed").isZero();
  }

  @Test
  void aBusyLayerWithoutContentIsNotScanned() {
    assertThat(bytesAt(/* commitsPerSecond= */ 5)).isEqualTo(PRUNED_BYTES);
  }

  private long bytesAt(int commitsPerSecond) {
    Cursor empty = Reflection.newProxy(Cursor.class, (_, _, _) -> false);
    Store uncompacted =
        Reflection.newProxy(
            Store.class,
            (_, method, _) -> method.getName().equals("approximateBytes") ? PRUNED_BYTES : empty);
    LayerUsage.Builder usage =
        LayerUsage.newBuilder().setLayer(1).setCommitsPerSecond(commitsPerSecond);
    sizes.fillIn(List.of(usage), Shard.newBuilder().setTo(Long.MAX_VALUE).build(), uncompacted, 1);
    return usage.getBytes();
  }
}
