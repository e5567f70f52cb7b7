package org.branchgraph.pump;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.api.Carried;
import org.branchgraph.pump.Workers.Outcome;
import org.junit.jupiter.api.Test;

class WindowTest {
  private final AtomicLong nanos = new AtomicLong();
  private final Window window = new Window(2, 10, nanos::get);

  @Test
  void promptCallsWidenItAndSlowOnesNarrowItWithinItsBounds() {
    assertThat(widthAfter(2, Duration.ofSeconds(1))).isEqualTo(6);
    assertThat(widthAfter(9, Duration.ofSeconds(1))).isEqualTo(10);
    assertThat(widthAfter(1, Duration.ofSeconds(30))).isEqualTo(8);
    assertThat(widthAfter(3, Duration.ofSeconds(30))).isEqualTo(2);
  }

  @Test
  void callsThatAreSlowAmongFewDoNotKeepItNarrow() {
    assertThat(widthAfter(12, Duration.ofSeconds(5))).isEqualTo(10);
  }

  @Test
  void anOutageThatStrikesAllCallsAtOnceOnlyHalvesIt() {
    widthAfter(4, Duration.ofSeconds(1));
    overlap(5);
    assertThat(window.width()).isEqualTo(5);
  }

  @Test
  void callsThatQueueAtThePartnerNarrowItHoweverUsualTheyAre() {
    widthAfter(12, Duration.ofSeconds(7));
    Carried.Builder queued = Carried.newBuilder();
    queued.getAppliedBuilder().setMillis(6000);
    for (int i = 0; i < 4; i++) {
      answer(window, queued);
    }
    assertThat(window.width()).isEqualTo(2);
  }

  @Test
  void aFailedCallHalvesItAtOnceAlsoBelowItsFirstWidth() {
    Window share = new Window(12, 48, nanos::get);
    Carried.Builder failed = Carried.newBuilder().setObstacle("timed out").setReached(true);
    assertThat(List.of(answer(share, failed), answer(share, failed), answer(share, failed)))
        .containsExactly(6, 3, 1);
  }

  @Test
  void onASlowLineMostOfWhatIsSentArrivesInTime() {
    Window line = new Window(16, 48, nanos::get);
    int sent = 0;
    int arrived = 0;
    while (arrived < 200) {
      int callsOfRound = line.width();
      sent += callsOfRound;
      int millis = 4000 * callsOfRound;
      Carried.Builder reply = Carried.newBuilder().setDeliveringMillis(Math.min(millis, 15_000));
      if (millis > 15_000) {
        reply.setObstacle("timed out").setReached(true);
      } else {
        arrived += callsOfRound;
      }
      together(line, callsOfRound, reply.build());
      assertThat(sent).as("the calls sent").isLessThan(300);
    }
  }

  private Carried together(Window line, int calls, Carried reply) {
    if (calls == 0) {
      nanos.addAndGet(Duration.ofMillis(reply.getDeliveringMillis()).toNanos());
      return reply;
    }
    return line.pass(() -> together(line, calls - 1, reply), Carriers::outcomeOf);
  }

  private int answer(Window asked, Carried.Builder reply) {
    asked.pass(
        () -> {
          nanos.addAndGet(Duration.ofSeconds(7).toNanos());
          return reply.build();
        },
        Carriers::outcomeOf);
    return asked.width();
  }

  private long overlap(int calls) {
    return calls == 0
        ? nanos.addAndGet(Duration.ofSeconds(30).toNanos())
        : window.pass(() -> overlap(calls - 1), unused -> Outcome.IN_TIME);
  }

  private int widthAfter(int calls, Duration each) {
    for (int i = 0; i < calls; i++) {
      window.pass(() -> nanos.addAndGet(each.toNanos()), unused -> Outcome.IN_TIME);
    }
    return window.width();
  }
}
