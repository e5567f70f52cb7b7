package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.sync.History.play;
import static org.branchgraph.sim.sync.History.request;
import static org.branchgraph.sim.sync.History.send;

import java.util.List;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Merges find the same bases on a partner, and back home, as they would on one cluster. */
class MergeAcrossClustersTest {
  @Test
  void unrelatedBranchesAreMergedOnlyWhenAskedAndThenHaveABase() {
    Pair.play(
        1,
        pair -> {
          pair.source.populate("main", "r", 2);
          pair.sync(0, "main");
          assertThatThrownBy(() -> send(pair.target, request("origin/main", "main")))
              .hasMessageContaining("no common history");
          assertThatThrownBy(
                  () -> send(pair.target, request("origin/main", "main").setFromForkPoint(true)))
              .hasMessageContaining("no common history");

          send(pair.target, request("origin/main", "main").setAllowUnrelated(true));
          pair.source.remove("main", "r0");
          pair.sync(0, "main");
          send(pair.target, request("origin/main", "main").setAllowUnrelated(true));
          assertThat(pair.target.graph("main")).isEqualTo(pair.source.graph("main"));
        });
  }

  @Test
  void studyComesHomeAgainAndAgainWhileBothSidesMoveOn() {
    play(
        6,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          for (int round = 0; round < 6; round++) {
            home.editAtRandom("main");
            home.sync("main", lab, "basin");
            if (home.site.world.random().nextBoolean()) {
              lab.merge("basin/main", "study");
            }
            lab.editAtRandom("study");
            home.editAtRandom("main");
            home.sync("main", lab, "basin");
            home.age();
            lab.sync("study", home, "lab");
            home.merge("lab/study", "main");
          }
          home.site.assertSound();
          lab.site.assertSound();
        });
  }

  @Test
  void forkOfAStudyComesHomeByFiles() {
    play(
        4,
        home -> {
          History lab = home.another("lab");
          long sent = home.syncByFiles("main", 0, lab, "basin");
          lab.fork("basin/main", "study");
          lab.set("study", "link", 1);
          lab.fork("study", "variant");
          long returned = 0;
          for (int round = 0; round < 5; round++) {
            lab.editAtRandom("variant");
            home.editAtRandom("main");
            home.age();
            returned = lab.syncByFiles("variant", returned, home, "lab");
            home.merge("lab/variant", "main");
            sent = home.syncByFiles("main", sent, lab, "basin");
            lab.merge("basin/main", "variant");
          }
        });
  }

  @Test
  void olderStudyComesHomeAfterANewerOne() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          for (String study : List.of("older", "newer")) {
            home.editAtRandom("main");
            home.sync("main", lab, "basin");
            lab.fork("basin/main", study);
            lab.editAtRandom(study);
          }
          home.age();
          for (String study : List.of("newer", "older")) {
            lab.sync(study, home, "lab");
            home.merge("lab/" + study, "main");
          }
        });
  }

  @Test
  void randomHistoriesOnTwoClustersAgreeWithTheModelOrLackTheirBase() {
    play(
        30,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "peer");
          lab.fork("peer/main", "study");
          int refused = 0;
          for (int step = 0; step < 80; step++) {
            boolean atHome = home.site.world.random().nextBoolean();
            refused += step(atHome ? home : lab, atHome ? lab : home, "b" + step) ? 0 : 1;
          }
          assertThat(refused).isLessThan(8);
        });
  }

  /** False if a merge was refused for want of its base. */
  private static boolean step(History here, History there, String newName) {
    World world = here.site.world;
    String branch = world.pick(here.writable());
    int dice = world.random().nextInt(100);
    if (dice < 15 && here.writable().size() < 3) {
      here.fork(world.pick(here.others("")), newName);
    } else if (dice < 40) {
      here.sync(branch, there, "peer");
    } else if (dice < 70 && !here.others(branch).isEmpty()) {
      try {
        here.merge(world.pick(here.others(branch)), branch);
      } catch (RuntimeException refusal) {
        assertThat(refusal).hasMessageContaining("no longer stored");
        return false;
      }
    } else {
      here.editAtRandom(branch);
    }
    return true;
  }
}
