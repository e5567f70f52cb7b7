package org.branchgraph.core.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntitySetsTest {
  private static final long BYTES_MAX = 1 << 20;

  private final AtomicLong claimed = new AtomicLong();
  private final EntitySets sets = new EntitySets(BYTES_MAX, claimed::set);

  @Test
  void garbageThatForksShareTakesLessThanAByteInEach() {
    for (int fork = 0; fork < 250; fork++) {
      EntitySets.Members set = sets.new Members();
      assertThat(addAll(set, "gauge/", 5000)).isEqualTo(5000);
      assertThat(set.add("own/" + fork)).isTrue();
      assertThat(addAll(set, "gauge/", 5001)).isOne();
    }

    assertThat(claimed.get()).isBetween(250 * 5000L / Byte.SIZE, BYTES_MAX);
  }

  @Test
  void moreThanFitsIsRefused() {
    assertThatThrownBy(() -> addAll(sets.new Members(), "gauge/", 100_000))
        .hasMessageContaining("larger heaps");
    assertThat(claimed.get()).isLessThanOrEqualTo(BYTES_MAX);
  }

  private static long addAll(EntitySets.Members set, String prefix, int count) {
    return IntStream.range(0, count).filter(i -> set.add(prefix + i)).count();
  }
}
