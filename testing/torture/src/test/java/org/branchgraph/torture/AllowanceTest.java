package org.branchgraph.torture;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;

class AllowanceTest {
  @Test
  void anIdleMachineEarnsNoOvertime() throws InterruptedException {
    assertThat(isSpentAfterItsDuration(1)).isTrue();
  }

  @Test
  void timeWithoutAProcessorDoesNotCount() throws InterruptedException {
    assertThat(isSpentAfterItsDuration(0)).isFalse();
  }

  private static boolean isSpentAfterItsDuration(double speed) throws InterruptedException {
    var samples = new CountDownLatch(3);
    DoubleSupplier machine =
        () -> {
          samples.countDown();
          return speed;
        };
    try (var allowance = new Allowance(Duration.ofMillis(800), machine)) {
      samples.await();
      return allowance.isSpent();
    }
  }
}
