package org.branchgraph.sim.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.common.primitives.Bytes;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.api.TokenRole;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.world.SimFolder;
import org.branchgraph.sim.world.SimNetwork;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Credentials that were taken away, in recoveries and on nodes that have missed it. */
class RevokedTokensTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAdminWhoIsRevokedDuringTheCallNeitherRevivesNorAccepts(boolean accepts) {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 6);
          List<SimNode> others = Outages.offTheCatalog(cluster);
          SimNode gateway = others.getFirst();
          List<SimNode> lost = others.subList(1, 3);
          SimUser otto =
              SimUser.create(cluster.client(cluster.leaderOf(0)), "otto", TokenRole.ADMIN);
          lost.forEach(SimNode::crash);
          world.sleep(5000);
          if (accepts) {
            Admin.at(cluster).revive(lost);
          }
          byte[] row = "branch/".getBytes(UTF_8);
          Runnable release =
              world
                  .network()
                  .tap(
                      (from, to, frame) ->
                          from.equals(gateway.address()) && Bytes.indexOf(frame, row) >= 0
                              ? SimNetwork.Tap.DROP
                              : 0);
          world.start(
              () -> {
                world.sleep(10_000);
                codeOf(otto::revoke);
                release.run();
              });
          Admin revoked = new Admin(otto.via(List.of(gateway)).withTimeout(90_000));
          Runnable call = accepts ? () -> revoked.accept("*") : () -> revoked.revive(lost);
          assertThat(codeOf(call)).isEqualTo(ErrorCode.DENIED);
          assertThat(Admin.at(cluster).plan(List.of()).getQuarantinedCount())
              .isEqualTo(accepts ? 1 : 0);
        });
  }

  @Test
  void anOldFolderOfANodeWithoutReplicasAcceptsNoToken() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimNode spare = Outages.addSpare(cluster);
          SimFolder folder = spare.host().folder();
          assertRefusedAfter(
              cluster,
              spare,
              restore -> {
                long tally = folder.syncedBatch();
                restore.run();
                // A real seal has nothing else to go by.
                if (folder.syncedBatch() == tally) {
                  folder.renew();
                }
              });
        });
  }

  /** The snapshot is from before the retirement too, so only the retired node knows of that. */
  @Test
  void norDoesItOnTheWordOfARetiredNode() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimNode retired = Outages.addSpare(cluster);
          SimNode node = cluster.node(0);
          SimUser otto = SimUser.create(cluster.client(node), "otto", TokenRole.READER);
          world.sleep(3000);
          node.host().store().flush();
          Runnable restore = node.host().backUp();
          cluster.retire(retired);
          world.sleep(10_000);
          retired.stop();
          otto.revoke();

          cluster.nodes().subList(0, 3).forEach(SimNode::crash);
          restore.run();
          cluster.replication().forgetHistory();
          node.start();
          retired.start();
          world.sleep(15_000);

          SimClient client = otto.via(List.of(node));
          assertThatThrownBy(
                  () ->
                      client.call(
                          ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance()))
              .hasMessageContaining("accepts no token yet");
        });
  }

  @Test
  void aNodeThatIsCutOffIsNamedAndServesTheTokenUntilItHears() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimUser otto = SimUser.create(cluster.client(cluster.node(0)), "otto", TokenRole.READER);
          List<SimNode> side = List.of(cluster.node(2));
          SimBranch main = otto.via(side).branch("main");
          cluster.isolate(side);
          world.sleep(10_000);

          assertThatThrownBy(otto::revoke).hasMessageContaining("may still accept it: n2");
          assertThat(main.weak().get("root")).isNotNull();

          world.network().heal();
          otto.revoke();
          assertThat(codeOf(() -> main.weak().get("root"))).isNotNull();
        });
  }

  @Test
  void aRevocationFailsForANodeThatWasRetiredWhileCutOffUntilItIsDeclaredLost() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimNode spare = Outages.addSpare(cluster);
          SimClient admin = cluster.client(cluster.node(0));
          SimUser otto = SimUser.create(admin, "otto", TokenRole.READER);
          SimUser olga = SimUser.create(admin, "olga", TokenRole.READER);
          cluster.isolate(List.of(spare));
          RetireRequest.Builder retire = RetireRequest.newBuilder().setNode(spare.name());
          admin.call(ClusterGrpc.getRetireNodeMethod(), retire.build());
          world.sleep(30_000);

          assertThatThrownBy(otto::revoke).hasMessageContaining("may still accept it: n3");
          admin.call(ClusterGrpc.getRetireNodeMethod(), retire.setLost(true).build());
          otto.revoke();

          // It returns, goes back into service, and is again retired behind its back.
          world.network().heal();
          world.sleep(5000);
          admin.call(ClusterGrpc.getRetireNodeMethod(), retire.clearLost().setCancel(true).build());
          world.sleep(5000);
          cluster.isolate(List.of(spare));
          admin.call(ClusterGrpc.getRetireNodeMethod(), retire.clearCancel().build());
          assertThatThrownBy(olga::revoke).hasMessageContaining("may still accept it: n3");
        });
  }

  @Test
  @KnownIssue(
      cause = "no message reaches the node, and weak reads must go on in a partition",
      failsWith = "the revoked token's refusal")
  void aNodeThatWasDeclaredLostButOnlyCutOffServesNoRevokedToken() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = Outages.filled(world, 4);
          SimNode node = Outages.offTheCatalog(cluster).getFirst();
          SimClient admin = cluster.client(cluster.leaderOf(0));
          SimUser otto = SimUser.create(admin, "otto", TokenRole.READER);
          world.sleep(1000);
          cluster.isolate(List.of(node));
          RetireRequest.Builder retire = RetireRequest.newBuilder().setNode(node.name());
          admin.call(ClusterGrpc.getRetireNodeMethod(), retire.setLost(true).build());
          otto.revoke();

          SimClient there = otto.via(List.of(node)).withTimeout(30_000);
          Runnable status =
              () -> there.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
          assertThat(codeOf(status)).as("the revoked token's refusal").isNotNull();
        });
  }

  @Test
  void aRetiredNodeThatIsCutOffServesNoTokenWhoseRevocationHasSucceeded() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimNode retired = Outages.addSpare(cluster);
          cluster.retire(retired);
          SimUser otto = SimUser.create(cluster.client(cluster.node(0)), "otto", TokenRole.READER);
          SimClient there = otto.via(List.of(retired));
          Runnable status =
              () -> there.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
          world.sleep(10_000);
          status.run();

          cluster.isolate(List.of(retired));
          otto.revoke();

          assertThat(codeOf(status)).isEqualTo(ErrorCode.UNAVAILABLE);
          world.network().heal();
          assertThat(Checks.entities(cluster.client(retired).branch("main"))).isEqualTo(31);
        });
  }

  private static void assertRefusedAfter(
      SimCluster cluster, SimNode node, Consumer<Runnable> rollBack) {
    SimUser otto = SimUser.create(cluster.client(), "otto", TokenRole.ADMIN);
    cluster.world().sleep(3000);
    node.host().store().flush();
    Runnable restore = node.host().backUp();
    otto.revoke();
    cluster.isolate(List.of(node));
    rollBack.accept(restore);
    cluster.replication().forgetHistory();
    node.start();
    cluster.world().await("the start", 30_000, node::isReady);
    SimClient client = otto.via(List.of(node));
    assertThat(
            codeOf(
                () ->
                    client.call(
                        ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance())))
        .as("the revoked token's refusal")
        .isNotNull();
  }
}
