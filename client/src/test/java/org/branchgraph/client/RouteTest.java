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

  @Test
  void sendsEachEntityToTheNodeOfItsStretch() {
    assertThat(route.nodeFor("a")).isEqualTo("home");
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
    assertThat(IntStream.range(0, 50).filter(i -> route.wantsStretches())).isEmpty();
    assertThat(IntStream.range(0, 50).filter(i -> route.wantsStretches())).hasSize(1);
  }
}
