package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.model.Graph;

/** Water moves between reservoirs, by reading and setting or by adding. None is made or lost. */
final class Reservoirs implements Workload {
  private static final int COUNT = 6;
  private static final long VOLUME = 1000;

  @Override
  public void setUp(Edits tx) {
    for (int i = 0; i < COUNT; i++) {
      tx.create(id(i), "Reservoir", Map.of("volume", VOLUME));
      tx.link("root", "holds", id(i));
    }
  }

  @Override
  public void step(User user) {
    int first = user.world().random().nextInt(COUNT);
    String from = id(first);
    String to = id((first + user.world().random().nextInt(1, COUNT)) % COUNT);
    long amount = user.world().random().nextLong(1, 100);
    boolean adding = user.world().chance(0.4);
    Recorded tx = adding ? user.either() : user.strong();
    if (adding) {
      tx.add(from, Map.of("volume", -amount));
      tx.add(to, Map.of("volume", amount));
    } else {
      tx.set(from, Map.of("volume", tx.number(from, "volume") - amount));
      user.hesitate();
      tx.set(to, Map.of("volume", tx.number(to, "volume") + amount));
    }
    tx.commit();
  }

  @Override
  public void check(Graph snapshot) {
    long total =
        IntStream.range(0, COUNT)
            .mapToLong(i -> snapshot.entities().get(id(i)).number("volume"))
            .sum();
    assertThat(total).as("all the water").isEqualTo(COUNT * VOLUME);
  }

  private static String id(int index) {
    return "reservoir/" + index;
  }
}
