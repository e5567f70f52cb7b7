package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.branchgraph.api.ActivitiesGrpc;
import org.branchgraph.api.Activity;
import org.branchgraph.api.ActivityReport;
import org.branchgraph.api.ActivityRequest;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.UsageReport;
import org.branchgraph.api.UsageRequest;
import org.branchgraph.api.UserUsage;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Work is put down to the user who asked for it, who can be stopped. */
class UsageTest {
  private static final String ENDLESS =
      "UNWIND range(1, 10000) AS a UNWIND range(1, 10000) AS b UNWIND range(1, 10000) AS c RETURN count(*)";

  @Test
  void aFloodIsPutDownToItsReaderAndNotToTheBranchsOwner() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster =
              SimCluster.start(world, SimSpec.of(3).withLanes(1 + (int) (world.seed() % 3)));
          SimBranch wet = Users.of(cluster, "olga", TokenRole.WRITER).branch("main").fork("wet");
          wet.write(tx -> tx.create("dam", "Dam", Map.of("notes", "x".repeat(1000))));
          SimBranch flooded = Users.of(cluster, "hog", TokenRole.READER).branch(wet);
          for (int i = 0; i < 50; i++) {
            flooded.read(tx -> tx.get("dam"));
          }

          Map<String, UserUsage> users =
              Maps.uniqueIndex(usage(cluster.client(), 60_000).getUsersList(), UserUsage::getUser);
          assertThat(users.get("hog"))
              .returns(50L, UserUsage::getReads)
              .returns(0L, UserUsage::getCommits);
          assertThat(users.get("hog").getBytes()).isGreaterThan(50_000);
          assertThat(users.get("olga").getCommits()).isOne();

          world.sleep(600_000);
          assertThat(usage(cluster.client(), 500_000).getUsersList()).isEmpty();
          assertThat(usage(cluster.client(), 660_000).getUsersList())
              .anyMatch(each -> each.getUser().equals("hog") && each.getReads() == 50);
        });
  }

  @Test
  void aRunningQueryIsListedCancelledAndRememberedAsSlow() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimClient other = Users.of(cluster, "olga", TokenRole.WRITER);
          SimTransaction tx = Users.of(cluster, "hog", TokenRole.READER).branch("main").weak();
          var query =
              world.start(
                  () ->
                      assertThatThrownBy(() -> tx.query(ENDLESS))
                          .hasMessageContaining("cancelled by 'admin'"));
          world.sleep(100);

          Activity running =
              Iterables.getOnlyElement(list(cluster.client(), "hog").getActivitiesList());
          assertThat(running)
              .returns("query", Activity::getOperation)
              .returns("main", Activity::getBranch)
              .returns(ENDLESS, Activity::getQuery);
          assertThat(list(other, "hog").getActivities(0).getQuery()).isEmpty();
          var byId = ActivityRequest.newBuilder().setId(running.getId());
          assertThat(ClientError.codeOf(() -> cancel(other, byId))).isEqualTo(ErrorCode.DENIED);

          assertThat(cancel(cluster.client(), byId).getActivitiesCount()).isOne();
          query.await();
          assertThat(list(cluster.client(), "hog").getActivitiesList()).isEmpty();
          assertThat(usage(cluster.client(), 60_000).getSlowestList())
              .anyMatch(each -> each.getQuery().equals(ENDLESS));
        });
  }

  @Test
  void aCancelledTransactionCommitsNothingAndAnyOtherEverything() {
    Seeds.run(
        10,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimBranch main = Users.of(cluster, "hog", TokenRole.WRITER).branch("main");
          Set<String> committed = new TreeSet<>(Set.of("root"));
          var writer =
              world.start(
                  () -> {
                    for (int i = 0; i < 100; i++) {
                      String id = "e" + i;
                      ErrorCode error =
                          ClientError.codeOf(
                              () -> {
                                SimTransaction tx = main.strong();
                                tx.get("root");
                                tx.create(id, "", Map.of());
                                tx.commit();
                                committed.add(id);
                              });
                      assertThat(error).isIn(null, ErrorCode.DENIED);
                    }
                  });
          SimClient admin = cluster.client();
          while (!writer.isDone()) {
            cancel(admin, ActivityRequest.newBuilder().setUser("hog"));
            world.sleep(world.random().nextInt(20));
          }

          assertThat(main.strong().scan())
              .extracting(Entity::getId)
              .containsExactlyInAnyOrderElementsOf(committed)
              .hasSizeBetween(2, 100);
        });
  }

  @Test
  void nodesThatAreDownAreNamed() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimClient admin = cluster.client(cluster.node(0));
          cluster.node(1).crash();
          cluster.node(2).crash();

          assertThat(list(admin, "").getSilentList())
              .containsExactlyInAnyOrder(cluster.node(1).name(), cluster.node(2).name());
        });
  }

  private static UsageReport usage(SimClient client, long millis) {
    return client.call(
        ActivitiesGrpc.getGetUsageMethod(), UsageRequest.newBuilder().setMillis(millis).build());
  }

  private static ActivityReport list(SimClient client, String user) {
    return client.call(
        ActivitiesGrpc.getListActivityMethod(), ActivityRequest.newBuilder().setUser(user).build());
  }

  private static ActivityReport cancel(SimClient client, ActivityRequest.Builder request) {
    return client.call(ActivitiesGrpc.getCancelMethod(), request.build());
  }
}
