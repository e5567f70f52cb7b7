package org.branchgraph.core.shard.route;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerTest {
  private static final long MILLISECOND = 1_000_000;

  private final Peer peer = new Peer("other", false);

  @Test
  void theWindowClosesWhileNoAnswerIsPromptAndOpensAgain() {
    assertThat(beginReads(1000, false, 0)).isEqualTo(1000);
    long now = 0;
    for (int underWay = 1000; now < 3000 * MILLISECOND; ) {
      now += 300 * MILLISECOND;
      answer(underWay - 1, now - 300 * MILLISECOND, now);
      underWay = 1 + beginReads(1000, false, now);
      assertThat(underWay).isEqualTo(Peer.WINDOW_MIN);
    }
    answer(Peer.WINDOW_MIN, now, now);
    assertThat(beginReads(1000, false, now)).isEqualTo(2 * Peer.WINDOW_MIN);
  }

  @Test
  void retriesAndHedgesEndWithTheirCredit() {
    assertThat(beginReads(1000, true, 0)).isEqualTo(Peer.EXTRAS_SAVED_MAX);
    answer(Peer.EXTRAS_SAVED_MAX, 0, 0);
    assertThat(beginReads(1000, true, 0)).isEqualTo(Peer.EXTRAS_SAVED_MAX / 10);
  }

  @Test
  void aSilentPeerIsAskedOnceASecondAboutAllShards() {
    peer.unanswered(true, 0);
    int lateQuestions = 0;
    for (int millis = 0; millis < 30_000; millis++) {
      peer.wantLeaderOf(millis % 50);
      int shards = peer.beginQuestion(millis * MILLISECOND).size();
      if (shards > 0 && millis >= 10_000) {
        lateQuestions++;
        assertThat(shards).isEqualTo(50);
      }
    }
    assertThat(lateQuestions).isEqualTo(20);
  }

  @Test
  void oneCallThatTimesOutBesideAnswersDoesNotSilenceIt() {
    peer.answered(true, 600 * MILLISECOND, 601 * MILLISECOND);
    peer.unanswered(false, 700 * MILLISECOND);
    assertThat(peer.isSilent()).isFalse();
    peer.unanswered(false, 1400 * MILLISECOND);
    assertThat(peer.isSilent()).isTrue();
  }

  private int beginReads(int wanted, boolean extra, long now) {
    int begun = 0;
    while (begun < wanted && peer.beginRead(extra, now)) {
      begun++;
    }
    return begun;
  }

  private void answer(int reads, long sent, long now) {
    for (int i = 0; i < reads; i++) {
      peer.endRead();
      peer.answered(true, sent, now);
    }
  }
}
