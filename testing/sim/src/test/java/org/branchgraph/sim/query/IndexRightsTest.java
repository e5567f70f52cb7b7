package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.DENIED;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** A command on indexes changes the catalog, and obeys the rules of any other such change. */
class IndexRightsTest {
  private static final String CREATE = "CREATE INDEX by_code FOR (r:Reach) ON (r.code)";
  private static final String DROP = "DROP INDEX by_code";

  private static void play(int nodes, Consumer<SimCluster> script) {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(nodes));
          cluster.awaitHealthy();
          script.accept(cluster);
        });
  }

  private static SimClient writer(SimCluster cluster, String name) {
    return SimUser.create(cluster.client(), name, TokenRole.WRITER).via(cluster.nodes());
  }

  private static List<List<Object>> indexes(SimCluster cluster) {
    return cluster.client().branch("main").read(tx -> tx.query("SHOW INDEXES"));
  }

  @Test
  void onlyItsOwnerOrAnAdminDropsAnIndex() {
    play(
        3,
        cluster -> {
          SimBranch main = cluster.client().branch("main");
          cluster.client().protect("main", "admin");
          SimBranch ofOne = writer(cluster, "one").branch("main").fork("of-one");
          SimBranch ofOther = writer(cluster, "other").branch("main").fork("of-other");
          main.weak().query(CREATE);
          ofOne.weak().query(CREATE.replace(" FOR", " IF NOT EXISTS FOR"));
          assertThat(codeOf(() -> ofOne.weak().query(DROP))).isEqualTo(DENIED);
          main.weak().query(DROP);

          for (SimBranch entitled : List.of(ofOne, main)) {
            ofOne.weak().query(CREATE);
            assertThat(codeOf(() -> ofOther.weak().query(DROP))).isEqualTo(DENIED);
            entitled.weak().query(DROP);
            assertThat(indexes(cluster)).isEmpty();
          }
        });
  }

  @Test
  void aRevokedTokenChangesNoIndexThroughANodeThatHasNotHeard() {
    play(
        7,
        cluster -> {
          cluster.client().branch("main").weak().query(CREATE);
          for (String command : List.of(DROP, "CREATE INDEX other FOR (r:Reach) ON (r.x)")) {
            SimNode far = cluster.bystander();
            // Not through the far node, behind whose cut no revocation could be made.
            SimClient admin = cluster.client(cluster.leaderOf(0));
            SimUser user = SimUser.create(admin, "leaver", TokenRole.ADMIN);
            SimTransaction open = user.via(List.of(far)).branch("main").weak();
            open.query("RETURN 1");
            assertThat(afterUnheardRevocation(cluster, user, far, () -> open.query(command)))
                .isIn(DENIED, ErrorCode.UNAVAILABLE);
            cluster.world().sleep(10_000);
            assertThat(indexes(cluster)).as(command).hasSize(1);
          }
        });
  }

  private static ErrorCode afterUnheardRevocation(
      SimCluster cluster, SimUser user, SimNode far, Runnable call) {
    World world = cluster.world();
    cluster.isolate(List.of(far));
    Promise<Done> revocation = world.start(() -> codeOf(user::revoke));
    world.sleep(500);
    assertThat(user.isRevokedOn(cluster.leaderOf(0))).as("the catalog knows").isTrue();
    assertThat(user.isRevokedOn(far)).as("the far node knows").isFalse();
    world.lane().schedule(100, world.network()::heal);
    ErrorCode outcome = codeOf(call);
    revocation.await();
    return outcome;
  }

  @Test
  void aReadOfThePastChangesNoIndex() {
    play(
        1,
        cluster -> {
          SimBranch main = cluster.client().branch("main");
          long stamp = main.write(tx -> tx.query("CREATE ()"));
          assertThat(codeOf(() -> main.at(stamp).query(CREATE))).isEqualTo(INVALID_ARGUMENT);
          main.weak().query(CREATE);
          assertThat(codeOf(() -> main.at(stamp).query(DROP))).isEqualTo(INVALID_ARGUMENT);
          assertThat(main.at(stamp).query("SHOW INDEXES")).hasSize(1);
        });
  }
}
