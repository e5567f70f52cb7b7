package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Tag;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

class DeletedMirrorTagTest {
  @Test
  void aTransactionThatIsOpenAtItOutlastsTheNextSync() {
    Pair.play(
        1,
        SimSpec.of(1).withRetention(10_000),
        pair -> {
          Site site = pair.target;
          pair.source.populate("main", "first", 1);
          pair.sync(0, "main");
          long stamp = site.branch("origin/main").latestStamp();
          site.tag("origin/main", "first", stamp);
          pair.source.remove("main", "first0");
          pair.sync(0, "main");
          site.age();
          SimTransaction reader = site.branch("origin/main").begin(Begin.newBuilder().setAt(stamp));
          assertThat(reader.scan()).hasSize(2);

          site.client.call(
              BranchesGrpc.getDeleteTagMethod(),
              Tag.newBuilder().setBranch("origin/main").setName("first").build());
          pair.source.populate("main", "last", 1);
          pair.sync(0, "main");

          assertThat(reader.scan()).map(Entity::getId).containsExactlyInAnyOrder("root", "first0");
        });
  }
}
