package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.SimStore;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How much one commit makes a lane do in one turn, during which it does nothing else. */
class LaneTurnsTest {
  private static final int PROPS = 2000;

  @Test
  void conditionsOnOneLargeEntityDoNotEachSearchTheStore() {
    Stage.playOnce(
        stage -> {
          Map<String, Object> created = new HashMap<>();
          Map<String, Object> setSince = new HashMap<>();
          for (int i = 0; i < PROPS; i++) {
            created.put("p" + i, i % 2 == 0 ? i : -1);
            setSince.put(i % 2 == 0 ? "text" + i : "p" + i, i % 2 == 0 ? "x".repeat(3000) : i);
          }
          SimBranch main = stage.main;
          main.write(tx -> tx.create("large", "T", created));
          main.write(tx -> tx.set("large", setSince));
          int shard = stage.cluster.shardOf(main, "large").getId();
          SimStore store = stage.cluster.leaderOf(shard).host().store();

          long before = store.scansOf(main.id());
          requireAll(main, -1);
          assertThat(store.scansOf(main.id()) - before).isLessThan(PROPS / 10);
          assertThatThrownBy(() -> requireAll(main, 998)).hasMessageContaining("p998");
          assertThatThrownBy(() -> requireAll(main, 999)).hasMessageContaining("p999");
        });
  }

  @Test
  @ExpectedToFail("a replica checks and applies a commit in one piece, however large it is")
  void aLargeCommitIsAppliedOverSeveralTurns() {
    Stage.playOnce(
        stage -> {
          SimBranch fork = stage.main.fork("large");
          SimNode leader = stage.cluster.leaderOf(stage.cluster.shardOf(fork, "root").getId());
          KeyRange layer =
              KeyRange.ofPositions(
                  Column.GRAPH, Keys.firstPosition(fork.id()), Keys.firstPosition(fork.id() + 1));
          Promise<Done> commit =
              stage.world.start(
                  () ->
                      fork.write(
                          tx ->
                              IntStream.range(0, 20_000)
                                  .forEach(i -> tx.create("e" + i, "T", Map.of()))));
          long stored = 0;
          long largestStep = 0;
          for (boolean last = false; !last; stage.world.sleep(1)) {
            last = commit.isDone();
            long now = leader.host().store().approximateBytes(layer);
            largestStep = Math.max(largestStep, now - stored);
            stored = now;
          }
          assertThat(largestStep).isLessThan(stored / 2);
        });
  }

  /** Requires each prop's value, and for one of them another. */
  private static void requireAll(SimBranch branch, int wrong) {
    branch.write(
        tx -> {
          for (int i = 0; i < PROPS; i++) {
            tx.requireEqual("large", "p" + i, i == wrong ? -1 : i);
          }
          tx.set("root", Map.of("checked", true));
        });
  }
}
