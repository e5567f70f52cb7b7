package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.junit.jupiter.api.Test;

/** Which reads gather their changes from the write buffer, and which have to drain it. */
class OverlayTest {
  private static final Column COLUMN = Column.GRAPH;
  private static final long HOT = 7;

  private final Arena arena = new Arena(new BatchEncoder(Column::ordinal), 4 << 20);

  @Test
  void aReadOfOnePositionGathersMoreChangesThanAWiderOne() {
    writeAndThenPrune(30_000);

    Overlay position = read(HOT, HOT + 1);
    assertThat(position.isComplete()).isTrue();
    assertThat(position.wasDear()).isTrue();
    assertThat(position.onlyValue()).as("the oldest change").containsExactly(42);
    assertThat(read(HOT, HOT + 2).isComplete()).isFalse();
  }

  @Test
  void aReadOfFewChangesAsksForNoDrain() {
    writeAndThenPrune(4000);

    assertThat(read(HOT, HOT + 1).wasDear()).isFalse();
    assertThat(read(HOT, HOT + 2).isComplete()).isTrue();
  }

  @Test
  void aReadOfOnePositionHasItsLimitToo() {
    writeAndThenPrune(33_000);

    assertThat(read(HOT, HOT + 1).isComplete()).isFalse();
  }

  @Test
  void aClearedRangeEndsAReadOfOnePositionDespiteItsHigherLimit() {
    writeAndThenPrune(1);
    Batch clear = new Batch();
    clear.clear(KeyRange.ofPositions(COLUMN, 0, HOT + 1));
    arena.append(clear);

    assertThat(read(HOT, HOT + 1).isComplete()).isFalse();
  }

  private void writeAndThenPrune(int versions) {
    Batch batch = new Batch();
    batch.put(COLUMN, key(0), new byte[] {42});
    for (int version = 1; version <= versions; version++) {
      batch.delete(COLUMN, key(version));
    }
    arena.append(batch);
  }

  private Overlay read(long from, long to) {
    Overlay overlay = new Overlay(KeyRange.ofPositions(COLUMN, from, to));
    arena.find(overlay, 0, arena.size());
    return overlay;
  }

  private static byte[] key(int version) {
    return ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(HOT).putInt(version).array();
  }
}
