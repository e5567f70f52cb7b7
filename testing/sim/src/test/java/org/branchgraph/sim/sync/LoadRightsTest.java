package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.sync.LoadByFilesTest.commit;
import static org.branchgraph.sim.sync.LoadByFilesTest.play;
import static org.branchgraph.sim.sync.LoadByFilesTest.rows;
import static org.branchgraph.sim.sync.LoadByFilesTest.send;
import static org.branchgraph.sim.sync.LoadByFilesTest.spool;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.api.SetQuotaRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimUser;
import org.junit.jupiter.api.Test;

/** A load commits only while all who sent it may write, and holds no branch once one may not. */
class LoadRightsTest {
  @Test
  void undecidedLoadDoesNotCommitOnceItsSenderIsShutOut() {
    play(
        6,
        site -> {
          SimUser olga = SimUser.create(site.client, "olga", TokenRole.WRITER);
          BulkLoad load = new BulkLoad(olga.via(site.cluster.nodes()).remote(), "main", "job");
          List<LoadSpool> all = spool(rows(site.world), 1);
          load.begin("");
          send(site, load, all.getFirst());

          Promise<Done> ending =
              site.world.start(() -> ClientError.codeOf(() -> commit(load, all)));
          while (isUndecided(site) && site.world.chance(0.7)) {
            site.world.sleep(site.world.random().nextInt(60));
          }
          if (site.world.seed() % 2 == 0) {
            olga.revoke();
          } else {
            site.client.protect("main", "admin");
          }
          boolean wasUndecided = isUndecided(site);
          ending.await();

          site.world.await("the load to end", 10_000, () -> !isUndecided(site));
          assertThat(site.graph("main").entities().size())
              .isIn(wasUndecided ? List.of(1) : List.of(1, 61));
        });
  }

  @Test
  void rowsOfARevokedTokenAreNotCommittedByAnother() {
    play(
        2,
        site -> {
          SimUser olga = SimUser.create(site.client, "olga", TokenRole.WRITER);
          List<LoadSpool> all = spool(rows(site.world), 1);
          BulkLoad own = LoadByFilesTest.begin(site);
          BulkLoad hers = new BulkLoad(olga.via(site.cluster.nodes()).remote(), "main", "job");
          send(site, hers, all.getFirst());
          olga.revoke();

          assertThat(commit(own, all).getPhase()).isEqualTo(Phase.UNDONE);
          assertThat(site.graph("main").entities()).hasSize(1);
        });
  }

  @Test
  void loadOverTheQuotaIsUndoneAndNoOtherBegins() {
    play(
        2,
        site -> {
          SimClient olga =
              SimUser.create(site.client, "olga", TokenRole.WRITER).via(site.cluster.nodes());
          olga.branch("main").fork("empty");
          olga.branch("main")
              .fork("large")
              .write(tx -> tx.create("dam", "", Map.of("notes", "x".repeat(60_000))));
          BulkLoad load = new BulkLoad(olga.remote(), "empty", "job");
          List<LoadSpool> all = spool(rows(site.world), 1);
          load.begin("");
          send(site, load, all.getFirst());

          site.client.call(
              SettingsGrpc.getSetQuotaMethod(),
              SetQuotaRequest.newBuilder().setBytes(50_000).build());
          site.world.sleep(30_000);

          assertThat(commit(load, all).getPhase()).isEqualTo(Phase.UNDONE);
          assertThat(ClientError.codeOf(() -> load.beginAnew("")))
              .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
          assertThat(site.graph("empty").entities()).hasSize(1);
        });
  }

  private static boolean isUndecided(Site site) {
    Gateway gateway = site.cluster.node(0).gateway();
    return site.world
        .lane()
        .on(gateway.lane(), () -> gateway.catalog().refresh(gateway.lane().deadline(10_000)))
        .await()
        .branches()
        .anyMatch(Branch::getLoading);
  }
}
