package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;

import java.util.List;
import org.branchgraph.api.Begin;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** A mirror moves in the catalog, so a weak read of it is as old as its node's copy. */
class MirrorFreshnessTest {
  private static void syncPast(Pair pair, SimNode node) {
    pair.source.populate("main", "new", 1);
    SimNode[] others =
        pair.target.cluster.nodes().stream()
            .filter(each -> !each.equals(node))
            .toArray(SimNode[]::new);
    pair.pump.sync(
        pair.target.cluster.client(others).remote(), "", List.of("main"), 100, moved -> {});
  }

  @Test
  void aNodeThatIsCutOffRefersTheClientOrTellsTheAge() {
    Pair.play(
        3,
        pair -> {
          pair.sync(100, "main");
          SimNode node = pair.target.cluster.bystander();
          SimBranch mirror = pair.target.cluster.client(node).branch("origin/main");
          assertThat(mirror.weak().get("new0")).isNull();
          pair.world.sleep(2000);
          pair.target.cluster.isolate(List.of(node));
          syncPast(pair, node);
          pair.world.sleep(20_000);

          SimTransaction choosy = mirror.begin(Begin.newBuilder().setFreshOnly(true));
          assertThat(ClientError.codeOf(() -> choosy.get("new0"))).isEqualTo(UNAVAILABLE);
          SimTransaction tied = mirror.weak();
          assertThat(tied.get("new0")).isNull();
          assertThat(tied.snapshotAgeMillis()).isBetween(20_000L, 60_000L);

          SimTransaction newcomers = pair.target.cluster.client(node).branch(mirror).weak();
          assertThat(newcomers.get("new0")).isNull();
          assertThat(newcomers.snapshotAgeMillis()).isEqualTo(Integer.MAX_VALUE);
        });
  }

  @Test
  void aNodeThatIsOnlyBehindWaitsForTheCatalog() {
    Pair.play(
        3,
        pair -> {
          pair.sync(100, "main");
          SimNode node = pair.target.cluster.bystander();
          SimBranch mirror = pair.target.cluster.client(node).branch("origin/main");
          Runnable feed = pair.target.cluster.starveOfCatalog(node);
          pair.world.sleep(4000);
          syncPast(pair, node);
          pair.world.sleep(6000);

          pair.world.lane().schedule(1000, feed);
          assertThat(mirror.weak().get("new0")).isNotNull();
        });
  }
}
