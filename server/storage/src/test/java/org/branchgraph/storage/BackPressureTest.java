package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CountDownLatch;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.junit.jupiter.api.Test;

class BackPressureTest {
  @Test
  void theBufferSaysThatItIsBehindWhileItStillHasRoom() {
    CountDownLatch diskAnswers = new CountDownLatch(1);
    try (WriteBuffer buffer =
        new WriteBuffer(1 << 20, _ -> Uninterruptibles.awaitUninterruptibly(diskAnswers))) {
      buffer.startThread();
      int written = 0;
      while (!buffer.isBehind() && written < 2000) {
        Batch batch = new Batch();
        batch.put(Column.CONTENT, Longs.toByteArray(written++), new byte[1000]);
        buffer.write(batch);
      }
      diskAnswers.countDown();
      buffer.drain();

      assertThat(written).isBetween(1500, 1900);
      assertThat(buffer.isBehind()).isFalse();
    }
  }
}
