package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {
  private final Backlog backlog = new Backlog(0);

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

  private boolean standsAt(long millis, long waitMillis) {
    backlog.answered(millis * 1_000_000, waitMillis * 1_000_000);
    return backlog.isStanding();
  }
}
