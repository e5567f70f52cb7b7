package org.branchgraph.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimelinesTest {
  @Test
  void theFirstIsNotDrawnFromACopyThatLacksAnEarlierReleasesLastSync() {
    Delta behind = Draft.first(update -> LostCommits.noteSent(update, 100));
    Delta current = Draft.after(behind, 2, update -> LostCommits.noteSent(update, 200));

    Timelines drawn = new Timelines(Draft.viewOf(behind)).enter(300, 300, new SplittableRandom(1));

    assertThat(drawn.isCurrentIn(Draft.viewOf(behind))).isTrue();
    assertThat(drawn.isCurrentIn(Draft.viewOf(current))).isFalse();
  }
}
