package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** Mirrors are pruned but never swept. Both clusters collect by themselves while time passes. */
class MirrorCollectionTest {
  private static final SimSpec SPEC = SimSpec.of(3).withRetention(3000);
  private static final long A_FEW_PASSES_MILLIS = 50_000;

  @Test
  void garbageLeavesAMirrorOnlyBySync() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.client.branch("main").write(tx -> tx.create("garbage", "T", Map.of()));
          pair.sync(100, "main");
          pair.world.sleep(A_FEW_PASSES_MILLIS);
          SimBranch mirror = pair.target.client.branch("origin/main");
          assertThat(mirror.<Boolean>read(tx -> tx.get("garbage") != null)).isTrue();
          pair.sync(100, "main");
          assertThat(mirror.<Boolean>read(tx -> tx.get("garbage") != null)).isFalse();
          pair.assertMirrored("main");
        });
  }

  @Test
  void pruningUnderAStalledRunKeepsThePublishedStampAndLaterFreesIt() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          SimBranch main = pair.source.client.branch("main");
          main.write(
              tx -> {
                for (int i = 0; i < 20; i++) {
                  tx.create("e" + i, "T", Map.of());
                  tx.link("root", "has", "e" + i);
                }
              });
          for (long round = 0; round < 5; round++) {
            setAll(main, round);
            pair.sync(100, "main");
            pair.world.sleep(10_000);
          }
          Object published = pair.target.graph("origin/main");
          setAll(main, 5);
          pair.syncAndDie(2, 3, "main");
          pair.world.sleep(A_FEW_PASSES_MILLIS);
          assertThat((Object) pair.target.graph("origin/main")).isEqualTo(published);
          pair.sync(100, "main");
          pair.assertMirrored("main");
          pair.world.await("pruning", 60_000, () -> propVersions(pair.target) <= 2 * 20);
        });
  }

  private static void setAll(SimBranch branch, long value) {
    branch.write(
        tx -> {
          for (int i = 0; i < 20; i++) {
            tx.set("e" + i, Map.of("n", value));
          }
        });
  }

  private static int propVersions(Site site) {
    int count = 0;
    KeyRange all = KeyRange.ofPositions(Column.GRAPH, 0, Long.MAX_VALUE);
    try (Cursor cursor = site.cluster.node(0).host().store().scan(all)) {
      for (; cursor.valid(); cursor.next()) {
        count += Keys.part(Keys.recordKey(cursor.key())) == Part.PROP ? 1 : 0;
      }
    }
    return count;
  }
}
