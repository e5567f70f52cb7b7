package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {
  private final Backlog backlog = new Backlog(0);

  @Test
  void onlyALongQueueOrACrowdOfSlowCallsHoldsBack() {
    assertThat(holdsBackAfter(50, 40, 5000)).isFalse();
    assertThat(holdsBackAfter(2000, 0, 100)).isFalse();
    assertThat(holdsBackAfter(150, 150, 10)).isTrue();
    assertThat(holdsBackAfter(400, 0, 1024)).isTrue();
    assertThat(holdsBackAfter(5, 0, 1024)).isFalse();
  }

  @Test
  void aLoneCallerIsNeverHeldBack() {
    assertThat(holdsBackAfter(900, 900, 0)).isFalse();
  }

  @Test
  void theLongerTheNodesQueueTheFewerLeaveForEachAnswer() {
    add(1000, 0);

    assertThat(backlog.answered(10, nanos(500), 400, 50)).hasSize(5);
    assertThat(backlog.answered(10, nanos(50), 40, 50)).hasSize(10);
    assertThat(backlog.answered(10, nanos(5), 0, 50)).hasSize(20);
    assertThat(backlog.answered(1, nanos(500), 400, 50)).isEmpty();
    assertThat(backlog.answered(1, nanos(500), 400, 50)).hasSize(1);
  }

  @Test
  void callsThatEndWithoutAnAnswerAreReplaced() {
    backlog.answered(1, nanos(500), 400, 50);
    add(3, 0);

    assertThat(backlog.topUp(50)).isEmpty();
    assertThat(backlog.topUp(0)).hasSize(2);
    assertThat(backlog.topUp(0)).hasSize(1);
    assertThat(backlog.holdsBack()).isFalse();
  }

  @Test
  void aPileMayWaitUntilItsTimeIsUpAndIsThenCutToASecond() {
    add(1, 0);
    add(10, 3000);
    add(100, 4500);

    assertThat(backlog.overdue(nanos(4999))).isEmpty();
    assertThat(backlog.overdue(nanos(5000))).hasSize(1);
    assertThat(backlog.overdue(nanos(5050))).hasSize(10);
    assertThat(backlog.overdue(nanos(5550))).hasSize(100);

    add(1, 7000);
    assertThat(backlog.overdue(nanos(11_000))).isEmpty();
  }

  private boolean holdsBackAfter(long waitMillis, int queuedMillis, int underWay) {
    backlog.answered(1, nanos(waitMillis), queuedMillis, underWay);
    return backlog.holdsBack();
  }

  private void add(int count, long atMillis) {
    for (int i = 0; i < count; i++) {
      backlog.add(new Idle(nanos(atMillis), nanos(atMillis + 5000)));
    }
  }

  private static long nanos(long millis) {
    return MILLISECONDS.toNanos(millis);
  }

  private record Idle(long since, long until) implements Backlog.Waiter {
    @Override
    public boolean resume(boolean hasTurn) {
      return true;
    }

    @Override
    public void refuse() {}
  }
}
