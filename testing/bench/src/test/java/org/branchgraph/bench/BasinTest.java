package org.branchgraph.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BasinTest {
  private static final int ENTITIES = 50_000;

  private static Basin basin(int depth) {
    return new Basin(new Workload.Graph(ENTITIES, 3, 8, 400, 10, 0.1, depth, 0.01), 7);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 300, 20_000})
  void rootReachesExactlyTheLiveEntitiesAtTheDepthAskedFor(int depth) {
    Basin basin = basin(depth);
    Map<Integer, List<Integer>> targets = new HashMap<>();
    for (int entity = 0; entity < basin.live(); entity++) {
      targets.computeIfAbsent(basin.parent(entity), none -> new ArrayList<>()).add(entity);
      List<Integer> own = targets.computeIfAbsent(entity, none -> new ArrayList<>());
      Arrays.stream(basin.crossLinks(entity)).forEach(own::add);
    }
    Set<Integer> reached = new HashSet<>();
    int levels = -1;
    for (List<Integer> level = List.of(Basin.ROOT); !level.isEmpty(); levels++) {
      level = level.stream().flatMap(e -> targets.get(e).stream()).filter(reached::add).toList();
    }
    assertThat(reached).hasSize(49_500).allMatch(entity -> entity < basin.live());
    // Links to the hubs, which are the first of the stem, can skip past them.
    assertThat(levels).isBetween(depth - 10, depth);
  }

  @Test
  void hasTheLinksAndContentAskedFor() {
    Basin basin = basin(300);
    int[] cross =
        IntStream.range(0, ENTITIES).flatMap(e -> Arrays.stream(basin.crossLinks(e))).toArray();
    double links = ENTITIES + cross.length;
    assertThat(links / ENTITIES).isCloseTo(3, withinPercentage(2));
    assertThat(Arrays.stream(cross).filter(target -> target < 10).count() / links)
        .isCloseTo(0.1, withinPercentage(5));
    assertThat(
            IntStream.range(0, ENTITIES).map(e -> basin.content(e).size()).average().orElseThrow())
        .isCloseTo(400, withinPercentage(2));
  }

  @Test
  void skewFollowsZipfsLawOverAllNumbers() {
    var skew = new Skew(100, 1, 3, new SplittableRandom(1));
    int[] counts = new int[100];
    IntStream.range(0, 500_000).forEach(i -> counts[skew.next()]++);
    Arrays.sort(counts);
    assertThat(counts[0]).isPositive();
    assertThat((double) counts[99] / counts[98]).isCloseTo(2, withinPercentage(5));
  }
}
