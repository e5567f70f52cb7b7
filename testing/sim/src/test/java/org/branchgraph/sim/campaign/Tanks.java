package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.CONDITION_FAILED;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.model.Graph;

/** Water moves between a few small tanks under conditions. None runs dry or over. */
final class Tanks implements Workload {
  private static final int COUNT = 3;
  private static final long CAPACITY = 20;

  @Override
  public void setUp(Edits tx) {
    for (int i = 0; i < COUNT; i++) {
      tx.create(id(i), "Tank", Map.of("level", CAPACITY / 2));
      tx.link("root", "holds", id(i));
    }
  }

  /** Several at once, so that they meet. */
  @Override
  public void step(User user) {
    List<Promise<Done>> moves =
        IntStream.range(0, user.world().random().nextInt(1, 5))
            .mapToObj(unused -> user.world().lane().start(() -> user.tolerating(() -> move(user))))
            .toList();
    Promise.awaitAll(moves);
  }

  private static void move(User user) {
    int first = user.world().random().nextInt(COUNT);
    String from = id(first);
    String to = id((first + user.world().random().nextInt(1, COUNT)) % COUNT);
    long amount = user.world().random().nextLong(1, 7);
    Recorded tx = user.either();
    if (user.world().chance(0.2)) {
      long level = Math.max(amount, tx.number(from, "level"));
      tx.requireEqual(from, "level", level);
      tx.set(from, Map.of("level", level - amount));
    } else {
      tx.add(from, Map.of("level", -amount));
      tx.requireAtLeast(from, "level", amount);
    }
    tx.requireAtMost(to, "level", CAPACITY - amount);
    tx.add(to, Map.of("level", amount));
    if (user.world().chance(0.2)) {
      tx.requireAtLeast(id(user.world().random().nextInt(COUNT)), "level", CAPACITY / 3);
    }
    try {
      tx.commit();
    } catch (ClientError error) {
      if (error.code() != CONDITION_FAILED) {
        throw error;
      }
    }
  }

  @Override
  public void check(Graph snapshot) {
    List<Long> levels =
        IntStream.range(0, COUNT)
            .mapToObj(i -> snapshot.entities().get(id(i)).number("level"))
            .toList();
    assertThat(levels).as("the tanks").allMatch(level -> level >= 0 && level <= CAPACITY);
    assertThat(levels.stream().mapToLong(Long::longValue).sum()).isEqualTo(COUNT * CAPACITY / 2);
  }

  private static String id(int index) {
    return "tank/" + index;
  }
}
