package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.DeleteBranchesRequest;
import org.branchgraph.api.DeletedBranches;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.SetQuotaRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.junit.jupiter.api.Test;

/** No user gets past a quota, and deleting always works. */
class QuotasTest {
  @Test
  void forksThatRaceOnAllNodesFillTheQuotaExactly() {
    Seeds.run(
        5,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          set(cluster, SetQuotaRequest.newBuilder().setBranches(5));
          List<SimBranch> mains =
              Stream.generate(() -> Users.of(cluster, "olga", TokenRole.WRITER).branch("main"))
                  .limit(12)
                  .toList();

          List<String> ends =
              Parallel.map(
                  world.lane(),
                  mains,
                  mains.size(),
                  main ->
                      String.valueOf(
                          ClientError.codeOf(() -> main.fork("f" + world.random().nextLong()))));

          assertThat(ends).filteredOn("QUOTA_EXCEEDED"::equals).hasSize(7);
          assertThat(cluster.client().branches()).hasSize(1 + 5);
        });
  }

  @Test
  void undeletingCountsAndSoDoForksFromATimeWithoutAQuota() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimClient olga = Users.of(cluster, "olga", TokenRole.WRITER);
          var quota = SetQuotaRequest.newBuilder().setUser("olga");
          set(cluster, quota.setBranches(2));
          olga.branch("main").fork("a");
          set(cluster, quota.setBranches(-1));
          olga.branch("main").fork("b");
          set(cluster, quota.setBranches(2));
          assertRefused(() -> olga.branch("main").fork("c"));

          olga.deleteBranch("a");
          olga.branch("main").fork("c");
          assertRefused(
              () ->
                  olga.call(
                      BranchesGrpc.getUndeleteBranchMethod(),
                      BranchName.newBuilder().setName("a").build()));
        });
  }

  @Test
  void bytesCountUntilNoForkOfTheirOwnerNeedsThem() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimClient olga = Users.of(cluster, "olga", TokenRole.WRITER);
          set(cluster, SetQuotaRequest.newBuilder().setBytes(50_000));
          SimBranch small = olga.branch("main").fork("small");
          small.write(tx -> tx.create("weir", "", Map.of()));
          SimBranch large = olga.branch("main").fork("large");
          large.write(tx -> tx.create("dam", "", Map.of("notes", "x".repeat(60_000))));
          large.fork("heir");
          olga.deleteBranch("large");
          world.sleep(30_000);

          assertRefused(() -> small.write(tx -> tx.set("weir", Map.of("height", 1))));
          assertRefused(() -> small.strong().query("CREATE (:Dam)"));
          assertRefused(
              () ->
                  olga.call(
                      MergesGrpc.getMergeMethod(),
                      MergeRequest.newBuilder().setSource("heir").setTarget("small").build()));
          small.write(tx -> tx.delete("weir"));
          olga.branch("main").write(tx -> tx.set("root", Map.of("seen", 1)));

          olga.deleteBranch("heir");
          world.sleep(30_000);
          assertThat(small.write(tx -> tx.create("weir", "", Map.of()))).isPositive();
        });
  }

  @Test
  void manyBranchesGoInOneCallOrNoneDoes() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimClient olga = Users.of(cluster, "olga", TokenRole.WRITER);
          List<String> names = IntStream.range(0, 3000).mapToObj(i -> "s-" + i).toList();
          SimBranch last = olga.branch("main").forkMany(names, 0).getLast();
          cluster.client().branch("main").fork("theirs");
          var request =
              DeleteBranchesRequest.newBuilder()
                  .addAllNames(names)
                  .addNames("theirs")
                  .addNames("missing");
          var method = BranchesGrpc.getDeleteBranchesMethod();
          assertThat(ClientError.codeOf(() -> olga.call(method, request.build())))
              .isEqualTo(ErrorCode.DENIED);

          long began = world.millis();
          DeletedBranches deleted = olga.call(method, request.setSkipRefused(true).build());

          assertThat(world.millis() - began).isLessThan(1000);
          assertThat(deleted.getCount()).isEqualTo(3000);
          assertThat(deleted.getRefusedMap()).containsOnlyKeys("theirs");
          assertThat(ClientError.codeOf(() -> last.write(tx -> tx.set("root", Map.of("late", 1)))))
              .isEqualTo(ErrorCode.NOT_FOUND);
        });
  }

  private static void assertRefused(Runnable call) {
    assertThat(ClientError.codeOf(call)).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
  }

  private static void set(SimCluster cluster, SetQuotaRequest.Builder quota) {
    cluster.client().call(SettingsGrpc.getSetQuotaMethod(), quota.build());
  }
}
