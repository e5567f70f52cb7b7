package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that is put back from a cold copy gives a new fork the id of one that it has lost. */
class ReusedBranchIdsTest {
  private static final SimSpec SPEC = SimSpec.of(1).withShards(1, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void studyOfTheLostForkIsMergedIntoTheNewOneFromWhereTheyParted(boolean ofAnOldStamp) {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site home = pair.source;
          long early = prepare(home);
          long later = home.populate("main", "later", 1);
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          int id = loseAFork(pair, early);
          pair.target.branch("origin/wet").fork("rescue");
          putBack.run();
          forkWithId(home, id, ofAnOldStamp ? later : 0);

          new Pump(pair.target.client.remote(), pair.target.workers)
              .sync(home.client.remote(), "", List.of("rescue"), 0, moved -> {});
          new Merges(home).merge("origin/rescue", "wet");

          assertThat(home.graph("wet").entities())
              .containsOnlyKeys("root", "r0", "later0", "lost0");
        });
  }

  @Test
  void filesOfANewForkThatIsTheSameButForItsCommitsReplaceTheMirrorOnlyWhenTold() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site home = pair.source;
          long early = prepare(home);
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          int id = loseAFork(pair, early);
          putBack.run();
          forkWithId(home, id, early);
          home.populate("wet", "new", 1);

          assertThatThrownBy(() -> pair.apply(pair.export(0, 0, "wet").chunks()))
              .hasMessageContaining("--take-over");
          Pump told = new Pump(home.client.remote(), home.workers, true);
          assertThat(pair.apply(Pair.export(told, 0, 0, "wet").chunks())).isEmpty();
          pair.assertMirrored("wet");
        });
  }

  /** Has ids drawn from a narrow window, as on a cluster with enough shards. Returns a stamp. */
  private static long prepare(Site home) {
    home.changeCatalog(
        update ->
            update
                .rows(CatalogTable.SHARDS, "")
                .forEach(
                    (key, shard) ->
                        update.put(
                            CatalogTable.SHARDS, key, shard.toBuilder().setIdsFrom(1).build())));
    return home.populate("main", "r", 1);
  }

  private static int loseAFork(Pair pair, long stamp) {
    int id = pair.source.branch("main").forkAt("wet", stamp).id();
    pair.source.populate("wet", "lost", 1);
    pair.apply(pair.export(0, 0, "wet").chunks());
    return id;
  }

  /** A deleted fork keeps its id for a while, so each try draws another. */
  private static void forkWithId(Site home, int id, long stamp) {
    while (home.branch("main").forkAt("wet", stamp).id() != id) {
      home.client.deleteBranch("wet");
    }
  }
}
