package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.DENIED;

import java.util.List;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.merge.Job;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.pump.Merger;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork;
import org.junit.jupiter.api.Test;

/** A merge needs its user's right at the moment when it commits. */
class MergeRightsTest {
  private static final int REACHES = 40;

  private static MergeRequest request(Site site) {
    site.branch("main").fork("work");
    site.populate("work", "r", REACHES);
    return new Merges(site).request("work", "main").setPieceRecords(2).build();
  }

  @Test
  void aLargeMergeThatLosesItsRightChangesNothing() {
    Site.play(
        6,
        site -> {
          MergeRequest request = request(site);
          SimNode leader =
              site.cluster.leaderOf(site.cluster.shardOf(site.branch("main"), "root").getId());
          SimNode driver =
              site.cluster.nodes().stream()
                  .filter(node -> !node.equals(leader))
                  .findFirst()
                  .orElseThrow();
          SimClient admin = site.cluster.client(leader);
          SimUser walt = SimUser.create(admin, "walt", TokenRole.WRITER);
          SimClient client = walt.via(List.of(driver));
          Runnable mend = stall(site, driver);
          assertThat(client.call(MergesGrpc.getMergeMethod(), request).hasProgress()).isTrue();
          if (site.world.seed() % 2 == 0) {
            admin.protect("main", "admin");
          } else {
            walt.revoke();
          }
          mend.run();

          assertThat(
                  ClientError.codeOf(() -> Merger.merge(client.remote(), request, progress -> {})))
              .isEqualTo(DENIED);
          site.world.sleep(30_000);
          assertThat(site.graph("main").entities()).hasSize(1);
          site.populate("main", "afterwards", 1);
        });
  }

  @Test
  void aLargeMergeThatCommittedInTimeIsNotDenied() {
    Site.play(
        2,
        site -> {
          MergeRequest request = request(site);
          SimClient walt =
              SimUser.create(site.client, "walt", TokenRole.WRITER).via(site.cluster.nodes());
          MergeResult result = Merger.merge(walt.remote(), request, progress -> {});
          site.client.protect("main", "admin");
          assertThat(walt.call(MergesGrpc.getMergeMethod(), request)).isEqualTo(result);
        });
  }

  /** Lets the job begin, and then keeps its node from freezing the target. */
  private static Runnable stall(Site site, SimNode driver) {
    CatalogTable<Job> jobs = new CatalogTable<>("merging", Job.parser());
    return site.world
        .network()
        .tap(
            (from, to, frame) ->
                from.equals(driver.address())
                        && Frames.calls(frame, ShardCalls.ADMIN_COMMAND)
                        && !driver.gateway().catalog().view().rows(jobs, "").isEmpty()
                    ? SimNetwork.Tap.DROP
                    : 0);
  }
}
