package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.control.Admin;
import org.junit.jupiter.api.Test;

class QuarantinedBaseTest {
  @Test
  void aBranchThatHasMergedAQuarantinedOneCanBeBackedUp() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRules(rules -> rules.setBalance(false)));
          site.branch("main").fork("wet");
          KeptStampTest.reviveWithout(
              site,
              shard -> !PlacedGroups.holdsForks(shard),
              () -> {
                site.populate("main", "lost", 1);
                new Merges(site).merge("main", "wet");
              });
          Admin.at(site.cluster).accept("wet");

          assertThat(site.graph("wet").entities()).containsKey("lost0");
          assertThat(OlderShardsTest.backUp(site, "wet").getBranchesList())
              .anyMatch(entry -> entry.getName().equals("wet"));
          assertThatThrownBy(() -> OlderShardsTest.backUp(site, "main"))
              .hasMessageContaining("quarantined");
        });
  }
}
