package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.pump.Merger;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Remote;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimClient;
import org.junit.jupiter.api.Test;

/** What a long call reports is what became of it. */
class TrueReportsTest {
  @Test
  void aBackupDoesNotHideThatSyncsHaveStopped() {
    Pair.play(
        1,
        pair -> {
          pair.sync(0, "main");
          assertThat(pair.source.cluster.status().getSyncSentAgoMillis()).isBetween(1L, 10_000L);
          pair.world.sleep(60_000);
          pair.source.populate("main", "r", 1);

          pair.pump.backup(List.of("*"), 0, moved -> {}, (wave, chunk) -> {});

          assertThat(pair.source.cluster.status().getSyncSentAgoMillis()).isGreaterThan(60_000);
        });
  }

  @Test
  void aLargeMergeReportsItsStampAfterItsTargetIsDeleted() {
    Site.play(
        2,
        site -> {
          site.branch("main").fork("target");
          site.branch("main").fork("study");
          site.populate("study", "r", 100);
          Merges merges = new Merges(site);
          MergeRequest.Builder request = merges.request("study", "target").setPieceRecords(10);
          long stamp = merges.run(request).getStamp();
          site.client.deleteBranch("target");

          assertThat(merges.run(request).getStamp()).isPositive().isEqualTo(stamp);
        });
  }

  @Test
  void aMergeThatWasRefusedForAConflictDoesNotLandWhenItsFirstNodeWakes() {
    Site.play(
        4,
        site -> {
          site.populate("main", "r", 100);
          site.branch("main").write(tx -> tx.set("r0", Map.of("height", 10)));
          site.branch("main").fork("study").write(tx -> tx.set("r0", Map.of("height", 20)));
          site.populate("study", "s", 100);
          site.branch("main").write(tx -> tx.set("r0", Map.of("height", 30)));
          MergeRequest request =
              new Merges(site).request("study", "main").setPieceRecords(0).build();
          SimNode frozen = site.cluster.node(0);
          SimClient first = site.cluster.client(frozen).withTimeout(60_000);
          SimClient second = site.cluster.client(site.cluster.node(1)).withTimeout(60_000);
          site.world.network().setDelay(1, 20);
          site.world.start(
              () -> ClientError.codeOf(() -> first.callOnce(MergesGrpc.getMergeMethod(), request)));
          while (frozen.gateway().catalog().view().rows(CatalogTable.PINS, "").isEmpty()) {
            site.world.sleep(1);
          }
          frozen.pause();
          site.world.sleep(6000);

          assertThat(Merger.merge(second.remote(), request, progress -> {}).getStamp()).isZero();
          second.branch("main").write(tx -> tx.set("r0", Map.of("height", 10)));
          frozen.resume();
          site.world.sleep(20_000);

          assertThat(second.branch("main").strong().get("s0")).isNull();
        });
  }

  @Test
  void nodesOfAnEarlierReleaseAreNotBackedUp() {
    Site.play(
        1,
        site -> {
          Remote earlier =
              new Remote() {
                @Override
                public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
                  R reply = site.client.remote().call(method, request, timeout);
                  if (!method.equals(SyncSourceGrpc.getPlanMethod())) {
                    return reply;
                  }
                  SyncPlan.Builder plan = ((SyncPlan) reply).toBuilder();
                  plan.getManifestBuilder().clearComplete();
                  return method.parseResponse(plan.build().toByteString().newInput());
                }
              };
          Pump pump = new Pump(earlier, site.workers);

          assertThatThrownBy(() -> pump.backup(List.of("main"), 0, moved -> {}, (wave, c) -> {}))
              .hasMessageContaining("earlier release");
        });
  }
}
