package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two snapshots with only a sweep between them are one base. */
class SweepsAreNoCommitsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondSweepOfAnIdMakesNoSecondBase(boolean pruned) {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(3000));
          Merges merges = new Merges(site);
          site.populate("main", "r", 1);
          ByteString content = ByteString.copyFromUtf8("plan");
          site.branch("main").write(tx -> tx.create("dam", "Dam", Map.of(), content));
          site.tag("main", "keeps-the-remains", 0);
          awaitSweep(site);
          site.branch("main").write(tx -> tx.create("dam", "Dam", Map.of()));
          site.branch("main").fork("wet");
          site.branch("wet").write(tx -> tx.set("r0", Map.of("flow", 7)));
          awaitSweep(site);
          site.branch("main").fork("a");
          site.branch("main").fork("b");
          merges.merge("wet", "a");
          merges.merge("wet", "b");
          site.branch("a").write(tx -> tx.set("r0", Map.of("flow", 8)));
          if (pruned) {
            site.age();
          }

          assertThat(merges.merge("a", "b").getConflictsList()).isEmpty();
          assertThat(site.branch("b").strong().number("r0", "flow")).isEqualTo(8);
        });
  }

  private static void awaitSweep(Site site) {
    while (site.graph("main").entities().containsKey("dam")) {
      site.world.sleep(500);
      site.client.collect(false);
    }
  }
}
