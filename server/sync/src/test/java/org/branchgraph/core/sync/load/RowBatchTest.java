package org.branchgraph.core.sync.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import org.branchgraph.api.Entity;
import org.branchgraph.api.LoadRows;
import org.branchgraph.api.Prop;
import org.junit.jupiter.api.Test;

class RowBatchTest {
  private static final long HEAP_BYTES = 64 << 20;

  @Test
  void shortRowsAreCutToAShareOfTheHeap() throws Exception {
    Entity row = Entity.newBuilder().setId("r").setKept(true).build();
    ByteString rows =
        LoadRows.newBuilder()
            .addAllEntities(Collections.nCopies(200_000, row))
            .build()
            .toByteString();

    List<RowBatch> batches = RowBatch.cut(rows, HEAP_BYTES);

    assertThat(ByteString.copyFrom(batches.stream().map(RowBatch::rows).toList())).isEqualTo(rows);
    for (RowBatch batch : batches) {
      // Each becomes two records of some 150 bytes.
      assertThat(batch.heapBytes())
          .isBetween(300L * LoadRows.parseFrom(batch.rows()).getEntitiesCount(), HEAP_BYTES / 7);
    }
  }

  @Test
  void rowOfEmptyPropsWeighsWhatItsObjectsDo() {
    Entity.Builder row =
        Entity.newBuilder().addAllProps(Collections.nCopies(500_000, Prop.getDefaultInstance()));
    ByteString rows = LoadRows.newBuilder().addEntities(row).build().toByteString();

    assertThat(RowBatch.cut(rows, HEAP_BYTES).getFirst().heapBytes()).isGreaterThan(500_000 * 40);
  }

  @Test
  void malformedRestIsLeftToTheEncoder() {
    ByteString rows = ByteString.copyFrom(new byte[] {10, 0, 10, 99, 1});

    assertThat(RowBatch.cut(rows, HEAP_BYTES)).extracting(RowBatch::rows).containsExactly(rows);
  }
}
