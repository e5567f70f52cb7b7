package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.FindStampRequest;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Reads at a time of day, while leaders change and clocks jump. */
class TimeOfDayTest {
  private static final long CLOCK_ERROR_MILLIS = 5;

  /** While the cluster's clock drifts towards the wall clocks, a time is good to this much. */
  private static final long DRIFT_ERROR_MILLIS = 50;

  private record Past(Instant time, Map<String, Long> levels) {}

  @Test
  void aTimeHoldsExactlyTheCommitsMadeBeforeIt() {
    Stage.play(
        stage -> {
          Map<String, Long> levels = new HashMap<>(Map.of(stage.left, 0L, stage.right, 0L));
          List<Past> pasts = new ArrayList<>();
          int splitRound = stage.world.random().nextInt(30);
          for (long level = 1; level <= 30; level++) {
            if (level == splitRound) {
              stage.splitOff(stage.left);
            } else if (stage.world.chance(0.2)) {
              unsettle(stage);
            }
            List<String> ids =
                stage.world.pick(
                    List.of(
                        List.of(stage.left),
                        List.of(stage.right),
                        List.of(stage.left, stage.right)));
            Map<String, Long> props = Map.of("level", level);
            stage.main.write(tx -> ids.forEach(id -> tx.set(id, props)));
            ids.forEach(id -> levels.put(id, props.get("level")));
            Past past = new Past(pause(stage), Map.copyOf(levels));
            pasts.add(past);
            if (stage.world.chance(0.3)) {
              check(stage, stage.main, past);
            }
          }
          SimBranch fork = stage.main.fork("later");
          pasts.forEach(past -> check(stage, stage.world.chance(0.5) ? fork : stage.main, past));
        });
  }

  @Test
  void aTimeThatNoStampStandsForIsRefused() {
    Stage.play(
        stage -> {
          long now = stage.cluster.status().getNow();
          long ahead = stage.commitAbove(now + 1500 * Stamps.MILLISECOND, stage.left, 1);
          Instant between = pause(stage);
          stage.world.sleep(100);
          SimTransaction later = stage.via(1).weak();
          later.set(stage.right, Map.of("level", 2));
          assertThat(later.commit()).isLessThan(ahead);
          assertThatThrownBy(() -> stampAt(stage, stage.main, between))
              .hasMessageContaining("no stamp holds just the commits");
        });
  }

  @Test
  void aTimeNearAJumpOfTheWallClocksIsRightOrRefused() {
    Stage.play(
        stage -> {
          long jump = stage.world.pick(List.of(300L, 800L, 5000L, 3_600_000L, -3_600_000L));
          int jumpRound = 50 + stage.world.random().nextInt(10);
          List<Past> pasts = new ArrayList<>();
          for (long level = 1; level <= 200; level++) {
            Map<String, Long> props = Map.of("level", level);
            stage.main.write(tx -> tx.set(stage.left, props));
            if (level == jumpRound) {
              stage.cluster.nodes().forEach(node -> node.host().setClockError(jump));
            }
            stage.world.sleep(DRIFT_ERROR_MILLIS + stage.world.pick(List.of(0, 1100)));
            Instant time = pause(stage);
            // A time that the clocks show twice means the later one.
            if (jump > 0 || level >= jumpRound) {
              pasts.add(new Past(time, Map.of(stage.left, level)));
            }
            stage.world.sleep(DRIFT_ERROR_MILLIS);
          }
          for (Past past : pasts) {
            assertThat(ClientError.codeOf(() -> check(stage, stage.main, past)))
                .isIn(null, ErrorCode.INVALID_ARGUMENT);
          }
          check(stage, stage.main, pasts.getLast());
          if (jump > 0) {
            check(stage, stage.main, pasts.getFirst());
          }
        });
  }

  private static void unsettle(Stage stage) {
    if (stage.world.chance(0.2)) {
      stage.cluster.nodes().forEach(node -> node.crash());
      stage.cluster.nodes().forEach(node -> node.start());
      stage.cluster.awaitHealthy();
    } else {
      int shard = stage.world.pick(List.of(stage.leftShard, stage.rightShard));
      stage.cluster.replication().usurp(shard, stage.world.pick(stage.cluster.nodes()).address());
    }
  }

  /** Returns a time within the pause. */
  private static Instant pause(Stage stage) {
    stage.world.sleep(CLOCK_ERROR_MILLIS);
    Instant time = Instant.ofEpochMilli(stage.node(0).host().wallMicros() / 1000);
    stage.world.sleep(CLOCK_ERROR_MILLIS + stage.world.random().nextLong(300));
    return time;
  }

  private static void check(Stage stage, SimBranch branch, Past past) {
    SimTransaction tx = branch.at(stampAt(stage, branch, past.time()));
    past.levels().forEach((id, level) -> assertThat(tx.number(id, "level")).isEqualTo(level));
    tx.rollback();
  }

  private static long stampAt(Stage stage, SimBranch branch, Instant time) {
    FindStampRequest request =
        FindStampRequest.newBuilder()
            .setBranch(branch.info().getName())
            .setWhen(time.toString())
            .build();
    return stage.cluster.client().call(BranchesGrpc.getFindStampMethod(), request).getStamp();
  }
}
