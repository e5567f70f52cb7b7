package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.DENIED;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.api.ErrorCode.OUTCOME_UNKNOWN;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Once a call has taken a right away or given it, that holds on every node. */
class ProtectionTest {
  private static void play(int seeds, Consumer<SimCluster> script) {
    Seeds.run(seeds, world -> script.accept(SimCluster.start(world, SimSpec.of(3))));
  }

  private static SimUser writer(SimClient admin, String name) {
    return SimUser.create(admin, name, TokenRole.WRITER);
  }

  private static @Nullable ErrorCode commit(SimBranch branch, String id) {
    SimTransaction tx = branch.weak();
    tx.create(id, "T", Map.of());
    return ClientError.codeOf(tx::commit);
  }

  @Test
  void aNodeThatMissedTheProtectionCommitsNothing() {
    play(
        4,
        cluster -> {
          SimNode behind = cluster.bystander();
          SimClient admin = cluster.client(cluster.leaderOf(0));
          String name =
              cluster.world().seed() % 2 == 0 ? "main" : admin.branch("main").fork("study").name();
          SimBranch eves = writer(admin, "eve").via(List.of(behind)).branch(name);
          Runnable feed = cluster.starveOfCatalog(behind);
          cluster.world().sleep(4000);
          assertThat(commit(eves, "early")).isNull();

          admin.protect(name, "olga");
          assertThat(commit(eves, "late")).isEqualTo(UNAVAILABLE);
          feed.run();
          assertThat(commit(eves, "later")).isEqualTo(DENIED);
          assertThat(Checks.entities(admin.branch(name))).isEqualTo(2);
        });
  }

  @Test
  void aNodeThatResumesGoesByThePresentWriters() {
    play(
        6,
        cluster -> {
          SimNode away = cluster.bystander();
          SimClient admin = cluster.client(cluster.leaderOf(0)).withTimeout(30_000);
          SimBranch olgas = writer(admin, "olga").via(List.of(away)).branch("main");
          SimBranch eves = writer(admin, "eve").via(List.of(away)).branch("main");
          for (int round = 0; round < 4; round++) {
            boolean olgasTurn = round % 2 == 0;
            Runnable feed = cluster.starveOfCatalog(away);
            cluster.world().sleep(4000);
            admin.protect("main", olgasTurn ? "olga" : "eve");
            cluster.world().lane().schedule(500, feed);
            String id = "e" + round;
            Promise<Done> denied =
                cluster
                    .world()
                    .start(
                        () ->
                            assertThat(commit(olgasTurn ? eves : olgas, "x" + id))
                                .isEqualTo(DENIED));
            assertThat(commit(olgasTurn ? olgas : eves, id)).isNull();
            denied.await();
          }
        });
  }

  @Test
  void aProtectionThatTheShardsHaveNotHeardOfSaysSo() {
    play(
        2,
        cluster -> {
          SimClient admin = cluster.client().withTimeout(3000);
          Runnable mend =
              cluster
                  .world()
                  .network()
                  .tap(
                      (from, to, frame) ->
                          Frames.calls(frame, ShardCalls.ADMIN_COMMAND) ? SimNetwork.Tap.DROP : 0);
          Checks.assertRefused(OUTCOME_UNKNOWN, () -> admin.protect("main", "olga"));
          mend.run();
          assertThat(commit(admin.branch("main"), "late")).isEqualTo(DENIED);
        });
  }

  @Test
  void anOwnerCannotLiftAProtectionThatShutsItOut() {
    play(
        1,
        cluster -> {
          SimClient olga = writer(cluster.client(), "olga").via(cluster.nodes());
          olga.branch("main").fork("study");
          olga.protect("study", "olga");
          olga.protect("study");
          cluster.client().protect("study", "admin");
          Checks.assertRefused(DENIED, () -> olga.protect("study"));
        });
  }

  @Test
  void aForkThatOutlastsItsTokenIsNotMade() {
    play(
        3,
        cluster -> {
          SimUser eve = writer(cluster.client(), "eve");
          SimBranch main = eve.via(cluster.nodes()).withTimeout(30_000).branch("main");
          Runnable mend =
              cluster
                  .world()
                  .network()
                  .tap(
                      (from, to, frame) ->
                          Frames.calls(frame, ShardCalls.ADMIN_COMMAND) ? SimNetwork.Tap.DROP : 0);
          Promise<Done> fork =
              cluster.world().start(() -> Checks.assertRefused(DENIED, () -> main.fork("late")));
          cluster.world().sleep(500);
          eve.revoke();
          mend.run();
          fork.await();
          assertThat(cluster.client().branches()).hasSize(1);
        });
  }

  @Test
  void aPartnerWhoseNameNoMirrorCanHaveGetsNoToken() {
    play(
        1,
        cluster -> {
          writer(cluster.client(), "olga@example.org");
          Checks.assertRefused(
              INVALID_ARGUMENT,
              () -> SimUser.create(cluster.client(), "lab@example.org", TokenRole.PARTNER));
        });
  }
}
