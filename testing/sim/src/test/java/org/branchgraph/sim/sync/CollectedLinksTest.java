package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.model.Graph.Arc;
import org.junit.jupiter.api.Test;

/** A scenario removes one link of a dam and adds another, and then collects the dam. */
class CollectedLinksTest {
  @Test
  void bothChangesMergeFromACopyThatGotThemTogetherWithTheSweep() {
    Pair.play(
        2,
        SimSpec.of(1).withRetention(3000),
        pair -> {
          Merges home = new Merges(pair.source);
          pair.source.branch("main").fork("wet");
          home.draw("wet", "root>dam>turbine", "root>turbine", "root>lake");
          home.merge("wet", "main");
          pair.sync(0, "*");
          relinkAndCollect(home);
          pair.sync(0, "*");
          pair.target.branch("origin/main").fork("study");
          assertMergeRelinks(new Merges(pair.target), "origin/wet", "study");
          assertMergeRelinks(new Merges(pair.source.restoredAs("heir")), "wet", "main");
        });
  }

  @Test
  void soTheyDoBetweenTwoMergesAndThroughAThirdBranch() {
    Seeds.run(
        2,
        world -> {
          Merges merges = new Merges(new Site(world, SimSpec.of(1).withRetention(3000)));
          Stream.of("wet", "review").forEach(merges.site().branch("main")::fork);
          merges.draw("wet", "root>dam>turbine", "root>turbine", "root>lake");
          Stream.of("main", "review").forEach(target -> merges.merge("wet", target));
          relinkAndCollect(merges);
          assertMergeRelinks(merges, "wet", "main");
          assertMergeRelinks(merges, "main", "review");
        });
  }

  private static void relinkAndCollect(Merges merges) {
    merges.cut("wet", "dam", "turbine");
    merges.draw("wet", "dam>lake");
    merges.cut("wet", "root", "dam");
    merges.site().age();
    assertThat(merges.site().graph("wet").entities()).doesNotContainKey("dam");
  }

  private static void assertMergeRelinks(Merges merges, String source, String target) {
    merges.draw(target, "root>valley>dam");
    assertThat(merges.merge(source, target).getConflictsList()).isEmpty();
    assertThat(merges.site().graph(target).arcsAt("dam", false, "to"))
        .map(Arc::target)
        .containsExactly("lake");
  }
}
