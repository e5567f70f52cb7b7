package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Outages in which the nodes that run lack a fact that only a silent one has. */
class UnheardOutagesTest {
  @Test
  @KnownIssue(
      cause = "only the silent shard knows whether the commit was acknowledged",
      failsWith = "the read's error")
  void aCommitThatLostItsGatewayAndOneShardLocksNothingElsewhere() {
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
              .as("the read's error")
              .isNull();
        });
  }

  @Test
  @KnownIssue(
      cause = "no clock and no message shows the suspension",
      failsWith = "the snapshot's age")
  void aClientThatWasSuspendedWithItsNodeIsToldTheTrueAge() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode node = cluster.node(2);
          world.sleep(5000);
          SimBranch reader = cluster.client(node).branch("main");
          reader.weak().get("root");
          reader.weak().heardLate(60_000);
          cluster.isolate(List.of(node));
          Promise<Done> resumed =
              world.start(() -> Objects.requireNonNull(node.host().process()).suspend(60_000));
          world.sleep(5000);
          cluster
              .client(cluster.node(0))
              .branch("main")
              .write(tx -> tx.create("missed", "T", Map.of()));
          node.host().setClockError(-60_000);
          resumed.await();
          SimTransaction read = reader.weak();
          read.get("root");
          assertThat(read.snapshotAgeMillis()).as("the snapshot's age").isGreaterThan(40_000);
        });
  }
}
