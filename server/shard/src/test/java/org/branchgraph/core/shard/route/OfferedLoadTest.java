package org.branchgraph.core.shard.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class OfferedLoadTest {
  private static final long MILLISECOND = 1_000_000;

  private final OfferedLoad load = new OfferedLoad(0);

  @Test
  void aLoadShowsWithinASecondAndEndsAsSoon() {
    for (int millis = 0; millis < 1000; millis++) {
      load.add(millis * MILLISECOND, 7, 5);
      load.add(millis * MILLISECOND, 8, 1);
    }
    assertThat(load.ratesAbove(1000 * MILLISECOND, 2000)).isEqualTo(Map.of(7, 5000.0));
    assertThat(load.ratesAbove(1500 * MILLISECOND, 0)).isEmpty();
    assertThat(load.ratesAbove(60_000 * MILLISECOND, 0)).isEmpty();
  }

  @Test
  void whatArrivesAtOnceAfterAStallIsNoLoad() {
    load.add(3000 * MILLISECOND, 7, 3000);
    for (int millis = 3000; millis < 4000; millis++) {
      load.add(millis * MILLISECOND, 7, 1);
    }
    assertThat(load.ratesAbove(4000 * MILLISECOND, 0)).isEqualTo(Map.of(7, 1000.0));
  }
}
