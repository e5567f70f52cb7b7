package org.branchgraph.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  private long nanos;
  private long idleNanos;
  private double busyShare;
  private boolean blocked;
  private final Pace pace = new Pace(() -> nanos, () -> idleNanos);

  @Test
  void aFewHurriedCallersDoNotStopABusyLaneFromGathering() {
    serve(10, 1);
    assertThat(pace.gathers()).isTrue();
    assertThat(pace.ofClients()).isEqualTo(Pace.Urgency.PATIENT);
  }

  @Test
  void aLaneStopsGatheringOnceMostRequestsAreHurried() {
    serve(10, 0);
    serve(1, 2);
    assertThat(pace.gathers()).isFalse();
    assertThat(pace.ofClients()).isEqualTo(Pace.Urgency.HURRIED);
  }

  @Test
  void aLaneThatHasFallenQuietAnswersAtOnce() {
    serve(10, 0);
    nanos += 1_000_000_000;
    pace.noteClient(Pace.Urgency.PATIENT, false, 1);
    assertThat(pace.gathers()).isFalse();
  }

  @Test
  void aLaneThatOnlyServesPeersWakesOnATickOnlyIfThatSavesWakeUps() {
    for (int callsPerMilli : new int[] {1, 4}) {
      for (int call = 0; call < 250 * callsPerMilli; call++) {
        nanos += 1_000_000 / callsPerMilli;
        pace.notePeer(Pace.Urgency.PATIENT);
      }
      assertThat(pace.gathers()).isTrue();
      assertThat(pace.tickNanos()).isEqualTo(callsPerMilli == 1 ? 0 : 1_000_000);
    }
  }

  @Test
  void aLaneThatServesPipelinedPeersHasALongerTickUnlessManyOthersCall() {
    for (int oneBlockedIn : new int[] {100, 2}) {
      for (int call = 0; call < 250; call++) {
        nanos += 1_000_000;
        pace.notePeer(call % oneBlockedIn == 0 ? Pace.Urgency.PATIENT : Pace.Urgency.PIPELINED);
      }
      assertThat(pace.tickNanos()).isEqualTo(oneBlockedIn == 2 ? 0 : 2_000_000);
      assertThat(pace.ticksOnBeat()).isFalse();
    }
  }

  @Test
  void requestsAreHeldOnlyOnALaneOfPipelinedCallersThatHasTimeToSpare() {
    serve(10, 0);
    assertThat(pace.holdsRequests()).isTrue();

    pace.beginLockWait();
    assertThat(pace.holdsRequests()).isFalse();
    pace.endLockWait();

    blocked = true;
    serve(10, 0);
    assertThat(pace.holdsRequests()).isFalse();

    blocked = false;
    busyShare = 0.9;
    serve(10, 0);
    serve(10, 0);
    assertThat(pace.holdsRequests()).isFalse();
  }

  @Test
  void theBeatIsLongOnlyFromWhenALaneFillsUntilItHasClearlyEased() {
    blocked = true;
    double[] shares = {0.6, 0.9, 0.6, 0.3, 0.6};
    long[] beats = {4, 8, 8, 4, 4};
    for (int i = 0; i < shares.length; i++) {
      busyShare = shares[i];
      serve(10, 0);
      serve(10, 0);
      assertThat(pace.beatMillis()).isEqualTo(beats[i]);
      assertThat(pace.tickNanos()).isEqualTo(beats[i] * 1_000_000);
    }
  }

  @Test
  void theBeatIsShortOnlyForCallersThatBlock() {
    for (boolean blocks : new boolean[] {false, true, false}) {
      blocked = blocks;
      serve(10, 0);
      assertThat(pace.beatMillis()).isEqualTo(blocks ? 4 : 8);
    }
  }

  @Test
  void aLaneIsAlertOnlyDuringALeaseWaitAndJustAfterAStrongPrepareAndKeepsItsBeat() {
    serve(10, 0);
    pace.beginLeaseWait();
    serve(10, 0);
    assertThat(pace.isAlert()).isTrue();
    assertThat(pace.holdsRequests()).isFalse();
    assertThat(pace.ticksOnBeat()).isTrue();
    pace.endLeaseWait();
    assertThat(pace.isAlert()).isFalse();

    pace.noteStrongPrepare();
    nanos += 10_000_000;
    assertThat(pace.isAlert()).isTrue();
    nanos += 10_000_000;
    assertThat(pace.holdsRequests()).isTrue();
  }

  /** So many requests each millisecond, for a quarter of a second. */
  private void serve(int patient, int hurried) {
    for (int millis = 0; millis < 250; millis++) {
      nanos += 1_000_000;
      idleNanos += (long) (1_000_000 * (1 - busyShare));
      pace.noteClient(Pace.Urgency.PATIENT, blocked, patient);
      if (hurried > 0) {
        pace.noteClient(Pace.Urgency.HURRIED, true, hurried);
      }
    }
  }
}
