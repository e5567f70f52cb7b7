package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Link;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.Rewrite;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.SimStore;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How much one commit makes a lane do in one turn, during which it does nothing else. */
class LaneTurnsTest {
  private static final int PROPS = 2000;
  private static final int LINKS = 50_000;

  @Test
  void conditionsOnOneLargeEntityDoNotEachSearchTheStore() {
    Stage.playOnce(
        stage -> {
          Map<String, Object> created = new HashMap<>();
          Map<String, Object> setSince = new HashMap<>();
          for (int i = 0; i < PROPS; i++) {
            created.put("p" + i, i % 2 == 0 ? i : -1);
            setSince.put(i % 2 == 0 ? "text" + i : "p" + i, i % 2 == 0 ? "x".repeat(3000) : i);
          }
          SimBranch main = stage.main;
          main.write(tx -> tx.create("large", "T", created));
          main.write(tx -> tx.set("large", setSince));
          int shard = stage.cluster.shardOf(main, "large").getId();
          SimStore store = stage.cluster.leaderOf(shard).host().store();

          long before = store.scansOf(main.id());
          requireAll(main, -1);
          assertThat(store.scansOf(main.id()) - before).isLessThan(PROPS / 10);
          assertThatThrownBy(() -> requireAll(main, 998)).hasMessageContaining("p998");
          assertThatThrownBy(() -> requireAll(main, 999)).hasMessageContaining("p999");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWalkWithALimitGivesWayAmongManyLinksThatLeadNowhereNew(boolean removed) {
    Stage.playOnce(
        stage -> {
          SimBranch fork = stage.main.fork("hub");
          List<String> keys = IntStream.range(0, LINKS).mapToObj("%05d"::formatted).toList();
          for (List<String> some : Lists.partition(keys, 5000)) {
            fork.write(tx -> some.forEach(key -> tx.edit(link(stage, key, false))));
            if (removed) {
              fork.write(tx -> some.forEach(key -> tx.edit(link(stage, key, true))));
            }
          }
          fork.write(tx -> tx.link(stage.left, "is_later", "root"));
          Traverse.Builder walk =
              Traverse.newBuilder().setStart(stage.left).setLimit(removed ? 1 : 2);
          for (int node = 0; node < 3; node++) {
            assertThat(stage.via(node, fork).strong().traverse(walk)).endsWith("root");
            assertThat(stage.via(node, fork).weakAfter(fork.latestStamp()).traverse(walk))
                .endsWith("root");
          }
        });
  }

  @Test
  void checksOfManyEntitiesWithManyPropsGiveWayAndSeeWhatIsDeletedMeanwhile() {
    Stage.playOnce(
        stage -> {
          SimBranch fork = stage.main.fork("storm");
          List<String> ids = IntStream.range(0, 600).mapToObj(i -> "reach/" + i).toList();
          Map<String, Integer> steps = Maps.toMap(ids.subList(0, 100), String::length);
          fork.write(tx -> ids.forEach(id -> tx.create(id, "Reach", Map.of())));
          fork.write(tx -> ids.forEach(id -> tx.set(id, steps)));
          SimNode leader = stage.cluster.leaderOf(stage.cluster.shardOf(fork, "root").getId());
          leader.host().setSlowness(100);
          for (int round = 0; round < 30; round++) {
            List<String> left = ids.subList(round, ids.size());
            SimTransaction all = fork.weak();
            left.forEach(id -> all.set(id, Map.of("q", 1)));
            Promise<Long> set = stage.attempt(all::commit);
            stage.world.sleep(2L * round);
            long deleted = fork.write(tx -> tx.delete(left.getFirst()));
            assertThat(set.await()).isLessThan(deleted);
          }
        });
  }

  @Test
  void longRowThatAWorkerLoadsHasWhatWasWrittenMeanwhile() {
    Stage.playWithAmpleCaches(
        stage -> {
          List<String> keys = IntStream.range(0, 6000).mapToObj("%05d"::formatted).toList();
          stage.main.write(tx -> keys.forEach(key -> tx.edit(link(stage, key, false))));
          List<SimNode> nodes = stage.cluster.nodes();
          // That empties the caches.
          nodes.forEach(SimNode::crash);
          nodes.forEach(SimNode::start);
          stage.cluster.awaitHealthy();
          stage.world.sleep(5000);
          SimBranch main = stage.via(2);
          nodes.forEach(node -> node.host().process().setWorkerMillis(2000));
          Promise<Done> loading = stage.world.start(() -> main.strong().linksFrom(stage.left));
          stage.world.sleep(50);
          nodes.forEach(node -> node.host().process().setWorkerMillis(0));
          main.write(tx -> tx.edit(link(stage, keys.get(17), true)));
          main.write(tx -> tx.link(stage.left, "is_later", "root"));
          loading.await();
          stage.world.sleep(3000);
          SimStore store = stage.cluster.leaderOf(stage.leftShard).host().store();
          long steps = store.steps();

          assertThat(main.strong().linksFrom(stage.left))
              .hasSize(keys.size())
              .noneMatch(link -> link.getKey().equals(keys.get(17)));
          assertThat(store.steps() - steps).isLessThan(keys.size() / 2);
        });
  }

  @Test
  void conditionsAndSetsDoNotWalkAllRemovedProps() {
    Stage.playOnce(
        stage -> {
          SimBranch fork = stage.main.fork("churn");
          List<Version> removed =
              IntStream.range(0, LINKS)
                  .mapToObj(i -> Records.tombstone(Keys.prop(stage.left, "a" + i)))
                  .toList();
          long stamp = fork.write(tx -> tx.set(stage.left, Map.of("z", 1)));
          for (long version = stamp - 3; version < stamp; version++) {
            long at = version;
            store(
                stage,
                fork,
                Lists.transform(removed, each -> each.toBuilder().setStamp(at).build()));
          }
          Consumer<SimTransaction> conditions =
              tx -> IntStream.range(0, 20).forEach(i -> tx.add(stage.left, Map.of("n" + i, 1)));
          fork.write(conditions.andThen(tx -> tx.requireEqual(stage.left, "z", 1)));
          fork.write(conditions.andThen(tx -> tx.set(stage.left, Map.of("z", 2))));

          assertThat(fork.strong().number(stage.left, "n19")).isEqualTo(2);
        });
  }

  @Test
  void longHistoryOfOneRecordIsReadByAWorker() {
    Stage.playOnce(
        stage -> {
          long stamp = stage.main.write(tx -> tx.set(stage.left, Map.of("level", 1)));
          Version level = Records.tombstone(Keys.prop(stage.left, "level"));
          store(
              stage,
              stage.main,
              LongStream.range(stamp - LINKS, stamp)
                  .mapToObj(at -> level.toBuilder().setStamp(at).build())
                  .toList());
          Gateway gateway = stage.node(0).gateway();
          ScanSpec all =
              ScanSpec.newBuilder()
                  .setLayer(stage.main.id())
                  .setStamp(stamp)
                  .setHistory(true)
                  .build();
          Supplier<Page> read =
              () ->
                  gateway
                      .reader()
                      .layers()
                      .scan(all, Spans.of(level.getKey()), gateway.lane().deadline(5000));

          assertThat(stage.world.lane().on(gateway.lane(), read).await().getCount())
              .isEqualTo(LINKS + 1);
        });
  }

  /** Stores versions of the left entity as they are, which is quicker than committing each. */
  private static void store(Stage stage, SimBranch branch, List<Version> versions) {
    Rewrite.Builder rewrite = Rewrite.newBuilder().setLayer(branch.id()).addAllPuts(versions);
    int shard = stage.cluster.shardOf(branch, stage.left).getId();
    stage.adminCommand(shard, AdminCommand.newBuilder().setRewrite(rewrite).build(), 5000).await();
  }

  private static Edit link(Stage stage, String key, boolean removes) {
    Link.Builder link =
        Link.newBuilder().setSource(stage.left).setType("feeds").setTarget(stage.right).setKey(key);
    return (removes ? Edit.newBuilder().setUnlink(link) : Edit.newBuilder().setLink(link)).build();
  }

  @Test
  @KnownIssue(
      cause = "a replica checks and applies a commit in one piece, however large it is",
      failsWith = "the bytes of the largest step")
  void aLargeCommitIsAppliedOverSeveralTurns() {
    Stage.playOnce(
        stage -> {
          SimBranch fork = stage.main.fork("large");
          SimNode leader = stage.cluster.leaderOf(stage.cluster.shardOf(fork, "root").getId());
          KeyRange layer =
              KeyRange.ofPositions(
                  Column.GRAPH, Keys.firstPosition(fork.id()), Keys.firstPosition(fork.id() + 1));
          Promise<Done> commit =
              stage.world.start(
                  () ->
                      fork.write(
                          tx ->
                              IntStream.range(0, 20_000)
                                  .forEach(i -> tx.create("e" + i, "T", Map.of()))));
          long stored = 0;
          long largestStep = 0;
          for (boolean last = false; !last; stage.world.sleep(1)) {
            last = commit.isDone();
            long now = leader.host().store().approximateBytes(layer);
            largestStep = Math.max(largestStep, now - stored);
            stored = now;
          }
          assertThat(largestStep).as("the bytes of the largest step").isLessThan(stored / 2);
        });
  }

  /** Requires each prop's value, and for one of them another. */
  private static void requireAll(SimBranch branch, int wrong) {
    branch.write(
        tx -> {
          for (int i = 0; i < PROPS; i++) {
            tx.requireEqual("large", "p" + i, i == wrong ? -1 : i);
          }
          tx.set("root", Map.of("checked", true));
        });
  }
}
