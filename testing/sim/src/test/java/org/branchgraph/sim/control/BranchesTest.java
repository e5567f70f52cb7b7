package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Checks.assertRefused;
import static org.branchgraph.sim.control.Checks.create;
import static org.branchgraph.sim.control.Checks.entities;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchList;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.FindStampRequest;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.Tag;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

class BranchesTest {
  private static void onThreeNodes(SimSpec spec, BiConsumer<SimCluster, SimClient> script) {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, spec);
          script.accept(cluster, cluster.client());
        });
  }

  private static BranchName named(String name) {
    return BranchName.newBuilder().setName(name).build();
  }

  @Test
  void forksAreMadeAllOrNoneAndOnlyOnce() {
    onThreeNodes(
        SimSpec.of(3),
        (cluster, client) -> {
          SimBranch main = client.branch("main");
          List<String> names = IntStream.range(0, 2500).mapToObj(i -> "s-" + i).toList();
          ForkRequest request = main.forkRequest().addAllNames(names).setRequestId(7).build();

          BranchList forks = client.call(BranchesGrpc.getForkMethod(), request);

          assertThat(client.call(BranchesGrpc.getForkMethod(), request)).isEqualTo(forks);
          assertRefused(ErrorCode.ALREADY_EXISTS, () -> main.forkMany(List.of("new", "s-9"), 0));
          assertRefused(ErrorCode.INVALID_ARGUMENT, () -> main.fork("a@b"));
          assertThat(client.branches()).hasSize(2501);
          assertThat(
                  forks.getBranchesList().stream()
                      .collect(
                          Collectors.groupingBy(BranchInfo::getBestNode, Collectors.counting()))
                      .values())
              .containsExactlyInAnyOrder(833L, 833L, 834L);
        });
  }

  @Test
  void ofConcurrentForksWithOneNameExactlyOneWins() {
    onThreeNodes(
        SimSpec.of(3),
        (cluster, client) -> {
          SimBranch main = client.branch("main");
          List<String> won = new ArrayList<>();
          List<Promise<Done>> forks = new ArrayList<>();
          for (int i = 0; i < 60; i++) {
            String name = "s-" + i % 20;
            forks.add(
                cluster
                    .world()
                    .start(
                        () -> {
                          try {
                            won.add(main.fork(name).name());
                          } catch (ClientError error) {
                            assertThat(error.code()).isEqualTo(ErrorCode.ALREADY_EXISTS);
                          }
                        }));
          }
          Promise.awaitAll(forks);
          assertThat(won).hasSize(20).doesNotHaveDuplicates();
        });
  }

  @Test
  void deletionFreesTheNameStopsCommitsAndCanBeUndone() {
    onThreeNodes(
        SimSpec.of(3),
        (cluster, client) -> {
          SimBranch main = client.branch("main");
          SimBranch wet = main.fork("wet");
          create(wet, "e", 3);
          SimBranch wetter = wet.fork("wetter");
          SimTransaction open = wet.strong();
          open.get("e0");
          open.create("late", "T", Map.of());

          client.deleteBranch("wet");

          assertRefused(ErrorCode.NOT_FOUND, open::commit);
          assertThat(entities(wetter)).isEqualTo(4);
          client.call(BranchesGrpc.getUndeleteBranchMethod(), named("wet"));
          create(client.branch("wet"), "f", 1);
          assertThat(entities(client.branch("wet"))).isEqualTo(5);
          client.deleteBranch("wet");
          assertThat(entities(main.fork("wet"))).isEqualTo(1);
          assertRefused(
              ErrorCode.ALREADY_EXISTS,
              () -> client.call(BranchesGrpc.getUndeleteBranchMethod(), named("wet")));
          assertRefused(ErrorCode.INVALID_ARGUMENT, () -> client.deleteBranch("main"));
        });
  }

  @Test
  void aBranchGoesWhenItsTimeIsUp() {
    onThreeNodes(
        SimSpec.of(3),
        (cluster, client) -> {
          ForkRequest.Builder request =
              client.branch("main").forkRequest().addNames("brief").setTtlMillis(5000);
          client.call(BranchesGrpc.getForkMethod(), request.build());

          cluster.world().sleep(4000);
          assertThat(client.branches()).hasSize(2);
          cluster.world().sleep(4000);
          assertThat(client.branches()).extracting(BranchInfo::getName).containsExactly("main");
        });
  }

  @Test
  void aTagKeepsItsStampPastRetention() {
    onThreeNodes(
        SimSpec.of(3).withRetention(5000),
        (cluster, client) -> {
          SimBranch main = client.branch("main");
          long untagged = main.write(tx -> tx.create("a", "T", Map.of()));
          Tag tag = Tag.newBuilder().setBranch("main").setName("v1").build();
          long tagged = client.call(BranchesGrpc.getCreateTagMethod(), tag).getStamp();
          main.write(tx -> tx.delete("a"));

          cluster.world().sleep(30_000);

          FindStampRequest find =
              FindStampRequest.newBuilder().setBranch("main").setWhen("v1").build();
          assertThat(client.call(BranchesGrpc.getFindStampMethod(), find).getStamp())
              .isEqualTo(tagged);
          assertRefused(ErrorCode.EXPIRED, () -> main.forkAt("old", untagged));
          assertThat(main.at(tagged).get("a")).isNotNull();
          assertThat(main.forkAt("tagged", tagged).forkAt("again", tagged).at(tagged).get("a"))
              .isNotNull();
        });
  }
}
