package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.junit.jupiter.api.Test;

/** One link between two of three nodes is broken, so every leader keeps its majority. */
class BrokenLinkTest {
  @Test
  void everyNodeServesStrongTransactionsAndForksWithinOneTimeout() {
    Stage.play(
        stage -> {
          List<SimBranch> clients = List.of(stage.via(0), stage.via(1), stage.via(2));
          int end = stage.world.random().nextInt(3);
          breakLink(stage, end, (end + 1) % 3);
          for (int level = 0; level < 6; level++) {
            SimTransaction tx = clients.get(level % 3).strong();
            for (String id : List.of(stage.left, stage.right)) {
              assertThat(tx.number(id, "level")).isEqualTo(level);
              tx.set(id, Map.of("level", level + 1));
            }
            tx.commit();
            clients.get(level % 3).fork("fork" + level);
          }
        });
  }

  @Test
  void callsGoTheDirectWayAgainOnceTheLinkIsMended() {
    Stage.play(
        stage -> {
          breakLink(stage, 0, 2);
          stage.via(2).write(tx -> tx.set(stage.left, Map.of("level", 1)));
          stage.world.network().heal();
          stage.world.sleep(2000);
          AtomicInteger direct = new AtomicInteger();
          String gateway = stage.node(2).address();
          stage
              .world
              .network()
              .tap(
                  (from, to, frame) -> {
                    direct.addAndGet(
                        from.equals(gateway) && Frames.calls(frame, ShardCalls.COMMIT) ? 1 : 0);
                    return 0;
                  });
          stage.via(2).write(tx -> tx.set(stage.left, Map.of("level", 2)));

          assertThat(direct).hasValue(1);
        });
  }

  private static void breakLink(Stage stage, int one, int other) {
    stage
        .world
        .network()
        .partition(List.of(stage.node(one).address()), List.of(stage.node(other).address()));
  }
}
