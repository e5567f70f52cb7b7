package org.branchgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.IdHash;
import org.branchgraph.api.Stretch;
import org.junit.jupiter.api.Test;

class RouteTest {
  private final Route route = new Route(new BranchKey(1, 1), "home");

  private long now = System.nanoTime();

  @Test
  void sendsEachEntityToTheNodeOfItsStretch() {
    assertThat(route.nodeFor("a")).isEqualTo("home");
    begin(64, 1000);
    var answer = new Answer();
    answer.stretches =
        List.of(
            Stretch.newBuilder().setNode("low").build(),
            Stretch.newBuilder().setFrom(1 << 31).setNode("high").build());
    route.learn(answer, "home");
    for (int i = 0; i < 100; i++) {
      String id = "é" + i;
      assertThat(route.nodeFor(id)).isEqualTo(IdHash.of(id.getBytes(UTF_8)) < 0 ? "high" : "low");
    }
    assertThat(route.nodeFor("")).isEqualTo("home");
  }

  @Test
  void onlyABusyClientAsksForStretches() {
    assertThat(begin(50, 1000)).isZero();
    assertThat(begin(50, 1000)).isEqualTo(1);
    assertThat(begin(1000, 3)).isZero();
  }

  @Test
  void connectsToTheLeadersOnlyIfEachWouldHaveWork() {
    var answer = new Answer();
    answer.stretches =
        IntStream.range(0, 64)
            .mapToObj(i -> Stretch.newBuilder().setFrom(i << 26).setNode("node-" + i).build())
            .toList();
    route.learn(answer, "home");
    begin(1000, 100);
    assertThat(route.nodeFor("a")).isEqualTo("home");
    begin(1000, 2000);
    assertThat(route.nodeFor("a")).startsWith("node-");
  }

  /** Returns how many of the transactions asked for the stretches. */
  private long begin(int count, int perSecond) {
    return IntStream.range(0, count)
        .filter(i -> route.wantsStretches(now += 1_000_000_000L / perSecond))
        .count();
  }
}
