package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.ShardGate.UNDER_WAY_MAX;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gate by itself, on a clock that moves only when the test says so. */
class ShardGateTest {
  private static final int TICKS_PER_SECOND = 50;

  private final Queue<Runnable> ticks = new ArrayDeque<>();
  private final Queue<CompletableFuture<Boolean>> sent = new ArrayDeque<>();
  private long now = System.nanoTime();
  private final Ticker clock =
      new Ticker() {
        @Override
        public long read() {
          return now;
        }
      };
  private final ShardGate gate = new ShardGate(clock, ticks::add);
  private ScriptedNode node;
  private Database db;

  @BeforeEach
  void connect() throws IOException {
    node = new ScriptedNode();
    db = Database.connect(Config.of(List.of(node.address()), "t").withTimeout(Duration.ofHours(1)));
  }

  @AfterEach
  void stop() {
    db.close();
    node.close();
  }

  @Test
  void aBurstIsNotHeldBecauseOneEarlierCallTakesLong() {
    offer(1);
    waitASecond();

    offer(300);

    assertThat(sent).hasSize(301);
  }

  @Test
  void aShardThatServesAgainSetsThePaceOfThoseThatWaited() {
    offer(UNDER_WAY_MAX);
    waitASecond();
    offer(100_000);

    int served = 0;
    for (int i = 0; i < TICKS_PER_SECOND; i++) {
      served += serveAll();
      tick();
    }

    assertThat(served).isEqualTo(UNDER_WAY_MAX + 100_000);
  }

  @Test
  void oneAnswerLetsOnlySomeGoInEachTick() {
    offer(UNDER_WAY_MAX);
    waitASecond();
    offer(100_000);

    sent.remove().complete(true);
    waitASecond();

    assertThat(sent).hasSizeLessThan(3000);
  }

  @Test
  void callsThatRunOutOfTimeDoNotOpenIt() {
    offer(UNDER_WAY_MAX);
    waitASecond();
    offer(1000);

    while (!sent.isEmpty()) {
      sent.remove().completeExceptionally(new UnavailableException("no majority"));
    }
    offer(1000);
    tick();

    assertThat(sent).hasSize(UNDER_WAY_MAX + 1);
  }

  private void offer(int calls) {
    for (int i = 0; i < calls; i++) {
      var result = new CompletableFuture<Boolean>();
      gate.pass(db.newAttempts(), result, () -> sent.add(result), result::completeExceptionally);
    }
  }

  private int serveAll() {
    int count = sent.size();
    sent.forEach(result -> result.complete(true));
    sent.clear();
    return count;
  }

  private void waitASecond() {
    for (int i = 0; i < TICKS_PER_SECOND; i++) {
      tick();
    }
  }

  private void tick() {
    now += MILLISECONDS.toNanos(1000 / TICKS_PER_SECOND);
    if (!ticks.isEmpty()) {
      ticks.remove().run();
    }
  }
}
