package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackPressureTest {
  private static final long MILLISECOND = 1_000_000;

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

  @ParameterizedTest
  @CsvSource({"0, 10000, 10000", "100, 2400, 2600"})
  void upkeepTakesAQuarterOfTheTimeOfABusyStoreAndAllOfAQuietOne(
      int changesPerStep, int leastMillis, int mostMillis) {
    AtomicLong now = new AtomicLong();
    WriteRate rate = new WriteRate(now::get);
    Throttle throttle = new Throttle(rate::isHigh, now::get, now::addAndGet);

    int workedMillis = 0;
    for (; now.get() < 10_000 * MILLISECOND; workedMillis++) {
      now.addAndGet(MILLISECOND);
      rate.note(changesPerStep);
      throttle.restIfDue();
    }

    assertThat(workedMillis).isBetween(leastMillis, mostMillis);
  }
}
