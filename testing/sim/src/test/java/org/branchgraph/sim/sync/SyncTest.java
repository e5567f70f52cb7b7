package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.ForgetPartnerRequest;
import org.branchgraph.api.ListPartnersRequest;
import org.branchgraph.api.PartnerList;
import org.branchgraph.api.SyncProgress;
import org.branchgraph.api.SyncProgressRequest;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.api.SyncTargetGrpc;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Remote;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** Sync to a partner that can be reached. */
class SyncTest {
  @Test
  void mirrorFollowsRandomEditsWhateverTheChunkSize() {
    Pair.play(
        4,
        pair -> {
          for (int chunkSize : List.of(3, 10_000, 1, 7)) {
            pair.source.scramble("main", 40);
            pair.sync(chunkSize, "main");
            pair.assertMirrored("main");
          }
          assertThat(pair.sync(0, "main").records()).isZero();
        });
  }

  @Test
  void onlyAScenariosOwnLayerTravelsHoweverItsForksWereTimed() {
    Pair.play(
        2,
        pair -> {
          pair.source.populate("main", "r", 100);
          for (int i = 0; i < 5; i++) {
            int flow = -1 - i;
            pair.source
                .branch("main")
                .fork("s" + i)
                .write(tx -> tx.set("r1", Map.of("depth", flow)));
            pair.source.branch("main").write(tx -> tx.set("r2", Map.of("flow", flow)));
          }
          assertThat(pair.sync(50, "main").records()).isEqualTo(1 + 300 + 5);
          assertThat(pair.sync(0, "s?").records()).isEqualTo(5);
          pair.assertMirrored("main", "s0", "s1", "s2", "s3", "s4");
          assertThat(pair.target.branch("origin/s3").info().getParent()).isEqualTo("origin/main");
        });
  }

  @Test
  void scenariosShareAParentThatNobodyAskedForOrThatIsDeleted() {
    Pair.play(
        2,
        pair -> {
          pair.source.populate("main", "r", 50);
          SimBranch middle = pair.source.branch("main").fork("middle");
          pair.source.populate("middle", "m", 20);
          middle.forkMany(List.of("a", "b"), 0);
          pair.source.client.deleteBranch("middle");
          pair.source.populate("b", "b", 1);
          pair.source.populate("main", "private", 5);

          assertThat(pair.sync(0, "a").records()).isEqualTo(1 + 150 + 60);
          assertThat(pair.sync(0, "b").records()).isEqualTo(3);
          assertThat(pair.target.branchNames()).containsExactly("main", "origin/a", "origin/b");
          assertThat(pair.sync(0, "main").records()).isEqualTo(15);
          pair.assertMirrored("a", "b", "main");
        });
  }

  @Test
  void syncOfAScenarioLeavesItsParentsMirrorWhereItIs() {
    Pair.play(
        2,
        pair -> {
          pair.source.populate("main", "r", 50);
          pair.sync(0, "main");
          Graph mirrored = pair.source.graph("main");
          pair.source.populate("main", "new", 2);
          pair.source.branch("main").fork("wet");

          assertThat(pair.sync(0, "wet").records()).isEqualTo(6);
          assertThat(pair.target.graph("origin/main")).isEqualTo(mirrored);
          pair.sync(0, "*");
          pair.assertMirrored("main", "wet");
        });
  }

  @Test
  void forkFromBeforeTheLastSyncTravelsAsADifference() {
    Pair.play(
        2,
        pair -> {
          long past = pair.source.populate("main", "r", 50);
          pair.source.remove("main", "r7");
          pair.sync(0, "main");
          pair.source.branch("main").forkAt("old", past);

          assertThat(pair.sync(0, "old").records()).isEqualTo(3);
          pair.source.scramble("old", 10);
          pair.sync(2, "old");
          pair.assertMirrored("old", "main");
        });
  }

  @Test
  void branchMadeAgainUnderItsNameReplacesTheMirrorAndSparesItsForks() {
    Pair.play(
        2,
        pair -> {
          pair.source.branch("main").fork("wet");
          pair.source.populate("wet", "old", 3);
          pair.sync(0, "wet");
          Graph old = pair.source.graph("wet");
          pair.target.branch("origin/wet").fork("study");
          pair.source.client.deleteBranch("wet");
          pair.source.branch("main").fork("wet");
          pair.source.populate("wet", "new", 2);

          pair.sync(0, "wet");
          pair.assertMirrored("wet");
          assertThat(pair.target.graph("study")).isEqualTo(old);
        });
  }

  @Test
  void interruptedSyncShowsNothingAndResumesWhereItStopped() {
    Pair.play(
        2,
        pair -> {
          pair.source.populate("main", "r", 100);
          pair.syncAndDie(10, 20, "main");
          assertThat(pair.target.branchNames()).containsExactly("main");
          SyncProgress progress =
              pair.target.client.call(
                  SyncTargetGrpc.getGetSyncProgressMethod(),
                  SyncProgressRequest.getDefaultInstance());
          long arrived = progress.getIncoming(0).getRecords();
          assertThat(arrived).isBetween(1L, 300L);

          pair.source.populate("main", "late", 1);
          assertThat(pair.sync(7, "main").records()).isEqualTo(301 - arrived + 3);
          pair.assertMirrored("main");
        });
  }

  @Test
  void twoPumpsAtOnceBothSucceed() {
    Pair.play(
        6,
        pair -> {
          for (int round = 0; round < 3; round++) {
            pair.source.scramble("main", 30);
            pair.source.workers.forEach(List.of(2, 5), chunkSize -> pair.sync(chunkSize, "main"));
            pair.assertMirrored("main");
          }
        });
  }

  @Test
  void contentTooLargeToShareAChunkWithItsOtherVersionsIsCutByStamp() {
    Pair.play(
        1,
        pair -> {
          SimBranch main = pair.source.branch("main");
          for (int i = 0; i < 4; i++) {
            byte[] content = new byte[3 << 20];
            content[i] = 1;
            main.write(tx -> tx.setContent("root", ByteString.copyFrom(content)));
            main.fork("s" + i);
          }
          assertThat(pair.sync(0, "main").chunks()).isGreaterThan(1);
          pair.sync(0, "s*");
          pair.assertMirrored("main", "s0", "s1", "s2", "s3");
        });
  }

  @Test
  void baseOutlivesRetentionUntilTheNextSyncSupersedesIt() {
    Pair.play(
        2,
        SimSpec.of(3).withRetention(5000),
        pair -> {
          pair.source.populate("main", "r", 20);
          pair.sync(0, "main");
          long base =
              pair.target
                  .branch("origin/main")
                  .read(
                      tx -> {
                        tx.get("root");
                        return tx.snapshot();
                      });
          pair.source.remove("main", "r3");
          pair.source.age();

          assertThat(pair.sync(0, "main").records()).isEqualTo(3);
          pair.assertMirrored("main");
          assertThat(ClientError.codeOf(() -> pair.source.branch("main").at(base).get("root")))
              .isEqualTo(ErrorCode.EXPIRED);
        });
  }

  @Test
  void forgottenPartnerHoldsNothingAndItsNextSyncStillEndsRight() {
    Pair.play(
        16,
        SimSpec.of(3).withRetention(5000),
        pair -> {
          Site source = pair.source;
          source.populate("main", "r", 20);
          source.branch("main").forkMany(List.of("wet", "dry"), 0);
          source.populate("wet", "w", 3);
          pair.sync(0, "main", "wet");
          long exported = pair.export(0, 0, "dry").stamp();
          source.remove("main", "r3");
          source.remove("wet", "r4");
          source.remove("wet", "w1");
          if (pair.world.chance(0.5)) {
            pair.syncAndDie(1, 1, "main", "wet");
          }
          List<PartnerList.Partner> partners = partners(source);
          assertThat(partners).extracting(PartnerList.Partner::getBranches).containsExactly(2, 2);

          forget(source, partners.stream().filter(each -> each.getId().endsWith(".origin")));
          source.age();
          assertThat(partners(source))
              .extracting(PartnerList.Partner::getId)
              .containsExactly("files");
          assertThat(source.branch("dry").at(exported).scan()).hasSize(21);
          forget(source, partners(source).stream());
          assertThat(partners(source)).isEmpty();
          assertThat(ClientError.codeOf(() -> pair.export(exported, 0, "main")))
              .isEqualTo(ErrorCode.EXPIRED);

          if (pair.world.chance(0.5)) {
            pair.target.age();
          }
          for (String next : List.of(pair.world.pick(List.of("main", "wet", "dry")), "*")) {
            pair.sync(pair.world.pick(List.of(0, 5)), next);
          }
          pair.assertMirrored("main", "wet", "dry");
        });
  }

  private static List<PartnerList.Partner> partners(Site site) {
    var request = ListPartnersRequest.getDefaultInstance();
    return site.client.call(SyncSourceGrpc.getListPartnersMethod(), request).getPartnersList();
  }

  private static void forget(Site site, Stream<PartnerList.Partner> partners) {
    partners
        .map(partner -> ForgetPartnerRequest.newBuilder().setId(partner.getId()).build())
        .forEach(request -> site.client.call(SyncSourceGrpc.getForgetPartnerMethod(), request));
  }

  @Test
  void partnerTokenWritesOnlyItsOwnMirrors() {
    Pair.play(
        1,
        pair -> {
          var wanted =
              CreateTokenRequest.newBuilder().setUser("lab").setRole(TokenRole.PARTNER).build();
          String secret =
              pair.target.client.call(TokensGrpc.getCreateTokenMethod(), wanted).getSecret();
          Remote lab = new SimClient(pair.world, pair.target.cluster.nodes(), secret).remote();
          List<String> main = List.of("main");

          pair.pump.sync(lab, "", main, 0, moved -> {});
          assertThat(ClientError.codeOf(() -> pair.pump.sync(lab, "origin", main, 0, moved -> {})))
              .isEqualTo(ErrorCode.DENIED);
          assertThat(ClientError.codeOf(() -> new Partner(lab, "").restore(List.of())))
              .isEqualTo(ErrorCode.DENIED);
          assertThat(pair.target.branchNames()).containsExactly("lab/main", "main");
        });
  }

  @Test
  void mirrorNeverReplacesAnotherBranchOrAnotherClustersMirror() {
    Pair.play(
        1,
        pair -> {
          pair.source.branch("main").fork("wet");
          pair.target.branch("main").fork("origin/wet");
          assertThatThrownBy(() -> pair.sync(0, "wet")).hasMessageContaining("is no mirror");

          pair.sync(0, "main");
          Remote target = pair.target.client.remote();
          Pump stranger = new Pump(target, pair.target.workers);
          assertThatThrownBy(() -> stranger.sync(target, "", List.of("main"), 0, moved -> {}))
              .hasMessageContaining("mirrors another cluster");
        });
  }
}
