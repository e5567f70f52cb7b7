package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Checks.assertRefused;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.FindStampRequest;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Time that the cluster did not see pass ages nothing. */
class AgeTest {
  private static final long RETENTION_MILLIS = 120_000;
  private static final long DAY_MILLIS = Duration.ofHours(25).toMillis();

  @Test
  void aStopWithTheClocksAheadAgesNothing() {
    agesNothing(cluster -> restart(cluster, DAY_MILLIS));
  }

  @Test
  void norDoClocksThatWereAheadAndAreRightAgain() {
    agesNothing(
        cluster -> {
          restart(cluster, DAY_MILLIS);
          cluster.client().collect(false);
          restart(cluster, 0);
        });
  }

  @Test
  void norDoClocksThatAreSetRightUnderARunningCluster() {
    agesNothing(
        cluster -> {
          restart(cluster, DAY_MILLIS);
          setClocks(cluster, 0);
        });
  }

  @Test
  void norDoesARestartOfOneNodeAfterAnother() {
    agesNothing(
        cluster -> {
          setClocks(cluster, DAY_MILLIS);
          for (SimNode node : cluster.nodes()) {
            node.crash();
            node.start();
            cluster.awaitHealthy();
          }
        });
  }

  @Test
  void norDoesASuspensionThatTheMonotonicClockCounts() {
    agesNothing(
        cluster -> {
          cluster.nodes().forEach(SimNode::pause);
          cluster.world().sleep(10 * RETENTION_MILLIS);
          cluster.nodes().forEach(SimNode::resume);
          cluster.awaitHealthy();
        });
  }

  @Test
  void norOneThatOnlyTheWallClockCounts() {
    agesNothing(cluster -> setClocks(cluster, DAY_MILLIS));
  }

  private static void agesNothing(Consumer<SimCluster> event) {
    for (int nodes : new int[] {1, 3}) {
      Seeds.run(2, world -> play(world, SimSpec.of(nodes).withRetention(RETENTION_MILLIS), event));
    }
  }

  private static void play(World world, SimSpec spec, Consumer<SimCluster> event) {
    SimCluster cluster = SimCluster.start(world, spec);
    SimClient client = cluster.client();
    SimBranch main = client.branch("main");
    ForkRequest mortal =
        main.forkRequest()
            .addNames("mortal")
            .setTtlMillis(RETENTION_MILLIS)
            .setRequestId(7)
            .build();
    client.call(BranchesGrpc.getForkMethod(), mortal);
    main.fork("deleted");
    client.deleteBranch("deleted");
    long first = main.write(tx -> tx.create("loose", "T", Map.of("n", 1)));
    main.write(tx -> tx.set("loose", Map.of("n", 2)));
    world.sleep(6000);

    event.accept(cluster);
    assertThat(client.collect(false).getCollected()).isZero();
    world.sleep(35_000);

    assertThat(client.collect(false).getCollected()).isZero();
    assertThat(numberAt(main, first)).isEqualTo(1);
    main.forkAt("past", first);
    client.call(
        BranchesGrpc.getUndeleteBranchMethod(), BranchName.newBuilder().setName("deleted").build());
    BranchInfo again = client.call(BranchesGrpc.getForkMethod(), mortal).getBranches(0);
    assertThat(again.getExpiresUnixMillis() - wallMillis(cluster)).isBetween(30_000L, 90_000L);
    assertTimesAreTheWallClocks(cluster, main);

    world.sleep(RETENTION_MILLIS + 5000);
    client.collect(false);
    Boolean gone = main.read(tx -> tx.get("loose") == null);
    assertThat(gone).isTrue();
    assertRefused(ErrorCode.EXPIRED, () -> numberAt(main, first));
    assertRefused(ErrorCode.NOT_FOUND, () -> client.branch("mortal"));
  }

  private static void assertTimesAreTheWallClocks(SimCluster cluster, SimBranch main) {
    SimClient client = cluster.client();
    long stamp = main.write(tx -> tx.set("loose", Map.of("n", 3)));
    var history = HistoryRequest.newBuilder().setBranch("main").setId("loose").build();
    assertThat(
            client.call(CompareGrpc.getHistoryMethod(), history).getRevisions(0).getUnixMillis()
                - wallMillis(cluster))
        .isBetween(-1000L, 1000L);
    cluster.world().sleep(2000);
    var now =
        FindStampRequest.newBuilder()
            .setBranch("main")
            .setWhen(Instant.ofEpochMilli(wallMillis(cluster)).toString());
    long found = client.call(BranchesGrpc.getFindStampMethod(), now.build()).getStamp();
    assertThat(found).isGreaterThan(stamp);
    assertThat(numberAt(main, found)).isEqualTo(3);
  }

  private static long numberAt(SimBranch branch, long stamp) {
    var tx = branch.at(stamp);
    long number = tx.number("loose", "n");
    tx.rollback();
    return number;
  }

  private static long wallMillis(SimCluster cluster) {
    return cluster.node(0).host().wallMicros() / 1000;
  }

  private static void restart(SimCluster cluster, long clockErrorMillis) {
    cluster.nodes().forEach(SimNode::crash);
    setClocks(cluster, clockErrorMillis);
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitHealthy();
  }

  private static void setClocks(SimCluster cluster, long errorMillis) {
    cluster.nodes().forEach(node -> node.host().setClockError(errorMillis));
  }
}
