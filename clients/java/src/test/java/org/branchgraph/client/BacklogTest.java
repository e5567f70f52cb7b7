package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {
  private Backlog backlog = new Backlog(0, SECONDS.toNanos(2));

  @Test
  void aPileThatDrainsIsNoBacklog() {
    assertThat(standsAt(5000, 1200)).isFalse();
    assertThat(standsAt(5800, 400)).isFalse();
    assertThat(standsAt(5900, 5)).isFalse();
    assertThat(standsAt(6100, 400)).isFalse();
  }

  @Test
  void aLastingQueueIsOneAndGetsNoSecondGrace() {
    assertThat(standsAt(5000, 400)).isFalse();
    assertThat(standsAt(6000, 900)).isTrue();
    assertThat(standsAt(6100, 5)).isFalse();
    assertThat(standsAt(6500, 400)).isTrue();
    assertThat(standsAt(6600, 5)).isFalse();
    assertThat(standsAt(9000, 400)).isFalse();
  }

  @Test
  void aPileMayTakeHalfOfTheTimeoutToDrain() {
    backlog = new Backlog(0, SECONDS.toNanos(10));
    assertThat(standsAt(5000, 600)).isFalse();
    assertThat(standsAt(7000, 900)).isFalse();
    assertThat(standsAt(9900, 400)).isFalse();
    assertThat(standsAt(10_000, 400)).isTrue();
  }

  @Test
  void aQueueThatGrowsLongGetsOnlyASecond() {
    backlog = new Backlog(0, SECONDS.toNanos(10));
    assertThat(standsAt(5000, 600)).isFalse();
    assertThat(standsAt(6000, 1500)).isTrue();
  }

  @Test
  void aLongPileIsNoBacklogWhileItShrinks() {
    backlog = new Backlog(0, SECONDS.toNanos(10));
    for (int tenths = 0; tenths < 50; tenths++) {
      assertThat(standsAt(5000 + 100 * tenths, 2000 - 20 * tenths)).as("at %s", tenths).isFalse();
    }
  }

  @Test
  void aPileThatStopsShrinkingIsABacklog() {
    backlog = new Backlog(0, SECONDS.toNanos(10));
    assertThat(standsAt(5000, 2000)).isFalse();
    assertThat(standsAt(6000, 1800)).isFalse();
    assertThat(standsAt(7100, 1800)).isTrue();
  }

  @Test
  void aQueueThatHasEmptiedIsForgotten() {
    assertThat(standsAt(5000, 400)).isFalse();
    assertThat(standsAt(6000, 900)).isTrue();
    backlog.drained();
    assertThat(backlog.isStanding()).isFalse();
    assertThat(standsAt(21_000, 400)).isFalse();
  }

  private boolean standsAt(long millis, long waitMillis) {
    backlog.answered(millis * 1_000_000, waitMillis * 1_000_000);
    return backlog.isStanding();
  }
}
