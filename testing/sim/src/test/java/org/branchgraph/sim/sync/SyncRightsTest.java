package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.DENIED;

import io.grpc.MethodDescriptor;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.DeleteBranchesRequest;
import org.branchgraph.api.ForgetPartnerRequest;
import org.branchgraph.api.Holdings;
import org.branchgraph.api.Origin;
import org.branchgraph.api.PartnerList;
import org.branchgraph.api.PlanRequest;
import org.branchgraph.api.Run;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.api.SyncTargetGrpc;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Remote;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimUser;
import org.junit.jupiter.api.Test;

/** Neither end of a sync is a way around a role or a protection. */
class SyncRightsTest {
  private static void syncAs(Pair pair, SimClient partner, String branch) {
    pair.pump.sync(partner.remote(), "", List.of(branch), 5, moved -> {});
  }

  private static SimClient lab(Pair pair) {
    return SimUser.create(pair.target.client, "lab", TokenRole.PARTNER)
        .via(pair.target.cluster.nodes());
  }

  @Test
  void noWriterDeletesAMirrorOrGivesItATimeToLive() {
    Pair.play(
        1,
        pair -> {
          syncAs(pair, lab(pair), "main");
          SimClient bob =
              SimUser.create(pair.target.client, "bob", TokenRole.WRITER)
                  .via(pair.target.cluster.nodes());
          var mortal = AlterBranchRequest.newBuilder().setName("lab/main").setTtlMillis(1).build();
          var all = DeleteBranchesRequest.newBuilder().addNames("lab/main");
          List<Runnable> ways =
              List.of(
                  () -> bob.deleteBranch("lab/main"),
                  () -> bob.call(BranchesGrpc.getAlterBranchMethod(), mortal),
                  () -> bob.call(BranchesGrpc.getDeleteBranchesMethod(), all.build()));

          assertThat(ways).map(ClientError::codeOf).containsOnly(DENIED);
          assertThat(
                  bob.call(BranchesGrpc.getDeleteBranchesMethod(), all.setSkipRefused(true).build())
                      .getRefusedMap())
              .containsOnlyKeys("lab/main");
          pair.target.client.protect("lab/main", "bob", "admin");
          assertThat(ClientError.codeOf(ways.getFirst()))
              .as("as one of its writers")
              .isEqualTo(DENIED);
          assertThat(pair.target.branchNames()).contains("lab/main");
          pair.target.client.deleteBranch("lab/main");
          assertThat(pair.target.branchNames()).doesNotContain("lab/main");
        });
  }

  @Test
  void aProtectedMirrorIsMovedOrReplacedOnlyByItsWriters() {
    Pair.play(
        2,
        pair -> {
          SimClient lab = lab(pair);
          pair.source.branch("main").fork("study");
          pair.source.populate("study", "a", 3);
          syncAs(pair, lab, "study");
          String before = pair.target.digest("lab/study");
          pair.target.client.protect("lab/study", "admin");

          pair.source.populate("study", "b", 3);
          assertThat(ClientError.codeOf(() -> syncAs(pair, lab, "study"))).isEqualTo(DENIED);
          pair.source.client.deleteBranch("study");
          pair.source.branch("main").fork("study");
          assertThat(ClientError.codeOf(() -> syncAs(pair, lab, "study"))).isEqualTo(DENIED);
          assertThat(pair.target.digest("lab/study")).isEqualTo(before);

          pair.target.client.protect("lab/study", "lab");
          syncAs(pair, lab, "study");
          assertThat(pair.target.digest("lab/study")).isEqualTo(pair.source.digest("study"));
          assertThat(pair.target.branch("lab/study").info().getWritersList())
              .containsExactly("lab");
        });
  }

  @Test
  void aSyncThatIsUnderWayStopsAtTheProtectionAndHoldsUpNoOther() {
    Pair.play(
        2,
        pair -> {
          SimClient lab = lab(pair);
          pair.source.branch("main").fork("other");
          syncAs(pair, lab, "main");
          String before = pair.target.digest("lab/main");
          long since = pair.target.branch("lab/main").latestStamp();
          pair.source.populate("main", "a", 3);
          Partner partner = new Partner(lab.remote(), "");
          Run run = partner.apply(pair.export(since, 100, "main").chunks()).getFirst().getRun();

          pair.target.client.protect("lab/main", "admin");
          assertThat(ClientError.codeOf(() -> partner.settle(List.of(run)))).isEqualTo(DENIED);
          syncAs(pair, lab, "other");
          assertThat(pair.target.digest("lab/main")).isEqualTo(before);
        });
  }

  @Test
  void aWriterReleasesOnlyThePinsOfItsOwnSyncs() {
    Pair.play(
        1,
        pair -> {
          SimClient bob =
              SimUser.create(pair.source.client, "bob", TokenRole.WRITER)
                  .via(pair.source.cluster.nodes());
          pair.sync(100, "main");
          PartnerList before = partners(pair);
          Holdings.Builder forged =
              pair
                  .target
                  .client
                  .call(SyncTargetGrpc.getGetHoldingsMethod(), Origin.getDefaultInstance())
                  .toBuilder();
          forged.getBranchesBuilder(0).clearPublished().addPublished(1L << 62);
          bob.call(SyncSourceGrpc.getReleaseMethod(), forged.build());
          assertThat(partners(pair)).isEqualTo(before);

          Pump bobs = new Pump(bob.remote(), pair.source.workers);
          for (int night = 0; night < 3; night++) {
            pair.source.populate("main", night + "-", 1);
            bobs.sync(pair.target.client.remote(), "", List.of("main"), 100, moved -> {});
          }
          assertThat(partners(pair).getPartners(0).getSnapshots())
              .as("the admin's and his last")
              .isEqualTo(2);
        });
  }

  @Test
  void aWritersSyncReleasesThePinThatItSetBeforeTheUpgrade() {
    Pair.play(
        1,
        pair -> {
          SimClient bob =
              SimUser.create(pair.source.client, "bob", TokenRole.WRITER)
                  .via(pair.source.cluster.nodes());
          Pump bobs = new Pump(bob.remote(), pair.source.workers);
          for (int night = 0; night < 4; night++) {
            pair.source.populate("main", night + "-", 1);
            bobs.sync(pair.target.client.remote(), "", List.of("main"), 100, moved -> {});
            if (night == 0) {
              forgetWhoPinned(pair.source);
            }
          }
          assertThat(partners(pair).getPartners(0).getSnapshots()).isEqualTo(1);
        });
  }

  /** Leaves the pins as release 0.2.0 wrote them. */
  private static void forgetWhoPinned(Site site) {
    Gateway gateway = site.cluster.node(0).gateway();
    site.world
        .lane()
        .on(
            gateway.lane(),
            () -> {
              gateway.catalog().change(gateway.lane().deadline(5000), SyncRightsTest::clearTaggers);
              return Done.DONE;
            })
        .await();
  }

  private static void clearTaggers(Catalog.Update update) {
    update
        .unguarded()
        .rows(CatalogTable.PINS, "")
        .forEach(
            (key, pin) ->
                update.put(CatalogTable.PINS, key, pin.toBuilder().clearTagger().build()));
  }

  @Test
  void aStepWhoseCallerHasLeftDoesNotBringBackAForgottenPartner() {
    Pair.play(
        1,
        pair -> {
          Holdings holdings =
              pair.target.client.call(
                  SyncTargetGrpc.getGetHoldingsMethod(), Origin.getDefaultInstance());
          PlanRequest late =
              PlanRequest.newBuilder().addBranches("main").setHoldings(holdings).build();
          Frontend node = pair.source.cluster.node(0).door().frontend();
          Lane lane = node.lane();
          pair.world
              .lane()
              .on(
                  lane,
                  () ->
                      node.call(
                          SyncSourceGrpc.getPlanMethod(),
                          SimCluster.ADMIN_TOKEN,
                          late,
                          lane.deadline(5000).abandonedWhen(() -> true)))
              .settle();
          assertThat(partners(pair).getPartnersList()).isEmpty();
        });
  }

  @Test
  void aLateCopyOfAPlanDoesNotBringBackAForgottenPartner() {
    Pair.play(
        1,
        pair -> {
          List<Runnable> copies = new ArrayList<>();
          Remote source = pair.source.client.remote();
          Remote echoing =
              new Remote() {
                @Override
                public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
                  if (method.equals(SyncSourceGrpc.getPlanMethod())) {
                    copies.add(() -> source.call(method, request, timeout));
                  }
                  return source.call(method, request, timeout);
                }
              };
          Pump pump = new Pump(echoing, pair.source.workers);
          for (int round = 0; round < 2; round++) {
            pair.source.populate("main", round + "-", 1);
            pump.sync(pair.target.client.remote(), "", List.of("main"), 100, moved -> {});
            pair.assertMirrored("main");
            var method = SyncSourceGrpc.getForgetPartnerMethod();
            pair.source.client.call(
                method,
                ForgetPartnerRequest.newBuilder()
                    .setId(partners(pair).getPartners(0).getId())
                    .build());
            copies.forEach(Runnable::run);
            assertThat(partners(pair).getPartnersList()).isEmpty();
          }
        });
  }

  private static PartnerList partners(Pair pair) {
    var method = SyncSourceGrpc.getListPartnersMethod();
    return pair.source.client.call(method, method.parseRequest(InputStream.nullInputStream()));
  }
}
