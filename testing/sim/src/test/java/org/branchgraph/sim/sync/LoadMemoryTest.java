package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.sync.LoadByFilesTest.begin;
import static org.branchgraph.sim.sync.LoadByFilesTest.commit;
import static org.branchgraph.sim.sync.LoadByFilesTest.committed;
import static org.branchgraph.sim.sync.LoadByFilesTest.send;

import java.util.List;
import org.branchgraph.api.Entity;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

class LoadMemoryTest {
  @Test
  void callWithMoreRowsThanTheHeapHoldsIsTakenInBatches() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withShards(1, 1));
          long heapBytes = 16 << 20;
          site.cluster.node(0).crash();
          site.cluster.node(0).setHeapBytes(heapBytes);
          site.cluster.node(0).start();
          LoadSpool rows = new LoadSpool(new LoadSpool.InMemory());
          for (int i = 0; i < 30_000; i++) {
            rows.add(Entity.newBuilder().setId("e" + i).setKept(true).build());
          }
          BulkLoad load = begin(site);

          send(site, load, rows);

          committed(commit(load, List.of(rows)));
          assertThat(site.inspector.digests(List.of("main"), 0).get("main").entities())
              .isEqualTo(30_001);
        });
  }
}
