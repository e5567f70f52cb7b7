package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

class CommitCountTest {
  @Test
  void usageCountsEveryCommitOfTheLog() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withShards(4, 1));
          Commits commits = new Commits(site);
          site.populate("main", "e", Site.IDS.size());
          for (String id : Site.IDS) {
            var study = site.branch("main").fork(id);
            long first = study.write(tx -> tx.set(id, Map.of("flow", -1)));
            study.write(tx -> tx.set(id, Map.of("flow", -2)));
            site.branch("main").write(tx -> tx.set(id, Map.of("km", 1)));
            new Merges(site).merge("main", id);
            commits.reset(id, first);
          }

          var usages =
              site.client.call(
                  BranchesGrpc.getListUsageMethod(), ListBranchesRequest.getDefaultInstance());

          for (var usage : usages.getBranchesList()) {
            assertThat(usage.getCommits())
                .as("commits in the usage of %s", usage.getName())
                .isEqualTo(commits.log(Commits.of(usage.getName())).size());
          }
        });
  }
}
