package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SnapshotsRequest;
import org.branchgraph.pump.Merger;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.Frames;
import org.junit.jupiter.api.Test;

/** What was taken from a name during its rebase is what that name shows at that stamp later. */
class HandoverTest {
  @Test
  void aSnapshotForADigestOrASync() {
    takeDuringARebase(
        (site, client) -> {
          var request = SnapshotsRequest.newBuilder().addBranches("wet").build();
          Snapshot taken =
              client.call(CompareGrpc.getSnapshotsMethod(), request).getSnapshots(0).getSnapshot();
          return () ->
              assertThat(
                      site.client
                          .call(
                              CompareGrpc.getSnapshotsMethod(),
                              request.toBuilder().setAt(taken.getStamp()).build())
                          .getSnapshots(0)
                          .getSnapshot())
                  .isEqualTo(taken);
        });
  }

  @Test
  void aFork() {
    takeDuringARebase(
        (site, client) -> {
          SimBranch fork = client.branch("wet").fork("fork" + site.world.random().nextLong());
          return () ->
              assertThat(site.digest(fork.name()))
                  .isEqualTo(site.digest("wet", fork.info().getForkedAt()));
        });
  }

  @Test
  void aBackupWithItsIncrement() {
    takeDuringARebase(
        (site, client) -> {
          List<ByteString> chunks = new ArrayList<>();
          Manifest full = backUp(site, client, 0, chunks);
          return () -> {
            assertThat(restore(site, chunks, List.of(full)).digest("wet"))
                .isEqualTo(site.digest("wet", full.getStamp()));
            site.populate("wet", "weir" + full.getStamp(), 1);
            Manifest later = backUp(site, client, full.getStamp(), chunks);
            assertThat(restore(site, chunks, List.of(full, later)).graph("wet"))
                .isEqualTo(site.graph("wet"));
          };
        });
  }

  /** Each taking returns its check. The rebase runs on a slow node, so its last steps are long. */
  private static void takeDuringARebase(BiFunction<Site, SimClient, Runnable> take) {
    Site.play(
        6,
        site -> {
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 1);
          site.populate("main", "a", 1);
          SimNode slow = site.cluster.bystander();
          SimClient quick = site.cluster.client(site.cluster.leaderOf(0));
          Runnable hurry =
              site.world
                  .network()
                  .tap(
                      (from, to, frame) ->
                          from.equals(slow.address()) && Frames.isRequest(frame) ? 60 : 0);
          List<Runnable> checks = new ArrayList<>();
          MergeRequest request =
              new Merges(site).request("wet", "wet").setRebaseAt(0).clearPieceRecords().build();
          var rebase =
              site.world
                  .lane()
                  .spawn(
                      () ->
                          Merger.merge(
                              site.cluster.client(slow).remote(), request, progress -> {}));
          while (!rebase.isDone()) {
            assertThat(ClientError.codeOf(() -> checks.add(take.apply(site, quick))))
                .isIn(null, ErrorCode.NOT_FOUND);
          }
          hurry.run();

          assertThat(rebase.await().getRebased()).isNotEmpty();
          assertThat(checks).isNotEmpty();
          checks.forEach(Runnable::run);
        });
  }

  private static Manifest backUp(Site site, SimClient client, long since, List<ByteString> chunks) {
    return new Pump(client.remote(), site.workers)
        .backup(List.of("*"), since, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()))
        .manifest();
  }

  private static Site restore(Site home, List<ByteString> chunks, List<Manifest> manifests) {
    Site heir = new Site(home.world, SimSpec.of(1).named("heir" + home.world.millis() + "-"));
    heir.restore(List.copyOf(chunks), manifests);
    return heir;
  }
}
