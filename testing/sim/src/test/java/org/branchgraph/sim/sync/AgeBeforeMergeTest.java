package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** While a large merge is written, the stamp before it is the present. Afterwards it is not. */
class AgeBeforeMergeTest {
  @Test
  void aCutOffNodeDoesNotTakeThatStampForThePresent() {
    Seeds.run(
        12,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 1));
          SimClient client = cluster.client(cluster.node(0));
          SimBranch main = client.branch("main");
          main.fork("wet")
              .write(
                  tx -> {
                    for (int i = 0; i < 100; i++) {
                      tx.create("g" + i, "Gauge", Map.of());
                      tx.keep("g" + i);
                    }
                  });
          SimNode cutOff = cluster.node(2);
          SimTransaction read = cluster.client(cutOff).branch(main).weak();
          var merge =
              MergeRequest.newBuilder()
                  .setSource("wet")
                  .setTarget("main")
                  .setPieceRecords(5)
                  .setRequestId(1)
                  .build();
          world.start(() -> client.call(MergesGrpc.getMergeMethod(), merge));
          while (requireNonNull(cutOff.gateway().catalog().view().branch(main.id()))
                  .getReadableUntil()
              == 0) {
            world.sleep(1);
          }
          cluster.isolate(List.of(cutOff));
          main.write(tx -> tx.set("root", Map.of("level", 1)));
          world.sleep(300);

          if (ClientError.codeOf(() -> read.get("root")) == null) {
            assertThat(read.snapshotAgeMillis()).isGreaterThanOrEqualTo(300);
          }
        });
  }
}
