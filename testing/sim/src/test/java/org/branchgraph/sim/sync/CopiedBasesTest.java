package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.sync.History.play;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A base that is a copy from another cluster serves as the original would. */
class CopiedBasesTest {
  @Test
  void garbageThatOnlyTheCopyOfOneOfTwoBasesRemembersMakesNoConflict() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "wet");
          lab.fork("basin/main", "dry");
          lab.set("wet", "r0", 7);
          lab.set("dry", "r1", 7);
          collectScrap(lab.site, "dry");
          for (String study : List.of("dry", "wet")) {
            lab.sync(study, home, "lab");
            home.merge("lab/" + study, "main");
          }
          lab.age();
          lab.merge("dry", "wet");
          lab.sync("wet", home, "lab");

          home.merge("lab/wet", "main");
        });
  }

  @Test
  void garbageOfMainThatOnlyItsMirrorRemembersMakesNoConflict() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          lab.fork("basin/main", "other");
          lab.set("other", "r1", 7);
          collectScrap(home.site, "main");
          home.sync("main", lab, "basin");
          lab.merge("basin/main", "study");
          lab.merge("other", "study");
          home.age();
          lab.sync("other", home, "lab");
          home.merge("main", "wet");
          home.merge("lab/other", "wet");
          home.sync("wet", lab, "basin");

          lab.merge("basin/wet", "study");
        });
  }

  @Test
  void garbageThatMainHasSentKeepsItsRemainsOnlyWhileThePartnerHasAnOlderStudy() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          collectScrap(home.site, "main");
          home.sync("main", lab, "basin");
          home.age();
          assertThat(home.site.hasRemainsOf("scrap")).isTrue();

          lab.delete("study");
          lab.age();
          assertThat(lab.storedBranches()).isEqualTo(2);
          home.sync("main", lab, "basin");
          home.age();
          assertThat(home.site.hasRemainsOf("scrap")).isFalse();
        });
  }

  @Test
  void deletionIsNotDoubtedForAStampThatTheSideNeverInherited() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.set("main", "gauge", 1);
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          lab.fork("basin/main", "variant");
          home.set("main", "r0", 7);
          home.fork("main", "wet");
          home.set("wet", "r1", 7);
          home.set("main", "r0", 8);
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "later");
          home.backUp();
          History heir = home.restored("heir");
          heir.sync("main", lab, "basin");
          heir.sync("wet", lab, "basin");
          lab.merge("basin/wet", "study");
          lab.merge("basin/wet", "variant");
          lab.set("study", "gauge", 0);
          lab.age();
          lab.backUp();

          lab.restored("restored").merge("study", "variant");
        });
  }

  @Test
  void deletionIsNotDoubtedForAForgottenStampThatLackedTheEntity() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          lab.set("study", "gauge", 1);
          home.site.forgetPartners();
          home.age();
          lab.sync("study", home, "lab");
          home.fork("lab/study", "review");
          home.merge("lab/study", "main");
          home.site.tag("main", "keeps-the-tombstone", 0);
          home.set("main", "gauge", 0);
          home.age();

          home.merge("main", "review");
        });
  }

  @Test
  void replacedMirrorStaysABaseAfterARestore() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          lab.set("study", "r0", 7);
          lab.sync("study", home, "lab");
          home.merge("lab/study", "main");
          lab.set("study", "r0", 8);
          lab.backUp();
          History newLab = lab.restored("newlab");
          newLab.sync("study", home, "lab");
          home.backUp();
          History heir = home.restored("heir");
          newLab.sync("study", heir, "lab");
          heir.age();

          heir.merge("lab/study", "main");
        });
  }

  /** Leaves remains that no other branch has seen. */
  private static void collectScrap(Site site, String branch) {
    site.branch(branch).write(tx -> tx.create("scrap", "Note", Map.of()));
    while (site.graph(branch).entities().containsKey("scrap")) {
      site.world.sleep(1000);
      site.client.collect(false);
    }
  }
}
