package org.branchgraph.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchClusterTest {
  private static final int REQUESTS = 2000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itServesItsTrafficAndThenCloses(boolean tls, @TempDir Path dir) throws IOException {
    try (var cluster = ScratchCluster.start(dir, tls);
        var traffic = new ScratchTraffic(cluster)) {
      while (traffic.transactions() < REQUESTS) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
      }

      assertThat(traffic.failures()).as("a few conflicts at most").isLessThan(REQUESTS / 10);
    }
  }

  @Test
  void anErrorOfAnyKindStaysWithinItsUser() throws InterruptedException {
    CountDownLatch tries = new CountDownLatch(2);
    try (var users = new ScratchUsers()) {
      users.repeat(
          () -> {
            tries.countDown();
            throw new IndexOutOfBoundsException("a shard without replicas");
          },
          Duration.ZERO);

      assertThat(tries.await(30, SECONDS)).isTrue();
    }
  }
}
