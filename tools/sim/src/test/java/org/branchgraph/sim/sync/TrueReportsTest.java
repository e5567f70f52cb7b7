package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Remote;
import org.junit.jupiter.api.Test;

/** What a long call reports is what became of it. */
class TrueReportsTest {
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
