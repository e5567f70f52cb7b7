package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Outages in which the nodes that run lack a fact that only a silent one has. */
class UnheardOutagesTest {
  @Test
  void aCommitThatLostItsGatewayAndOneShardKeepsItsLocksUntilThatShardReturns() {
    Seeds.run(
        1,
        world -> {
          WideStage stage = new WideStage(world, 3);
          stage.main.write(tx -> stage.setAll(tx, 1));
          world.sleep(300);
          stage.freeze(2);
          SimTransaction wide = stage.main.weak();
          stage.setAll(wide, 2);
          world.start(() -> codeOf(wide::commit));
          world.sleep(100);
          stage.gateway.crash();
          SimBranch patient = stage.elsewhere(60_000);
          assertThat(codeOf(() -> patient.strong().get(stage.gauge(0))))
              .isEqualTo(ErrorCode.UNAVAILABLE);

          stage.cluster.replication().releaseAll();
          SimTransaction read = patient.strong();
          assertThat(IntStream.range(0, 3).mapToObj(i -> read.get(stage.gauge(i))))
              .extracting(gauge -> Objects.requireNonNull(gauge).getPropsList())
              .containsOnly(Objects.requireNonNull(read.get(stage.gauge(0))).getPropsList());
        });
  }

  @Test
  @KnownIssue(
      cause = "the commit's stamp may come from the lost shard, so its reads must stay unchanged",
      failsWith = "a write of what that commit only read")
  void itKeepsNoLockOnWhatItOnlyRead() {
    Seeds.run(
        1,
        world -> {
          WideStage stage = new WideStage(world, 3);
          SimTransaction wide = stage.main.strong();
          wide.get(stage.gauge(0));
          stage.gaugesBut(0).forEach(id -> wide.set(id, Map.of("level", 2L)));
          stage.freeze(2);
          world.start(() -> codeOf(wide::commit));
          world.sleep(100);
          stage.gateway.crash();

          assertThat(codeOf(() -> WideStage.setLevel(stage.elsewhere(10_000), stage.gauge(0), 1)))
              .as("a write of what that commit only read")
              .isNull();
        });
  }
}
