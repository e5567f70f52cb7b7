package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeValuesTest {
  private static final int LARGE = 8 << 20;
  private static final KeyRange ALL = KeyRange.ofPositions(Column.GRAPH, 0, 1000);

  private final Random random = new Random(1);
  @TempDir Path dir;

  @Test
  void valuesOfEverySizeComeBackHoweverWellTheyShrink() {
    List<byte[]> values = new ArrayList<>();
    for (int randomPart : new int[] {0, 4, 1}) {
      for (int kib : new int[] {0, 1, 127, 128, 256, 511, 512, 513, 2048, 4096}) {
        byte[] value = new byte[(kib << 10) + 3];
        byte[] noise = new byte[randomPart == 0 ? 3 : value.length / randomPart];
        random.nextBytes(noise);
        System.arraycopy(noise, 0, value, 0, noise.length);
        values.add(new byte[] {(byte) kib});
        values.add(value);
      }
    }
    try (RocksStore store = storeOf(values);
        Cursor cursor = store.scan(ALL)) {
      for (byte[] value : values) {
        assertThat(cursor.valueBytes()).isEqualTo(value.length);
        assertThat(Arrays.equals(cursor.value(), value)).isTrue();
        cursor.next();
      }
      assertThat(cursor.valid()).isFalse();
    }
  }

  @Test
  void aCursorDoesNotLoadALargeValueThatNobodyAsksFor() {
    try (RocksStore store = storeOf(List.of(new byte[] {7}, new byte[LARGE]))) {
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long before = threads.getCurrentThreadAllocatedBytes();
      try (Cursor cursor = store.scan(ALL)) {
        assertThat(cursor.value()[0] == 7).isTrue();
        cursor.next();
        assertThat(cursor.valueBytes() == LARGE).isTrue();
      }
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(LARGE);
    }
  }

  private RocksStore storeOf(List<byte[]> values) {
    RocksStore store = RocksStore.open(dir, 64 << 20, 2, 256);
    for (int i = 0; i < values.size(); i++) {
      Batch batch = new Batch();
      batch.put(Column.GRAPH, Longs.toByteArray(i), values.get(i));
      store.write(batch);
    }
    store.flush();
    return store;
  }
}
