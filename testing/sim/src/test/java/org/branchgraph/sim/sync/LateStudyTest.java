package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** A study adopts a dam that home has collected, from a base that only the partner still has. */
class LateStudyTest {
  @Test
  void studyOfASupersededSnapshotBringsTheDamBack() {
    play(
        two -> {
          long first = two.send("main");
          two.abandonDam();
          two.send("main");
          two.home.age();
          two.lab.branch("basin/main").forkAt("study", first);

          two.assertDamComesBackWithBothSidesChanges();
        });
  }

  @Test
  void studyOfADeletedScenarioBringsTheDamBack() {
    play(
        two -> {
          two.home.branch("main").fork("wet");
          two.send("wet");
          two.lab.branch("basin/wet").fork("study");
          two.home.client.deleteBranch("wet");
          two.abandonDam();
          two.send("main");
          two.home.age();

          two.assertDamComesBackWithBothSidesChanges();
        });
  }

  @Test
  void remainsGoOnceThePartnerHasDroppedTheSnapshot() {
    play(
        two -> {
          two.send("main");
          two.abandonDam();
          two.send("main");
          two.home.age();
          assertThat(two.home.hasRemainsOf("dam")).isTrue();

          two.lab.age();
          two.send("main");
          two.home.age();
          assertThat(two.home.hasRemainsOf("dam")).isFalse();
        });
  }

  @Test
  void studyOfAForgottenPartnerBlamesNobodyAndCanBringBackAllThatTheDamLeadsTo() {
    play(
        two -> {
          two.send("main");
          two.lab.branch("basin/main").fork("study");
          two.send("main");
          two.home.forgetPartners();
          two.abandonDam();
          two.adoptDam();

          for (Side prefer : List.of(Side.NEITHER, Side.SOURCE)) {
            assertThat(two.merges.merge("lab/study", "main", prefer).getConflictsList())
                .extracting(MergeConflict::getId, MergeConflict::getTarget)
                .containsExactly(tuple("dam", "deleted or collected"));
          }
          assertThat(two.home.graph("main")).isEqualTo(two.lab.graph("study"));
          two.home.assertSound();
        });
  }

  private static void play(Consumer<TwoSites> script) {
    Seeds.run(2, world -> script.accept(new TwoSites(world)));
  }

  private static final class TwoSites {
    final Site home;
    final Site lab;
    final Merges merges;

    TwoSites(World world) {
      home = new Site(world, SimSpec.of(1).withRetention(3000).named("home"));
      lab = new Site(world, SimSpec.of(1).withRetention(30_000).named("lab"));
      merges = new Merges(home);
      merges.draw("main", "root>dam>turbine>grid>turbine", "root>sea", "grid>sea");
    }

    /** Returns the stamp that was sent. */
    long send(String branch) {
      return sync(home, branch, lab, "basin");
    }

    void abandonDam() {
      home.branch("main").write(tx -> tx.set("turbine", Map.of("power", 9)));
      merges.cut("main", "root", "dam");
      home.age();
      home.age();
      assertThat(home.graph("main").entities()).containsOnlyKeys("root", "sea");
    }

    void adoptDam() {
      new Merges(lab).draw("study", "root>valley>dam");
      new Merges(lab).cut("study", "root", "dam");
      sync(lab, "study", home, "lab");
    }

    void assertDamComesBackWithBothSidesChanges() {
      adoptDam();
      MergeResult result = merges.merge("lab/study", "main");
      assertThat(result.getConflictsList()).isEmpty();
      assertThat(home.graph("main").live()).isEqualTo(lab.graph("study").live());
      assertThat(home.branch("main").strong().number("turbine", "power")).isEqualTo(9);
      home.assertSound();
    }

    private static long sync(Site from, String branch, Site to, String as) {
      return new Pump(from.client.remote(), from.workers)
          .sync(to.client.remote(), as, List.of(branch), 0, moved -> {})
          .branches()
          .getFirst()
          .getSnapshot()
          .getStamp();
    }
  }
}
