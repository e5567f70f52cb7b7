package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.sync.Colleagues.ADMIN;
import static org.branchgraph.sim.sync.RulesTest.assertAddsNoViolation;
import static org.branchgraph.sim.sync.RulesTest.mergeBeside;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.MergeResult;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Commits that land while a large merge evaluates rules that take about half a minute. */
class SlowRulesTest {
  private static final long AMID_THE_RULES_MILLIS = 20_000;

  private static void forkUnderSlowRules(Site site) {
    Colleagues team = RulesTest.withRules(site, "main");
    for (int i = 0; i < 20; i++) {
      String text = "MATCH (r:Reach) WHERE r.km > 1000 RETURN r";
      RulesTest.create(team, ADMIN, "main", RulesTest.query("slow" + i, text));
    }
    RulesTest.forkWithBulk(site, 3);
    site.cluster.nodes().forEach(node -> node.host().process().setWorkerMillis(200));
  }

  private static void setLength(Site site, String branch, String id, int km) {
    site.branch(branch).write(tx -> tx.set(id, Map.of("km", km)));
  }

  @Test
  void aRevisedOutcomeIsJudgedWhileTheWritersGoOn() {
    Site.play(
        1,
        site -> {
          forkUnderSlowRules(site);
          List.of("main", "work").forEach(name -> setLength(site, name, "e2", 5));
          Runnable writers =
              () -> {
                setLength(site, "main", "e2", 7);
                for (int km = 1; km <= 70; km++) {
                  long began = site.world.millis();
                  setLength(site, "main", "e3", km);
                  assertThat(site.world.millis() - began).as("a writer's wait").isLessThan(3000);
                  site.world.sleep(1000);
                }
              };
          assertThat(mergeBeside(site, AMID_THE_RULES_MILLIS, writers).getStamp()).isPositive();
        });
  }

  @Test
  void aRepairIsNotUndone() {
    Site.play(
        1,
        site -> {
          forkUnderSlowRules(site);
          List.of("main", "work").forEach(name -> setLength(site, name, "e2", -1));
          MergeResult result =
              mergeBeside(site, AMID_THE_RULES_MILLIS, () -> setLength(site, "main", "e2", 7));
          assertThat(result.getStamp()).isZero();
          assertThat(result.getConflicts(0).getName()).isEqualTo("lengths");
        });
  }

  @Test
  @KnownIssue(
      cause = "slow rules are not evaluated again for a plain commit",
      failsWith = "Expecting empty but was: ..loops")
  void aPlainCommitIsJudgedToo() {
    Site.play(
        1,
        site -> {
          forkUnderSlowRules(site);
          site.branch("work").write(tx -> tx.link("e0", "to", "e1"));
          Runnable back = () -> site.branch("main").write(tx -> tx.link("e2", "to", "e3"));
          assertAddsNoViolation(site, mergeBeside(site, AMID_THE_RULES_MILLIS, back));
        });
  }
}
