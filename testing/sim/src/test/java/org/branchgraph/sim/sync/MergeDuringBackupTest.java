package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.Merger;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.Frames;
import org.junit.jupiter.api.Test;

/** A backup holds nothing from after its stamp, for which no timeline would vouch. */
class MergeDuringBackupTest {
  @Test
  void theChainRestoresAlthoughTheClusterHasRestartedSince() {
    Site.play(
        3,
        home -> {
          long base = home.populate("main", "r", 10);
          home.branch("main").fork("target");
          SimNode slow = home.cluster.bystander();
          Runnable hurry =
              home.world
                  .network()
                  .tap(
                      (from, to, frame) ->
                          from.equals(slow.address()) && Frames.isRequest(frame) ? 300 : 0);
          Pump pump = new Pump(home.cluster.client(slow).remote(), home.workers);
          List<ByteString> chunks = new ArrayList<>();
          Promise<Manifest> full = home.world.lane().spawn(() -> backUp(pump, 0, chunks));
          home.world.sleep(1000);
          var other = home.cluster.client(home.cluster.leaderOf(0));
          other.branch("main").forkAt("late", base);
          while (!full.isDone()) {
            mergeAChange(home, other);
          }
          hurry.run();
          mergeAChange(home, other);
          home.restartWithClockError(0);
          Manifest incremental = backUp(pump, full.await().getStamp(), chunks);

          Site heir = new Site(home.world, home.cluster.spec().named("heir"));
          heir.restore(chunks, List.of(full.await(), incremental));

          assertThat(heir.graph("late")).isEqualTo(home.graph("late"));
          assertThat(heir.graph("target")).isEqualTo(home.graph("target"));
        });
  }

  private static void mergeAChange(Site home, SimClient client) {
    long number = home.world.random().nextLong();
    client.branch("late").write(tx -> tx.set("r0", Map.of("flow", number)));
    var merge =
        MergeRequest.newBuilder().setSource("late").setTarget("target").setRequestId(number);
    Merger.merge(client.remote(), merge.build(), progress -> {});
  }

  private static Manifest backUp(Pump pump, long since, List<ByteString> chunks) {
    return pump.backup(List.of("*"), since, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()))
        .manifest();
  }
}
