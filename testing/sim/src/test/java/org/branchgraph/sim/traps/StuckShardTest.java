package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.OUTCOME_UNKNOWN;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;
import static org.branchgraph.core.shard.ShardCalls.COORDINATES;
import static org.branchgraph.core.shard.ShardCalls.DECIDE;
import static org.branchgraph.core.shard.ShardCalls.REFUSE;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork.Tap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard without a majority holds back only the commits and reads that need it. */
class StuckShardTest {
  private static final int SHARDS = 40;
  private static final long LAG_MILLIS_MAX = 5000;

  @ParameterizedTest
  @ValueSource(ints = {0, SHARDS / 2, SHARDS - 1})
  void linksThatWereOnTheirWayToItLockNothingElsewhere(int stuck) {
    Seeds.run(
        2,
        world -> {
          WideStage stage = new WideStage(world, SHARDS);
          stage.main.write(tx -> stage.setAll(tx, 1));
          stage.freeze(stuck);
          List<Promise<Done>> refused = new ArrayList<>();
          for (String gauge : stage.gaugesBut(stuck)) {
            SimTransaction tx = stage.main.weak();
            tx.link(gauge, "feeds", stage.gauge(stuck));
            refused.add(world.start(() -> assertThat(codeOf(tx::commit)).isEqualTo(UNAVAILABLE)));
          }
          world.sleep(LAG_MILLIS_MAX);

          SimBranch hasty = stage.elsewhere(500);
          for (String gauge : stage.gaugesBut(stuck)) {
            assertThat(hasty.weak().linksFrom(gauge)).isEmpty();
            assertThat(hasty.strong().linksFrom(gauge)).isEmpty();
          }
          Promise.awaitAll(refused);
          stage.cluster.replication().releaseAll();
          assertThat(stage.main.<Integer>read(tx -> tx.linksTo(stage.gauge(stuck)).size()))
              .isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, SHARDS / 2, SHARDS - 1})
  void aCommitOnAllShardsIsRefusedAndLetsTheOthersGo(int stuck) {
    Seeds.run(
        2,
        world -> {
          WideStage stage = new WideStage(world, SHARDS);
          SimTransaction wide = stage.main.strong();
          wide.scan();
          stage.setAll(wide, 1);
          stage.freeze(stuck);
          Promise<Done> refused =
              world.start(() -> assertThat(codeOf(wide::commit)).isEqualTo(UNAVAILABLE));
          world.sleep(LAG_MILLIS_MAX);

          SimBranch hasty = stage.elsewhere(500);
          stage.gaugesBut(stuck).forEach(gauge -> WideStage.setLevel(hasty, gauge, 2));
          refused.await();
          stage.cluster.replication().releaseAll();
          assertThat(stage.main.<Long>read(tx -> tx.number(stage.gauge(stuck), "level"))).isZero();
        });
  }

  @Test
  void aWriteThatMeetsAnUndecidedOneWaitsOnlyForThat() {
    Seeds.run(
        4,
        world -> {
          WideStage stage = new WideStage(world, 3);
          stage.freeze(2);
          world.sleep(3000);
          world.network().tap((from, to, frame) -> Frames.calls(frame, DECIDE) ? 50 : 0);
          SimTransaction both = stage.main.weak();
          stage.gaugesBut(2).forEach(gauge -> both.set(gauge, Map.of("level", 1)));
          long first = both.commit();

          long began = world.millis();
          assertThat(WideStage.setLevel(stage.main, stage.gauge(0), 2)).isGreaterThan(first);
          assertThat(world.millis() - began).isLessThan(250);
        });
  }

  @Test
  void aPrepareThatRecoveryHasCountedIsNotWithdrawn() {
    Stage.play(
        stage -> {
          SimTransaction both = stage.via(2).strong();
          for (String id : List.of(stage.left, stage.right)) {
            both.set(id, Map.of("level", both.number(id, "level") + 1));
          }
          // The right shard recovers and commits, and neither the left nor the gateway hears of it.
          List<Runnable> faults =
              List.of(
                  deafen(stage),
                  stage.drop(1, DECIDE, stage.leftShard),
                  stage.drop(0, REFUSE, stage.rightShard));
          assertThat(codeOf(both::commit)).isEqualTo(OUTCOME_UNKNOWN);
          assertThat(stage.via(1).strong().number(stage.right, "level")).isEqualTo(1);

          faults.forEach(Runnable::run);
          assertThat(stage.level(stage.left)).isEqualTo(1);
          assertThat(both.resolve()).isPositive();
        });
  }

  @Test
  void aWithdrawalThatRacesWithRecoveryLeavesAllOrNothing() {
    Stage.play(
        stage -> {
          Set<Boolean> outcomes = new HashSet<>();
          for (long timeout = 720; timeout < 2800; timeout += 50) {
            SimTransaction both =
                stage
                    .cluster
                    .client(stage.node(2))
                    .withTimeout(timeout)
                    .branch(stage.main)
                    .strong();
            long before = both.number(stage.left, "level");
            assertThat(both.number(stage.right, "level")).isEqualTo(before);
            List.of(stage.left, stage.right)
                .forEach(id -> both.set(id, Map.of("level", before + 1)));
            Runnable cure = deafen(stage);
            codeOf(both::commit);
            cure.run();

            boolean committed = both.resolve() != 0;
            outcomes.add(committed);
            assertThat(List.of(stage.level(stage.left), stage.level(stage.right)))
                .containsOnly(committed ? before + 1 : before);
          }
          assertThat(outcomes).containsExactlyInAnyOrder(true, false);
        });
  }

  /** Node 2 hears neither the right shard's answers, nor that anybody wants to recover. */
  private static Runnable deafen(Stage stage) {
    return stage
        .world
        .network()
        .tap(
            (from, to, frame) -> {
              boolean ofRight = !Frames.isRequest(frame) && Frames.slot(frame) == stage.rightShard;
              boolean lost = ofRight || Frames.calls(frame, COORDINATES);
              return lost && to.equals(stage.node(2).address()) ? Tap.DROP : 0;
            });
  }

  /** Only the frozen shard knows whether the gateway can have answered its client. */
  @Test
  void aCommitWhoseGatewayDiedTooHoldsBackOnlyItsOwnRecordsAndStatusSaysSo() {
    Seeds.run(
        2,
        world -> {
          WideStage stage = new WideStage(world, 3);
          stage.main.write(tx -> stage.setAll(tx, 1));
          world.sleep(300);
          stage.freeze(2);
          SimTransaction link = stage.main.weak();
          link.link(stage.gauge(0), "feeds", stage.gauge(2));
          world.start(() -> codeOf(link::commit));
          world.sleep(100);
          stage.gateway.crash();
          world.sleep(30_000);

          WideStage.setLevel(stage.elsewhere(500), stage.gauge(0), 2);
          world.sleep(100);
          assertThat(stage.elsewhere(500).weak().number(stage.gauge(0), "level")).isEqualTo(2);
          assertThat(codeOf(() -> stage.elsewhere(500).strong().linksFrom(stage.gauge(0))))
              .isEqualTo(UNAVAILABLE);
          ClusterStatus status = stage.cluster.status();
          List<Integer> lagging =
              status.getShardsList().stream()
                  .filter(shard -> shard.getLagMillis() > LAG_MILLIS_MAX)
                  .map(ShardStatus::getId)
                  .toList();
          assertThat(lagging).containsExactly(stage.shard(2));
          assertThat(status.getProblemsList())
              .anyMatch(each -> each.contains("undecided") && each.endsWith(stage.shard(0) + "."));
        });
  }
}
